"""Which connections the gateway ends, and that an ended one has no further effect."""

import os
import signal
import socket
import struct
import time
from contextlib import suppress

import pytest

from harness.administration import copy_credentials
from harness.cluster import FIRM_COUNT, REPLICAS, Cluster
from harness.engines import start_engines
from harness.gateway import Connection, Gateway, format_login, format_packet
from harness.gateway_steps import (add_user, count_entries, create_gateway, enter_order, log_in,
                                   wait_for_delivery, wait_for_packet)
from harness.ouch import format_enter_order
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


class SmallWindowConnection(Connection):
    """Leaves unread output in the gateway's socket buffer, as a slow line does."""

    def __init__(self, port: int) -> None:
        self.socket = socket.socket()
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        self.socket.settimeout(TIMEOUT_SECONDS)
        self.socket.connect(("127.0.0.1", port))
        self._input = self.socket.makefile("rb")


def start_gateway(cluster: Cluster, **timeouts: float) -> Gateway:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    start_engines(cluster)
    return create_gateway(cluster, "gateway", **timeouts)


def produce_output(gateway: Gateway, order_count: int) -> None:
    """Leaves firm 0 with an Accepted and a Canceled message per order."""
    connection = gateway.log_in(firm=0)
    connection.send_orders(*map(format_enter_order, range(order_count)))
    connection.read_messages(order_count)
    gateway.log_in(firm=0, sequence=order_count + 1).read_messages(order_count)


@pytest.mark.parametrize("is_reset", [True, False])
def test_closed_socket_drops_its_backlog(cluster: Cluster, is_reset: bool) -> None:
    gateway = start_gateway(cluster)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 100)
    connection = gateway.log_in(firm=0)
    # The engine ignores these orders, so no output reveals the closed socket.
    connection.send_orders(*[b"?"] * 2000)
    wait_until(lambda: count_entries(cluster, "order"), "an order commits")
    connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                 struct.pack("ii", is_reset, 0))
    connection.close()
    wait_until(lambda: "disconnected" in gateway.process.read_stderr(), "the connection ends")
    order_count = count_entries(cluster, "order")
    wait_until(lambda: any(entry["type"] == "session_close" and entry.get("firm") == 0
                           for entry in cluster.read_log(0)), "the session closes")
    assert count_entries(cluster, "order") <= min(order_count + 256, 1999)


def test_reset_behind_a_logout_drops_no_order(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    # These count as a Logout Request too: an unknown type, an invalid length, a second login and
    # an empty order.
    final_packets = [format_packet(b"O"), format_packet(b"?"), b"\xff\xffU",
                     format_login(*gateway.get_credentials(0)), format_packet(b"U")]
    for connection_count, final_packet in enumerate(final_packets, 1):
        connection = gateway.log_in(firm=0)
        gateway.process.pause()
        # This exceeds the gateway's input buffer, so `final_packet` stays in its socket.
        connection.send_orders(*map(format_enter_order, range(1500)))
        connection.socket.sendall(final_packet)
        wait_for_delivery(connection)
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()
        gateway.process.resume()
        wait_until(lambda: count_entries(cluster, "session_close") == connection_count,
                   "the session closes")
        assert count_entries(cluster, "order") == 1500 * connection_count, final_packet


def test_login_behind_a_logout_drops_no_order(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, login_timeout=TIMEOUT_SECONDS)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 500)
    connection = gateway.log_in(firm=0)
    connection.socket.sendall(format_packet(b"U", b"?") * 1500 + format_packet(b"O"))
    gateway.log_in(firm=0)
    wait_until(lambda: count_entries(cluster, "session_close"), "the first session closes")
    assert count_entries(cluster, "order") == 1500


@pytest.mark.parametrize("final_packet", [
    format_packet(b"O"), format_packet(b"?"), b"\xff\xffU", format_packet(b"L"),
    format_packet(b"U")], ids=["logout", "type", "length", "login", "empty"])
def test_login_behind_a_long_backlog_succeeds_on_a_retry(cluster: Cluster,
                                                         final_packet: bytes) -> None:
    gateway = start_gateway(cluster, login_timeout=4)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 20)
    connection = gateway.log_in(firm=0)
    connection.socket.sendall(format_packet(b"U", b"?") * 5000 + final_packet)
    wait_for_delivery(connection)
    reject_code, reason = gateway.request_login(firm=0).read_disconnection()
    assert reject_code == "S" and "previous connection are still committing" in reason
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 0)
    wait_until(lambda: count_entries(cluster, "session_close"), "the first session closes")
    enter_order(gateway.log_in(firm=0), 1)
    assert count_entries(cluster, "order") == 5001


def test_login_does_not_wait_for_a_backlog_without_a_logout(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 100)
    connection = gateway.log_in(firm=0)
    connection.send_orders(*[b"?"] * 30_000)
    gateway.log_in(firm=0)
    assert connection.read_disconnection() == ("", "replaced by a new login")
    assert count_entries(cluster, "order") < 30_000


