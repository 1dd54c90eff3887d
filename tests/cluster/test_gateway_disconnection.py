"""Which connections the gateway ends, and that an ended one has no further effect."""

import socket
import struct
import time
import tomllib
from contextlib import suppress

import pytest

from harness.administration import copy_credentials
from harness.cluster import FIRM_COUNT, REPLICAS, Cluster
from harness.engines import start_engines
from harness.gateway import Connection, Gateway, format_login, format_packet
from harness.gateway_steps import (MissingPacketError, add_user, count_entries, create_gateway,
                                   enter_order, log_in, wait_for_delivery, wait_for_packet)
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


def fill_send_buffer(connection: Connection) -> None:
    """A later FIN waits behind the orders that exceed the gateway's receive buffer."""
    connection.socket.setblocking(False)
    backlog = memoryview(format_packet(b"U", b"?" * 4000) * 4000)
    with suppress(BlockingIOError):
        while backlog:
            backlog = backlog[connection.socket.send(backlog):]
    connection.socket.settimeout(TIMEOUT_SECONDS)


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
    connection = gateway.log_in(firm=0)
    gateway.process.pause()
    # This exceeds the gateway's input buffer, so the Logout Request stays in its socket.
    connection.send_orders(*map(format_enter_order, range(1500)))
    connection.socket.sendall(format_packet(b"O"))
    wait_for_delivery(connection)
    connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()
    gateway.process.resume()
    wait_until(lambda: count_entries(cluster, "session_close"), "the session closes")
    assert count_entries(cluster, "order") == 1500


def test_login_behind_a_logout_drops_no_order(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, login_timeout=TIMEOUT_SECONDS)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 500)
    connection = gateway.log_in(firm=0)
    connection.socket.sendall(format_packet(b"U", b"?") * 1500 + format_packet(b"O"))
    gateway.log_in(firm=0)
    wait_until(lambda: count_entries(cluster, "session_close"), "the first session closes")
    assert count_entries(cluster, "order") == 1500


@pytest.mark.parametrize("socket_state", ["open", "half_closed", "closed", "reset"])
def test_pipelined_connections_drop_no_order(cluster: Cluster, socket_state: str) -> None:
    gateway = start_gateway(cluster)
    request = add_user(cluster, "ALICE", 0)
    # A Logout Request, an unknown type, an invalid length, a second login and an empty order.
    final_packets = [format_packet(b"O")] * 4 + [
        format_packet(b"?"), b"\xff\xffU", request, format_packet(b"U")]
    expected_payloads = []
    connections = []
    gateway.process.pause()
    for index, final_packet in enumerate(final_packets * 2):
        # Every second connection has a backlog of over 32 KiB.
        payloads = [b"?%999d" % index] * (40 if index % 2 else 1)
        expected_payloads += payloads
        connection = gateway.connect(
            request + b"".join(format_packet(b"U", payload) for payload in payloads) + final_packet)
        connections.append(connection)
        wait_for_delivery(connection)
        if socket_state == "half_closed":
            connection.socket.shutdown(socket.SHUT_WR)
        elif socket_state != "open":
            connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                         struct.pack("ii", socket_state == "reset", 0))
            connection.close()
    gateway.process.resume()
    wait_until(lambda: count_entries(cluster, "order") >= len(expected_payloads),
               "the orders of all connections commit")
    assert [bytes.fromhex(entry["payload_hex"]) for entry in cluster.read_log(0)
            if entry["type"] == "order"] == expected_payloads


