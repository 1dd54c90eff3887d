"""Connections that send their orders and a Logout Request before Login Accepted."""

import socket
import struct
import time

import pytest

from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway import Connection, Gateway, format_login, format_packet
from harness.gateway_steps import (add_user, count_entries, create_gateway, enter_order, log_in,
                                   wait_for_delivery)
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

LOGOUT_REQUEST = format_packet(b"O")
ORDER_AND_LOGOUT = format_packet(b"U", b"?") + LOGOUT_REQUEST


@pytest.fixture(autouse=True)
def start_cluster(cluster: Cluster) -> None:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    start_engines(cluster)


def send_login(gateway: Gateway, packets: bytes, sequence: int = 1) -> Connection:
    connection = gateway.connect(format_login(*gateway.get_credentials(0), sequence) + packets)
    wait_for_delivery(connection)
    return connection


def test_queued_orders_do_not_commit_in_the_next_day(cluster: Cluster) -> None:
    gateway = create_gateway(cluster)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 50)
    send_login(gateway, format_packet(b"U", b"?") * 10_000 + LOGOUT_REQUEST).close()
    queued = send_login(gateway, format_packet(b"U", b"?queued") + LOGOUT_REQUEST)
    # Its password check and its round trips to the engines follow those of `queued`.
    session_name = gateway.request_login(firm=1).read_acceptance()[0]
    log_in(gateway, add_user(cluster, "READER", 0, "--session", 0))
    cluster.read_output("close-day")
    assert queued.read_acceptance()[0] == session_name
    assert gateway.request_login(firm=0).read_acceptance()[0] != session_name
    assert b"?queued".hex() not in [entry.get("payload_hex") for entry in cluster.read_log(0)]


@pytest.mark.parametrize("is_reset", [True, pytest.param(False, marks=pytest.mark.xfail(
    reason="a FIN behind a Logout Request does not abandon the orders", raises=AssertionError,
    strict=True))])
def test_ended_login_submits_no_order_after_a_later_session(
        cluster: Cluster, is_reset: bool) -> None:
    paused, standby = create_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)

    def send_and_close() -> None:
        connection = paused.connect(request + ORDER_AND_LOGOUT)
        wait_for_delivery(connection)
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                     struct.pack("ii", is_reset, 0))
        connection.close()

    paused.process.pause()
    send_and_close()
    send_and_close()
    log_in(standby, request).socket.sendall(LOGOUT_REQUEST)
    wait_until(lambda: count_entries(cluster, "session_close"), "the later session closes")
    paused.process.resume()
    log_in(paused, request + LOGOUT_REQUEST).read_disconnection()
    wait_until(lambda: count_entries(cluster, "session_close") == 4, "all sessions close")
    assert count_entries(cluster, "order") == 0

    # The standby's session precedes this connection.
    paused.process.pause()
    send_and_close()
    paused.process.resume()
    wait_until(lambda: count_entries(cluster, "order"), "the order commits")


def test_closed_batches_at_two_paused_gateways_both_commit(cluster: Cluster) -> None:
    gateways = [create_gateway(cluster), create_gateway(cluster, "standby")]
    request = add_user(cluster, "ALICE", 0)
    for gateway in gateways:
        gateway.process.pause()
        connection = gateway.connect(request + ORDER_AND_LOGOUT)
        wait_for_delivery(connection)
        connection.close()
    # The first session opens measurably later than the second batch arrived.
    time.sleep(1)
    for session_count, gateway in enumerate(gateways, 1):
        gateway.process.resume()
        wait_until(lambda: count_entries(cluster, "session_close") == session_count,
                   "the batch's session closes")
    assert count_entries(cluster, "order") == 2


def test_login_replaces_a_waiting_login_without_orders(cluster: Cluster) -> None:
    gateway = create_gateway(cluster)
    send_login(gateway, LOGOUT_REQUEST, sequence=500).close()
    enter_order(gateway.log_in(firm=0), 1)


@pytest.mark.xfail(reason="the engines may still reach the requested sequence",
                   raises=TimeoutError, strict=True)
def test_login_beyond_the_end_with_orders_does_not_delay_the_next(cluster: Cluster) -> None:
    gateway = create_gateway(cluster)
    send_login(gateway, ORDER_AND_LOGOUT, sequence=500).close()
    connection = gateway.request_login(firm=0)
    connection.socket.settimeout(3)
    connection.read_acceptance()


def test_queued_logins_do_not_exclude_another_user(cluster: Cluster) -> None:
    gateway = create_gateway(cluster, max_connections=8)
    for _ in range(16):
        send_login(gateway, ORDER_AND_LOGOUT, sequence=500).close()
        # A connection that has not authenticated yet could be evicted instead.
        time.sleep(0.05)
    enter_order(gateway.log_in(firm=1), 1)


def test_login_keeps_waiting_after_its_predecessor_times_out(cluster: Cluster) -> None:
    gateway = create_gateway(cluster, login_timeout=10)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 50)
    first = send_login(gateway, format_packet(b"U", b"?") * 10_000 + LOGOUT_REQUEST)
    first.read_acceptance()
    send_login(gateway, ORDER_AND_LOGOUT).close()
    time.sleep(0.5)
    third = send_login(gateway, ORDER_AND_LOGOUT)
    third.socket.shutdown(socket.SHUT_WR)
    assert third.read_disconnection()[1].startswith("login timeout")