@pytest.mark.parametrize("cause, reason", [
    ("suspension", "suspended"), ("login", "replaced"), ("shutdown", "shutting down"),
    ("violation", "unexpected packet"), ("logout", "logged out")])
def test_input_after_a_close_discards_no_output(cluster: Cluster, cause: str, reason: str) -> None:
    gateway = start_gateway(cluster)
    produce_output(gateway, 1000)
    connection = SmallWindowConnection(gateway.port)
    request = add_user(cluster, "SLOW", 0)
    connection.socket.sendall(request)
    connection.read_acceptance()
    # The gateway has written the output to `connection` when it has served this later reader.
    log_in(gateway, add_user(cluster, "FAST", 0)).read_messages(2000)
    if cause == "suspension":
        cluster.read_output("suspend-firm", "--firm", 0)
    elif cause == "login":
        log_in(gateway, request)
    elif cause == "shutdown":
        os.kill(gateway.process.pid, signal.SIGTERM)
    else:
        connection.socket.sendall(format_packet(b"O" if cause == "logout" else b"?"))
    wait_until(lambda: "SLOW from 127.0.0.1: disconnected" in gateway.process.read_stderr(),
               "the gateway ends the connection")
    for _ in range(20):
        connection.socket.sendall(format_packet(b"R"))
        connection.read_messages(100)
    assert reason in connection.read_disconnection()[1]
    if cause == "shutdown":
        assert cluster.nodes.pop("gateway").wait_for_exit() == 0


def test_socket_of_a_client_that_never_closes_is_released(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, idle_timeout=1)
    connection = gateway.connect(format_packet(b"?"))
    assert list(iter(connection.read_packet, None))
    with pytest.raises(ConnectionError):
        for _ in range(int(TIMEOUT_SECONDS * 10)):
            connection.socket.sendall(format_packet(b"R"))
            time.sleep(0.1)