def test_rejected_login_with_a_logout_releases_its_session(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    connection = gateway.request_login(firm=0)
    name = connection.read_acceptance()[0]
    # Only the output thread knows that this day does not exist.
    request = format_login(*gateway.get_credentials(0), session=f"{name[:4]}0005{name[8:]}")
    rejected = gateway.connect(request + format_packet(b"U", b"?") + format_packet(b"O"))
    assert rejected.read_disconnection() == ("S", f"the current session is {name}")
    gateway.log_in(firm=0)
    assert count_entries(cluster, "order") == 0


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


def test_abandoned_login_leaves_a_later_connection_open(cluster: Cluster) -> None:
    paused, standby = start_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)
    paused.process.pause()
    abandoned = paused.connect(request)
    abandoned.socket.shutdown(socket.SHUT_WR)
    connection = log_in(standby, request)
    paused.process.resume()
    assert abandoned.read_disconnection()[0] == "S"
    enter_order(connection, 1)


@pytest.mark.parametrize("is_socket_closed", [True, False])
def test_login_with_a_backlog_supersedes_only_from_an_open_socket(
        cluster: Cluster, is_socket_closed: bool) -> None:
    paused, standby = start_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)
    paused.process.pause()
    earlier = paused.connect(request)
    fill_send_buffer(earlier)
    if is_socket_closed:
        earlier.close()
    later = log_in(standby, request)
    paused.process.resume()
    if is_socket_closed:
        enter_order(paused.log_in(firm=1), 1)
        enter_order(later, 1)
    else:
        wait_for_packet(earlier, b"A")
        later.read_disconnection()


@pytest.mark.xfail(reason="a half-closed socket looks open until its FIN arrives",
                   raises=MissingPacketError, strict=True)
def test_half_closed_login_with_a_backlog_does_not_supersede(cluster: Cluster) -> None:
    paused, standby = start_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)
    paused.process.pause()
    earlier = paused.connect(request)
    fill_send_buffer(earlier)
    earlier.socket.shutdown(socket.SHUT_WR)
    later = log_in(standby, request)
    paused.process.resume()
    while (packet := earlier.read_packet()) and packet[0] not in b"AJ":
        pass
    enter_order(later, 1)


def submit_with_half_close(gateway: Gateway, request: bytes, token: int) -> str:
    """Returns the reject code, if any."""
    gateway.process.pause()
    connection = gateway.connect(request + format_packet(b"U", format_enter_order(token)))
    connection.socket.shutdown(socket.SHUT_WR)
    gateway.process.resume()
    return connection.read_disconnection()[0]


def test_login_of_a_closed_socket_submits_no_order(cluster: Cluster) -> None:
    paused, standby = start_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)
    paused.process.pause()
    paused.connect(request + format_packet(b"U", format_enter_order(1))).close()
    log_in(standby, request).socket.sendall(format_packet(b"O"))
    wait_until(lambda: count_entries(cluster, "session_close"), "the later session closes")
    paused.process.resume()
    enter_order(paused.log_in(firm=1), 1)
    assert [entry["type"] for entry in cluster.read_log(0) if entry.get("firm") == 0] == [
        "session_open", "session_close"]


def test_half_closed_login_replaces_the_session_of_a_dead_gateway(cluster: Cluster) -> None:
    stopped, standby = start_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)
    connection = log_in(stopped, request)
    cluster.kill_nodes("gateway")
    connection.close()
    wait_until(lambda: all(replica.get("session_count") == 0
                           for replica in cluster.get_status()["replicas"]), "its links close")
    assert submit_with_half_close(standby, request, 1) == ""


def test_half_closed_login_replaces_the_session_of_a_silent_gateway(cluster: Cluster) -> None:
    cluster.start(disconnect_timeout_us=2_000_000)
    start_engines(cluster)
    paused, standby = create_gateway(cluster), create_gateway(cluster, "standby")
    request = add_user(cluster, "ALICE", 0)
    connection = log_in(paused, request)
    paused.process.pause()
    wait_until(lambda: count_entries(cluster, "session_disconnect"), "the session is silent")
    assert submit_with_half_close(standby, request, 1) == ""
    paused.process.resume()
    connection.read_disconnection()


