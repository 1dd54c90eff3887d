"""Login Accepted names the trading day in which the connection's orders commit."""

import json
import threading
from contextlib import suppress

import pytest

from harness.audit import read_entries
from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engine, start_engines
from harness.gateway import Connection, Gateway, format_packet
from harness.gateway_steps import (add_user, count_entries, create_gateway, enter_order, log_in,
                                   wait_for_delivery, wait_for_packet)
from harness.ouch import format_enter_order
from harness.process import Process
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def engines(cluster: Cluster) -> list[Process]:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    return start_engines(cluster)


@pytest.fixture
def gateway(cluster: Cluster, engines: list[Process]) -> Gateway:
    gateway = create_gateway(cluster)
    gateway.get_credentials(0)
    return gateway


def read_accepted_day(connection: Connection) -> int:
    return int(connection.read_acceptance()[0][4:8]) + 1


def close_first_day(cluster: Cluster, replica_ids: tuple[int, ...] = REPLICA_IDS) -> None:
    """Does not wait for the engines."""
    cluster.start_command("close-day")
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["day"] == 2
                           for replica_id in replica_ids), "the day ends")


def test_login_that_waits_for_engines_does_not_trade_in_the_next_day(
        cluster: Cluster, engines: list[Process], gateway: Gateway) -> None:
    for engine in engines[1:]:
        engine.kill()
    connection = gateway.request_login(firm=0)
    wait_until(lambda: count_entries(cluster, "session_open"), "the session opens")
    close_first_day(cluster)
    for replica_id in REPLICA_IDS[1:]:
        start_engine(cluster, replica_id)
    assert read_accepted_day(connection) == 1
    connection.send_orders(format_enter_order(1))
    assert connection.read_to_end_of_session() == []
    enter_order(gateway.log_in(firm=0), 2)
    assert count_entries(cluster, "order") == 1


def test_login_at_a_paused_gateway_names_the_day_of_its_orders(cluster: Cluster,
                                                               gateway: Gateway) -> None:
    gateway.process.pause()
    connection = gateway.request_login(firm=0)
    wait_for_delivery(connection)
    cluster.read_output("close-day")
    gateway.process.resume()
    assert read_accepted_day(connection) == 2
    enter_order(connection, 1)


def test_login_that_waits_for_its_slot_opens_in_the_next_day(cluster: Cluster,
                                                             gateway: Gateway) -> None:
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 50)
    earlier = gateway.log_in(firm=0)
    earlier.socket.sendall(format_packet(b"U", b"?") * 10_000 + format_packet(b"O"))
    wait_for_delivery(earlier)
    connection = gateway.request_login(firm=0)
    # Its lookup, which reports the day, follows that of `connection`.
    gateway.log_in(firm=1)
    cluster.read_output("close-day")
    assert read_accepted_day(connection) == 2
    enter_order(connection, 1)


def test_login_after_the_close_trades_however_late_the_engines_report_it(
        cluster: Cluster, engines: list[Process], gateway: Gateway) -> None:
    for engine in engines[1:]:
        engine.pause()
    close_first_day(cluster)
    connection = gateway.request_login(firm=0)
    for engine in engines[1:]:
        engine.resume()
    assert read_accepted_day(connection) == 2
    enter_order(connection, 1)


def test_lagging_replica_does_not_choose_the_closed_day(cluster: Cluster, gateway: Gateway) -> None:
    cluster.nodes["replica-2"].pause()
    close_first_day(cluster, (0, 1))
    cluster.nodes["replica-0"].pause()
    connection = gateway.request_login(firm=0)
    cluster.nodes["replica-2"].resume()
    assert read_accepted_day(connection) == 2
    enter_order(connection, 1)
    cluster.nodes["replica-0"].resume()


def test_replayed_close_does_not_end_the_day_of_a_waiting_login(
        cluster: Cluster, gateway: Gateway) -> None:
    cluster.read_output("close-day")
    replicas = [f"replica-{replica_id}" for replica_id in REPLICA_IDS]
    cluster.kill_nodes(*replicas)
    connection = gateway.request_login(firm=0)
    cluster.start_nodes(*replicas)
    assert read_accepted_day(connection) == 2
    enter_order(connection, 1)


def test_next_days_messages_do_not_satisfy_a_login_beyond_the_end(
        cluster: Cluster, gateway: Gateway) -> None:
    other_request = add_user(cluster, "OTHER", 0)
    connection = gateway.request_login(firm=0, sequence=2)
    wait_until(lambda: count_entries(cluster, "session_open"), "the session opens")
    cluster.read_output("close-day")
    enter_order(log_in(gateway, other_request), 1)
    assert connection.read_disconnection() == (
        "S", "the requested sequence is 2, but the session ended at 0")


def send_orders_until(connection: Connection, stop_event: threading.Event) -> None:
    """Repeats one token, so that the engines answer only the first order."""
    orders = [format_enter_order(1)] * 100
    with suppress(OSError):
        while not stop_event.wait(0.0002):
            connection.send_orders(*orders)


def count_orders_from(cluster: Cluster, index: int, firm: int) -> int:
    entries = read_entries(cluster, "--quorum", "--from", index, "--firm", firm)
    return sum(entry["type"] == "order" for entry in entries)


def test_closed_day_reports_discarded_orders_while_the_output_is_stalled(
        cluster: Cluster, engines: list[Process], gateway: Gateway) -> None:
    connection = gateway.log_in(firm=0)
    for engine in engines[1:]:
        engine.kill()
    close_first_day(cluster)
    has_notice = threading.Event()
    sender = threading.Thread(target=send_orders_until, args=(connection, has_notice))
    sender.start()
    try:
        wait_for_packet(connection, b"+", b"the session's day has closed: orders are discarded")
    finally:
        has_notice.set()
        sender.join()
    assert count_orders_from(cluster, 1, firm=0) == 0


def test_orders_in_flight_at_a_close_do_not_commit_in_the_next_day(cluster: Cluster,
                                                                   gateway: Gateway) -> None:
    # The race needs orders in flight, so each firm tries it on a day of its own.
    for firm in range(3):
        connection = gateway.log_in(firm)
        has_day_closed = threading.Event()
        sender = threading.Thread(target=send_orders_until, args=(connection, has_day_closed))
        sender.start()
        try:
            wait_for_packet(connection, b"S")
            close_index = json.loads(cluster.read_output("close-day"))["index"]
        finally:
            has_day_closed.set()
            sender.join()
        connection.close()
        assert count_orders_from(cluster, close_index, firm) == 0