def test_closed_day_discards_orders_of_a_lagging_reader(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    produce_output(gateway, 40_000)
    lagging, observer = gateway.log_in(firm=0), gateway.log_in(firm=1)
    time.sleep(1)
    cluster.read_output("close-day")
    observer.read_to_end_of_session()
    wait_for_packet(gateway.log_in(firm=1), b"H")
    lagging.send_orders(format_enter_order(1))
    lagging.socket.sendall(format_packet(b"O"))
    wait_until(lambda: "logged out" in gateway.process.read_stderr(), "the gateway reads the order")
    wait_for_packet(lagging, b"+", b"day has closed: orders are discarded")
    enter_order(gateway.log_in(firm=0), 2)


def test_slow_reader_gets_the_end_of_the_day(cluster: Cluster) -> None:
    produce_output(start_gateway(cluster), 3000)
    connection = SmallWindowConnection(create_gateway(cluster, "second", idle_timeout=4).port)
    connection.socket.sendall(add_user(cluster, "SLOW", 0))
    connection.read_acceptance()
    cluster.start_command("close-day")
    with suppress(ConnectionError):
        for _ in range(100):
            connection.socket.sendall(format_packet(b"R"))
            connection.read_messages(50)
            time.sleep(0.1)
    wait_for_packet(connection, b"Z")


def test_rejected_login_leaves_a_later_connection_open(cluster: Cluster) -> None:
    first, second = start_gateway(cluster, login_timeout=1), create_gateway(cluster, "second")
    requests = [add_user(cluster, f"U{index}", index % FIRM_COUNT) for index in range(16)]
    stopped_nodes = ("memnode-0", "memnode-1", REPLICAS[2])
    cluster.kill_nodes(*stopped_nodes)
    for rejected in [first.connect(request) for request in requests]:
        rejected.read_disconnection()
    connections = [second.connect(request) for request in requests]
    time.sleep(0.5)
    cluster.start_nodes(*stopped_nodes)
    for connection in connections:
        wait_for_packet(connection, b"A")
    time.sleep(4)
    for token, connection in enumerate(connections):
        connection.send_orders(format_enter_order(token))
        wait_for_packet(connection, b"S", b"%014d" % token)


def test_paused_gateway_keeps_clients_that_sent_heartbeats(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, idle_timeout=8)
    cluster.read_output("add-firm")
    requests = [add_user(cluster, f"U{index}", index // 8) for index in range(72)]
    connections = []
    for request in requests:
        connections.append(log_in(gateway, request))
        for connection in connections:
            connection.socket.sendall(format_packet(b"R"))
    gateway.process.pause()
    time.sleep(8.5)
    for connection in connections:
        connection.socket.sendall(format_packet(b"R"))
    gateway.process.resume()
    time.sleep(0.5)
    for connection in connections:
        connection.socket.sendall(format_packet(b"O"))
    for connection in connections:
        wait_for_packet(connection, b"+", b"logged out")


def test_pause_does_not_count_towards_the_order_timeout(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, order_timeout=6)
    connection = gateway.log_in(firm=0)
    # The paused replicas keep the session's window full until the gateway's timer has run.
    for node in REPLICAS:
        cluster.nodes[node].pause()
    connection.send_orders(*[b"?"] * 300)
    gateway.connect(format_packet(b"?")).read_disconnection()
    gateway.process.pause()
    time.sleep(6.5)
    gateway.process.resume()
    gateway.connect(format_packet(b"?")).read_disconnection()
    for node in REPLICAS:
        cluster.nodes[node].resume()
    enter_order(connection, 1)


def stop_gateway_before_read(cluster: Cluster) -> tuple[Gateway, Connection]:
    stop_path = cluster.directory / "stop"
    prefix = cluster.command_prefix
    cluster.command_prefix = [*prefix, "env", f"SLOTLOG_STOP_FILE={stop_path}",
                              f"LD_PRELOAD={cluster.bin_directory}/stop_before_recv.so"]
    gateway = create_gateway(cluster, "preloaded", idle_timeout=8)
    cluster.command_prefix = prefix
    connection = gateway.log_in(firm=0)
    stop_path.touch()
    connection.socket.sendall(format_packet(b"R"))
    wait_until(lambda: not stop_path.exists(), "the gateway stops before its read")
    return gateway, connection


@pytest.mark.parametrize("program", ["matching_engine", "echo_engine"])
def test_order_after_a_resume_is_not_discarded(cluster: Cluster, program: str) -> None:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    start_engines(cluster, program)
    cluster.read_output("halt")
    gateway, connection = stop_gateway_before_read(cluster)
    cluster.read_output("resume")
    connection.send_orders(format_enter_order(1))
    gateway.process.resume()
    wait_for_packet(connection, b"S")


def test_pause_before_a_read_is_not_idle_time(cluster: Cluster) -> None:
    start_gateway(cluster)
    gateway, connection = stop_gateway_before_read(cluster)
    time.sleep(8.5)
    connection.socket.sendall(format_packet(b"R"))
    gateway.process.resume()
    for _ in range(2):
        wait_for_packet(connection, b"H")
    enter_order(connection, 1)


def test_change_ends_the_connection_with_the_previous_session_number(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    earlier = log_in(gateway, add_user(cluster, "ALICE", 0))
    enter_order(earlier, 1)
    wait_until(lambda: cluster.get_status()["gateways"], "the replicas hear the gateway")
    later = log_in(gateway, add_user(cluster, "alice", 0, "--session", 3))
    wait_until(lambda: count_entries(cluster, "session_open") == 2, "the replica has the open")
    assert [entry["type"] for entry in cluster.read_log(0) if entry.get("firm") == 0] == [
        "session_open", "order", "session_close", "session_open"]
    wait_for_packet(earlier, b"+", b"an operator has disconnected the user")
    later.close()


def test_change_ends_the_connection_with_a_firm_of_another_group(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    earlier = log_in(gateway, add_user(cluster, "ALICE", 0))
    enter_order(earlier, 1)
    wait_until(lambda: cluster.get_status()["gateways"], "the replicas hear the gateway")
    later = log_in(gateway, add_user(cluster, "ALICE", 1))
    wait_until(lambda: count_entries(cluster, "session_open") == 2, "the replica has the open")
    assert [(entry["type"], entry["firm"]) for entry in cluster.read_log(0)
            if entry["type"].startswith("session_")] == [
        ("session_open", 0), ("session_close", 0), ("session_open", 1)]
    wait_for_packet(earlier, b"+", b"an operator has disconnected the user")
    enter_order(later, 1)


def test_new_user_does_not_inherit_the_account_of_a_removed_one(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    removed = log_in(gateway, add_user(cluster, "ALICE", 0))
    enter_order(removed, 1)
    cluster.read_output("gateway-user", "ALICE", "--remove")
    # The second message cancels the order of the removed user.
    added = log_in(gateway, add_user(cluster, "BOB", 0, sequence=3))
    enter_order(added, 1)


def test_gateway_survives_a_read_error_of_its_configuration(cluster: Cluster) -> None:
    cluster.start()
    directory = copy_credentials(cluster)
    gateway = create_gateway(cluster, "gateway", directory)
    # Opening it fails with ELOOP, also for root.
    (directory / "link").symlink_to("cluster.toml")
    (directory / "link").rename(directory / "cluster.toml")
    wait_until(lambda: "cluster.toml" in gateway.process.read_stderr(), "the read fails")
    assert "unexpected packet" in gateway.connect(format_packet(b"?")).read_disconnection()[1]


def test_gateway_without_users_exits_after_a_recovery(cluster: Cluster) -> None:
    cluster.start()
    create_gateway(cluster)
    process = cluster.nodes.pop("gateway")
    cluster.cut_power(*cluster.nodes)
    cluster.read_output("recover", "--confirm")
    assert process.wait_for_exit() == 1
    assert "restart the gateway" in process.read_stderr()