def test_half_closed_login_submits_its_orders(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    request = add_user(cluster, "ALICE", 0)
    assert [submit_with_half_close(gateway, request, token) for token in range(5)] == [""] * 5
    live_connection = log_in(gateway, request)
    assert submit_with_half_close(gateway, request, 5) == "S"
    live_connection.send_orders(format_enter_order(6))
    live_connection.socket.sendall(format_packet(b"O"))
    wait_until(lambda: count_entries(cluster, "session_close") >= 6, "the sessions close")
    assert count_entries(cluster, "order") == 6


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


def test_order_after_a_resume_is_not_discarded(cluster: Cluster) -> None:
    start_gateway(cluster)
    cluster.read_output("halt")
    gateway, connection = stop_gateway_before_read(cluster)
    cluster.read_output("resume")
    connection.send_orders(format_enter_order(1))
    gateway.process.resume()
    wait_for_packet(connection, b"S")


@pytest.mark.xfail(reason="the gateway asks about the halt only when it reads the order",
                   raises=AssertionError, strict=True)
def test_order_before_a_resume_is_discarded(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    cluster.read_output("halt")
    connection = gateway.log_in(firm=0)
    # The pause extends the interval between the order's arrival and the replicas' answers.
    gateway.process.pause()
    connection.socket.sendall(format_packet(b"U", b"?") + format_packet(b"O"))
    wait_for_delivery(connection)
    cluster.read_output("resume")
    gateway.process.resume()
    wait_until(lambda: count_entries(cluster, "session_close"), "the session closes")
    assert count_entries(cluster, "order") == 0


def test_pause_before_a_read_is_not_idle_time(cluster: Cluster) -> None:
    start_gateway(cluster)
    gateway, connection = stop_gateway_before_read(cluster)
    time.sleep(8.5)
    connection.socket.sendall(format_packet(b"R"))
    gateway.process.resume()
    for _ in range(2):
        wait_for_packet(connection, b"H")
    enter_order(connection, 1)


def test_concurrently_added_users_get_different_sessions(cluster: Cluster) -> None:
    cluster.initialize()
    commands = [cluster.start_command("gateway-user", f"U{index}", "--firm", index // 8)
                for index in range(32)]
    assert [command.wait_for_exit() for command in commands] == [0] * 32
    users = [tomllib.loads(path.read_text())
             for path in (cluster.directory / "gateway-users").glob("*.toml")]
    assert len({(user["firm"], user["session"]) for user in users}) == 32


def test_login_ends_the_connection_with_the_previous_session_number(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    earlier = log_in(gateway, add_user(cluster, "ALICE", 0))
    enter_order(earlier, 1)
    log_in(gateway, add_user(cluster, "alice", 0, "--session", 3))
    assert cluster.wait_for_entry(3)["type"] == "session_close"
    wait_for_packet(earlier, b"+", b"replaced by a new login")


def test_new_user_does_not_inherit_the_account_of_a_removed_one(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    removed = log_in(gateway, add_user(cluster, "ALICE", 0))
    enter_order(removed, 1)
    cluster.read_output("gateway-user", "ALICE", "--remove")
    added = log_in(gateway, add_user(cluster, "BOB", 0, sequence=2))
    enter_order(added, 1)
    removed.read_messages(1)
    enter_order(removed, 2)


def test_unreadable_user_file_is_not_a_wrong_password(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    request = add_user(cluster, "ALICE", 0)
    path = cluster.directory / "gateway-users" / "ALICE.toml"
    path.unlink()
    # Opening it fails with ELOOP, also for root.
    path.symlink_to(path)
    assert gateway.connect(request).read_disconnection()[0] == "S"


def test_each_halt_reports_its_first_discarded_order(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    connection = gateway.log_in(firm=0)
    for token in range(2):
        cluster.read_output("halt")
        # A login is a round trip to the replicas, which report the trading state first.
        gateway.log_in(firm=1)
        time.sleep(1)
        connection.send_orders(format_enter_order(token))
        wait_for_packet(connection, b"+", b"trading is halted")
        cluster.read_output("resume")
        enter_order(gateway.log_in(firm=2 + token), token)
        time.sleep(1)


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
