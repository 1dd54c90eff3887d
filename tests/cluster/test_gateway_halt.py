"""Orders of a gateway that learns late of a halt or of the end of a day."""

import json
import re
import threading
from collections.abc import Iterator
from contextlib import ExitStack, suppress

import pytest

from harness.administration import copy_credentials
from harness.audit import read_entries
from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engines
from harness.gateway import Connection, Gateway, format_packet
from harness.gateway_steps import count_entries, create_gateway, enter_order, wait_for_packet
from harness.ouch import format_enter_order
from harness.proxy import run_gated_proxy
from harness.waiting import wait_until

PROXY_HOST = "127.0.0.3"

on_network = pytest.mark.parametrize("transport", ["network"])


def wait_for_session_close(cluster: Cluster) -> None:
    wait_until(lambda: count_entries(cluster, "session_close"), "the session closes")


@pytest.fixture
def blocked_order(cluster: Cluster) -> Iterator[tuple[Gateway, Connection]]:
    """A connection of firm 0 with a resting order, and a second order that a halt blocks."""
    cluster.start(network_path="tcp", disconnect_timeout_us=60_000_000,
                  client_grace_period_us=60_000_000)
    start_engines(cluster)
    config = cluster.read_config()
    directory = copy_credentials(cluster)
    (directory / "gateway-users").symlink_to(cluster.directory / "gateway-users")
    path = directory / "cluster.toml"
    path.write_text(re.sub(r"127\.0\.0\.1(?=:\d)", PROXY_HOST, path.read_text()))
    is_forwarding = threading.Event()
    is_forwarding.set()
    with ExitStack() as proxies:
        for address in config["replica_addresses"]:
            for offset in (0, config["engine_port_offset"]):
                port = int(address.rpartition(":")[2]) + offset
                proxies.enter_context(run_gated_proxy(PROXY_HOST, port, is_forwarding))
        gateway = create_gateway(cluster, "gateway", directory)
        connection = gateway.log_in(firm=0)
        enter_order(connection, 1)
        is_forwarding.clear()
        cluster.read_output("halt")
        connection.send_orders(format_enter_order(2))
        # The gateway has read the order when it closes this later connection.
        gateway.connect(format_packet(b"?")).read_disconnection()
        is_forwarding.set()
        yield gateway, connection


@on_network
def test_logout_and_login_do_not_wait_for_the_end_of_a_halt(
        cluster: Cluster, blocked_order: tuple[Gateway, Connection]) -> None:
    gateway, connection = blocked_order
    connection.socket.sendall(format_packet(b"O"))
    wait_for_session_close(cluster)
    connection = gateway.log_in(firm=0, sequence=2)
    assert connection.read_messages(1)[0][:1] == b"C"
    cluster.read_output("resume")
    enter_order(gateway.log_in(firm=0, sequence=3), 3)
    assert count_entries(cluster, "order") <= 2


@on_network
def test_blocked_order_of_a_connected_user_ends_with_its_day(
        cluster: Cluster, blocked_order: tuple[Gateway, Connection]) -> None:
    gateway, connection = blocked_order
    cluster.read_output("close-day")
    wait_for_packet(connection, b"Z")
    wait_for_session_close(cluster)
    cluster.read_output("resume")
    enter_order(gateway.log_in(firm=0), 3)


@pytest.mark.parametrize("transport", ["shm"])
def test_closed_day_discards_orders_while_the_output_is_stalled(cluster: Cluster) -> None:
    cluster.start()
    engines = start_engines(cluster)
    connection = create_gateway(cluster).log_in(firm=0)
    for engine in engines[1:]:
        engine.kill()
    cluster.start_command("close-day")
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["day"] == 2
                           for replica_id in REPLICA_IDS), "the day ends")
    wait_for_packet(connection, b"+", b"stalled")
    connection.send_orders(format_enter_order(1))
    connection.socket.sendall(format_packet(b"O"))
    wait_for_session_close(cluster)
    assert count_entries(cluster, "order") == 0


@pytest.mark.parametrize("transport", ["shm"])
def test_notice_of_a_closed_day_does_not_promise_a_resume(cluster: Cluster) -> None:
    cluster.start()
    engines = start_engines(cluster)
    connection = create_gateway(cluster).log_in(firm=0)
    # The gateway then learns of the close only from the replicas.
    for engine in engines[1:]:
        engine.kill()
    cluster.start_command("close-day")
    has_notice = threading.Event()
    sender = threading.Thread(target=send_orders_until, args=(connection, has_notice))
    sender.start()
    try:
        notice = wait_for_packet(connection, b"+", b"orders are discarded")
    finally:
        has_notice.set()
        sender.join()
    assert b"day has closed" in notice and b"resume" not in notice


def send_orders_until(connection: Connection, stop_event: threading.Event) -> None:
    """Repeats one token, so that the engines answer only the first order."""
    orders = [format_enter_order(1)] * 100
    with suppress(OSError):
        while not stop_event.wait(0.0002):
            connection.send_orders(*orders)


@pytest.mark.parametrize("transport", ["shm"])
def test_orders_in_flight_at_a_close_do_not_commit_in_the_next_day(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    gateway = create_gateway(cluster)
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
        entries = read_entries(cluster, "--quorum", "--from", close_index, "--firm", firm)
        assert sum(entry["type"] == "order" for entry in entries) == 0


@pytest.mark.parametrize("transport", ["shm"])
def test_halt_notice_precedes_a_logout(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    gateway = create_gateway(cluster)
    cluster.read_output("halt")
    for _ in range(5):
        connection = gateway.log_in(firm=0)
        connection.socket.sendall(format_packet(b"U", b"?") + format_packet(b"O"))
        wait_for_packet(connection, b"+", b"trading is halted")
