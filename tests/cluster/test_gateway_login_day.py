"""A login that waits across `close-day` belongs to the day in which its request arrived."""

import time

import pytest

from harness.audit import read_entries
from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engine, start_engines
from harness.gateway import Connection, Gateway, format_login, format_packet
from harness.gateway_steps import add_user, create_gateway, enter_order, log_in, wait_for_delivery
from harness.process import Process
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

ORDER = format_packet(b"U", b"?late")
LOGOUT_REQUEST = format_packet(b"O")


@pytest.fixture
def engines(cluster: Cluster) -> list[Process]:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    return start_engines(cluster)


@pytest.fixture
def gateway(cluster: Cluster, engines: list[Process]) -> Gateway:
    gateway = create_gateway(cluster)
    gateway.get_credentials(0)
    return gateway


def send_login(gateway: Gateway, packets: bytes) -> Connection:
    connection = gateway.connect(format_login(*gateway.get_credentials(0)) + packets)
    wait_for_delivery(connection)
    return connection


def close_first_day(cluster: Cluster) -> None:
    """Does not wait for the engines."""
    # This exceeds the error of the gateway's estimate of the close's time.
    time.sleep(1)
    cluster.start_command("close-day")
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["day"] == 2
                           for replica_id in REPLICA_IDS), "the day ends")


def check_result(cluster: Cluster, gateway: Gateway, connection: Connection,
                 expected_day: int) -> None:
    """`connection` has sent ORDER and a Logout Request. The order commits only on day 2."""
    session_name = connection.read_acceptance()[0]
    # This login waits for the orders of `connection`.
    assert gateway.request_login(firm=0).read_acceptance()[0][4:8] == "0001"
    assert int(session_name[4:8]) + 1 == expected_day
    payloads = [entry.get("payload_hex") for entry in read_entries(cluster, "--quorum")]
    assert payloads.count(b"?late".hex()) == (expected_day == 2)


@pytest.mark.parametrize("is_queued", [False, True])
def test_login_that_waits_for_engines_does_not_trade_in_the_next_day(
        cluster: Cluster, engines: list[Process], gateway: Gateway, is_queued: bool) -> None:
    if is_queued:
        cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 50)
        send_login(gateway, format_packet(b"U", b"?") * 10_000 + LOGOUT_REQUEST).read_acceptance()
    for engine in engines[1:]:
        engine.kill()
    connection = send_login(gateway, ORDER + LOGOUT_REQUEST)
    close_first_day(cluster)
    for replica_id in REPLICA_IDS[1:]:
        start_engine(cluster, replica_id)
    check_result(cluster, gateway, connection, expected_day=1)


@pytest.mark.parametrize("sends_after_close", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="the kernel dates only a socket's latest input", raises=AssertionError, strict=True))])
def test_login_at_a_paused_gateway_does_not_trade_in_the_next_day(
        cluster: Cluster, gateway: Gateway, sends_after_close: bool) -> None:
    gateway.process.pause()
    connection = send_login(gateway, ORDER if sends_after_close else ORDER + LOGOUT_REQUEST)
    time.sleep(1)
    cluster.read_output("close-day")
    if sends_after_close:
        connection.socket.sendall(LOGOUT_REQUEST)
        wait_for_delivery(connection)
    gateway.process.resume()
    check_result(cluster, gateway, connection, expected_day=1)


def test_login_after_the_close_trades_however_late_the_engines_report_it(
        cluster: Cluster, engines: list[Process], gateway: Gateway) -> None:
    for engine in engines[1:]:
        engine.pause()
    close_first_day(cluster)
    connection = send_login(gateway, ORDER + LOGOUT_REQUEST)
    for engine in engines[1:]:
        engine.resume()
    check_result(cluster, gateway, connection, expected_day=2)


def test_replayed_close_does_not_end_the_day_of_a_waiting_login(
        cluster: Cluster, gateway: Gateway) -> None:
    cluster.read_output("close-day")
    replicas = [f"replica-{replica_id}" for replica_id in REPLICA_IDS]
    cluster.kill_nodes(*replicas)
    connection = send_login(gateway, ORDER + LOGOUT_REQUEST)
    time.sleep(1)
    cluster.start_nodes(*replicas)
    check_result(cluster, gateway, connection, expected_day=2)


def test_next_days_messages_do_not_satisfy_a_login_beyond_the_end(
        cluster: Cluster, gateway: Gateway) -> None:
    other_request = add_user(cluster, "OTHER", 0)
    connection = gateway.request_login(firm=0, sequence=2)
    wait_for_delivery(connection)
    time.sleep(1)
    cluster.read_output("close-day")
    other_connection = log_in(gateway, other_request)
    enter_order(other_connection, 1)
    assert connection.read_packet() == (
        b"+", b"the requested sequence is 2, but the session ended at 0")
    assert connection.read_packet() == (b"J", b"S")
