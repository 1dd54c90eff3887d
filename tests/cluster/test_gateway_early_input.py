"""A login with input before Login Accepted is rejected, and has no effect."""

import socket
import struct
from contextlib import suppress

import pytest

from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway import Connection, format_packet
from harness.gateway_steps import (add_user, count_entries, create_gateway, enter_order, log_in,
                                   wait_for_delivery)
from harness.process import Process
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

LOGOUT_REQUEST = format_packet(b"O")
ORDER = format_packet(b"U", b"?")


@pytest.fixture(autouse=True)
def engines(cluster: Cluster) -> list[Process]:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    return start_engines(cluster)


def check_rejection(connection: Connection,
                    expected_reason: str = "input before Login Accepted") -> None:
    reject_code, reason = connection.read_disconnection()
    assert reject_code == "S" and expected_reason in reason


def fill_send_buffer(connection: Connection) -> None:
    """A later FIN waits behind the orders that exceed the gateway's receive buffer."""
    connection.socket.setblocking(False)
    backlog = memoryview(format_packet(b"U", b"?" * 4000) * 4000)
    with suppress(BlockingIOError):
        while backlog:
            backlog = backlog[connection.socket.send(backlog):]
    connection.socket.settimeout(TIMEOUT_SECONDS)


def test_early_input_leaves_the_live_connection_open(cluster: Cluster) -> None:
    gateway = create_gateway(cluster)
    request = add_user(cluster, "ALICE", 0)
    live_connection = log_in(gateway, request)
    for packet in (ORDER, LOGOUT_REQUEST, request, format_packet(b"R") + ORDER):
        check_rejection(gateway.connect(request + packet))
    enter_order(live_connection, 1)
    assert (count_entries(cluster, "session_open"), count_entries(cluster, "order")) == (1, 1)


def test_login_that_waits_for_engines_accepts_only_heartbeats(cluster: Cluster,
                                                              engines: list[Process]) -> None:
    gateway = create_gateway(cluster)
    for engine in engines[1:]:
        engine.pause()
    early, correct = gateway.request_login(firm=0), gateway.request_login(firm=1)
    wait_until(lambda: count_entries(cluster, "session_open") == 2, "the sessions open")
    correct.socket.sendall(format_packet(b"R") + format_packet(b"+", b"text"))
    early.socket.sendall(ORDER)
    check_rejection(early)
    for engine in engines[1:]:
        engine.resume()
    correct.read_acceptance()
    enter_order(correct, 1)
    wait_until(lambda: count_entries(cluster, "session_close"), "the rejected session closes")
    assert count_entries(cluster, "order") == 1


@pytest.mark.parametrize("has_backlog", [False, True])
def test_half_closed_login_does_not_supersede(cluster: Cluster, has_backlog: bool) -> None:
    paused, standby = create_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)
    paused.process.pause()
    earlier = paused.connect(request)
    if has_backlog:
        fill_send_buffer(earlier)
    earlier.socket.shutdown(socket.SHUT_WR)
    later = log_in(standby, request)
    paused.process.resume()
    check_rejection(earlier, "input before" if has_backlog else "the client closed the connection")
    enter_order(later, 1)
    assert count_entries(cluster, "session_open") == 1


@pytest.mark.parametrize("is_reset", [False, True])
def test_ended_login_submits_no_order_after_a_later_session(cluster: Cluster,
                                                            is_reset: bool) -> None:
    paused, standby = create_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)
    paused.process.pause()
    connection = paused.connect(request + ORDER + LOGOUT_REQUEST)
    wait_for_delivery(connection)
    connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                 struct.pack("ii", is_reset, 0))
    connection.close()
    log_in(standby, request).socket.sendall(LOGOUT_REQUEST)
    wait_until(lambda: count_entries(cluster, "session_close"), "the later session closes")
    paused.process.resume()
    enter_order(log_in(paused, request), 1)
    assert (count_entries(cluster, "session_open"), count_entries(cluster, "order")) == (2, 1)


def test_login_at_a_paused_gateway_does_not_trade_in_the_next_day(cluster: Cluster) -> None:
    gateway = create_gateway(cluster)
    request = add_user(cluster, "ALICE", 0)
    gateway.process.pause()
    connection = gateway.connect(request + ORDER)
    cluster.read_output("close-day")
    connection.socket.sendall(LOGOUT_REQUEST)
    gateway.process.resume()
    check_rejection(connection)
    enter_order(log_in(gateway, request), 1)
    assert count_entries(cluster, "order") == 1


@pytest.mark.parametrize("packets", [b"", ORDER + LOGOUT_REQUEST], ids=["waiting", "orders"])
def test_login_beyond_the_end_does_not_delay_the_next(cluster: Cluster, packets: bytes) -> None:
    gateway = create_gateway(cluster)
    earlier = gateway.request_login(firm=0, sequence=500)
    wait_until(lambda: count_entries(cluster, "session_open"), "the session opens")
    earlier.socket.sendall(packets)
    wait_for_delivery(earlier)
    enter_order(gateway.log_in(firm=0), 1)
    check_rejection(earlier, "input before" if packets else "replaced by a new login")
    assert count_entries(cluster, "order") == 1


def test_waiting_logins_do_not_exclude_another_user(cluster: Cluster) -> None:
    gateway = create_gateway(cluster, max_connections=4)
    earlier = gateway.request_login(firm=0, sequence=500)
    wait_until(lambda: count_entries(cluster, "session_open"), "the session opens")
    for _ in range(8):
        later = gateway.request_login(firm=0, sequence=500)
        check_rejection(earlier, "replaced by a new login")
        earlier = later
    enter_order(gateway.log_in(firm=1), 1)
