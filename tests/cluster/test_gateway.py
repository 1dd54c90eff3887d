"""The gateway's side of SoupBinTCP, beside correct, slow and broken clients."""

import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest

from harness.cluster import FIRM_COUNT, REPLICAS, Cluster
from harness.disks import Disks
from harness.engines import start_engines
from harness.gateway import Gateway, format_login, format_packet
from harness.gateway_steps import add_user, log_in
from harness.ouch import format_cancel_order, format_enter_order, get_token
from harness.tracing import freeze_thread
from harness.waiting import TIMEOUT_SECONDS, wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])


def start_gateway(cluster: Cluster, **timeouts: float) -> Gateway:
    """A timeout that the test does not set is too long to expire on a loaded machine."""
    cluster.start()
    start_engines(cluster)
    options = dict(login_timeout=600, idle_timeout=600, order_timeout=600) | timeouts
    return Gateway(cluster, *(f"--{name.replace('_', '-')}={value}"
                              for name, value in options.items()))


def make_orders(first_token: int, order_count: int) -> list[bytes]:
    """The orders rest, so each produces one Accepted message."""
    return [format_enter_order(token) for token in range(first_token, first_token + order_count)]


def list_entry_types(cluster: Cluster) -> list[str]:
    return [entry["type"] for entry in cluster.read_log(0) if entry.get("firm") is not None]


@pytest.mark.smoke
def test_output_resumes_at_the_requested_sequence(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    connection = gateway.request_login(firm=1, sequence=0)
    session, sequence = connection.read_acceptance()
    assert sequence == 1
    connection.send_orders(*make_orders(1, 5))
    accepted = connection.read_messages(5)
    assert [get_token(message) for message in accepted] == [1, 2, 3, 4, 5]
    connection.socket.sendall(format_packet(b"O"))
    assert connection.read_disconnection() == ("", "logged out")

    # The logout has canceled the five orders.
    connection = gateway.request_login(firm=1, sequence=4, session=session)
    assert connection.read_acceptance() == (session, 4)
    messages = connection.read_messages(7)
    assert messages[:2] == accepted[3:] and {message[:1] for message in messages[2:]} == {b"C"}

    latest = gateway.request_login(firm=1, sequence=0)
    assert latest.read_acceptance() == (session, 10)
    assert latest.read_messages(1) == messages[-1:]
    assert connection.read_disconnection() == ("", "replaced by a new login")
    cluster.stop_nodes("gateway")
    assert latest.read_disconnection() == ("", "the gateway is shutting down")


@on_shared_memory
def test_only_the_current_password_logs_in(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    name, password = gateway.get_credentials(firm=0)

    connection = gateway.connect(format_login(name.lower(), password.lower()))
    connection.read_acceptance()
    new_password = cluster.read_output("gateway-user", name, "--firm", 0,
                                       "--keep-connection").strip()
    for credentials in ((name, password), (name, ""), ("NOBODY", new_password), ("../x", password),
                        ("", "")):
        assert gateway.connect(format_login(*credentials)).read_disconnection() == (
            "A", "wrong user name or password")
    rejected = gateway.connect(format_login(name, new_password, session="YESTERDAY"))
    assert rejected.read_disconnection()[0] == "S"

    # None of these has disturbed the first connection.
    connection.send_orders(*make_orders(1, 1))
    assert get_token(connection.read_messages(1)[0]) == 1
    cluster.read_output("gateway-user", name, "--remove")
    assert gateway.connect(format_login(name, new_password)).read_disconnection()[0] == "A"
    log = gateway.process.read_stderr()
    assert "NOBODY from 127.0.0.1: login rejected" in log and password not in log


@on_shared_memory
def test_users_of_one_firm_have_separate_tokens(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    first = gateway.log_in(firm=0)
    first.send_orders(*make_orders(1, 2))
    first.read_messages(2)

    result = cluster.run_command("gateway-user", "OTHER", "--firm", 0, "--session", 7)
    assert result.returncode == 2 and "belongs to user FIRM0" in result.stderr
    password = cluster.read_output("gateway-user", "OTHER", "--firm", 0).strip()
    second = gateway.connect(format_login("OTHER", password, sequence=3))
    second.read_acceptance()
    second.send_orders(format_cancel_order(2), format_enter_order(1), format_cancel_order(1))
    assert [(message[:1], get_token(message)) for message in second.read_messages(2)] == [
        (b"A", 1), (b"C", 1)]

    first.read_messages(2)
    first.send_orders(format_cancel_order(1), format_cancel_order(2))
    assert [(message[:1], get_token(message)) for message in first.read_messages(2)] == [
        (b"C", 1), (b"C", 2)]


@on_shared_memory
@pytest.mark.parametrize("arguments, expected_error", [
    (["TOOLONG", "--firm", "0"], "1 to 6 letters and digits"),
    (["../x", "--firm", "0"], "1 to 6 letters and digits"),
    (["ACME", "--firm", "99"], "unknown firm 99"),
    (["ACME"], "one of --"),
    (["ACME", "--remove"], "there is no user ACME"),
])
def test_invalid_user_is_refused(cluster: Cluster, arguments: list[str],
                                 expected_error: str) -> None:
    cluster.start()
    result = cluster.run_command("gateway-user", *arguments)
    assert result.returncode == 2 and expected_error in result.stderr


@on_shared_memory
@pytest.mark.smoke
def test_protocol_violation_ends_only_its_connection(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    correct = gateway.log_in(firm=0)
    login = format_login(*gateway.get_credentials(firm=1))
    for data, expected_reason in (
            (b"\0\0", "the packet length is 0"),
            (b"GET / HTTP/1.1\r\n\r\n", "the packet length is 18245"),
            (format_packet(b"U", b"order"), "unexpected packet type 0x55 before the login"),
            (format_packet(b"L", b"short"), "malformed Login Request"),
            (format_packet(b"R") * 5000, "too many heartbeats"),
            (login + format_packet(b"+", b"text") * 5000, "too many heartbeats or debug packets")):
        assert expected_reason in gateway.connect(data).read_disconnection()[1]
    for data, expected_reason in ((login, "unexpected packet type 0x4c after the login"),
                                  (format_packet(b"U"), "empty order"),
                                  (format_packet(b"U", bytes(4097)), "the packet length is 4098")):
        connection = gateway.log_in(firm=1)
        connection.socket.sendall(data)
        assert expected_reason in connection.read_disconnection()[1]
    correct.send_orders(*make_orders(1, 1))
    assert get_token(correct.read_messages(1)[0]) == 1
    assert list_entry_types(cluster).count("order") <= 1


@on_shared_memory
def test_fragmented_and_pipelined_input_commits_in_order(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    payloads = [bytes([size % 251]) * size for size in (1, 4096, 2, *range(3000, 3300))]
    login = format_packet(b"+", b"hello") + format_login(*gateway.get_credentials(firm=2))
    data = b"".join(format_packet(b"U", payload) for payload in payloads)
    connection = gateway.connect()
    for value in login + format_packet(b"R"):
        connection.socket.sendall(bytes([value]))
    connection.read_acceptance()
    for value in data[:100]:
        connection.socket.sendall(bytes([value]))
    connection.socket.sendall(data[100:] + b"\0\x20Utruncated")
    connection.socket.shutdown(socket.SHUT_WR)
    assert connection.read_disconnection() == ("", "the client closed the connection")
    wait_until(lambda: "session_close" in list_entry_types(cluster), "the session closes")
    orders = [entry for entry in cluster.read_log(0) if entry["type"] == "order"]
    assert [(entry["firm"], entry["payload_hex"]) for entry in orders] == [
        (2, payload.hex()) for payload in payloads]


@on_shared_memory
def test_silent_client_gets_heartbeats_and_then_a_timeout(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, idle_timeout=4)
    connection = gateway.log_in(firm=0)
    # Each answer postpones the timeout, so the heartbeats outlast it.
    for _ in range(6):
        connection.socket.sendall(format_packet(b"R"))
        assert connection.read_packet() == (b"H", b"")
    assert connection.read_disconnection() == ("", "the client sent nothing for the idle timeout")
    wait_until(lambda: "session_close" in list_entry_types(cluster), "the session closes")


@on_shared_memory
def test_login_that_cannot_complete_is_rejected_with_the_cause(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, login_timeout=4)
    incomplete = gateway.connect(b"\0")
    assert gateway.request_login(firm=0, sequence=2).read_disconnection() == (
        "S", "the requested sequence is 2, but the last message is 0")
    assert incomplete.read_disconnection() == ("", "login timeout")
    cluster.kill_nodes("replica-0", "replica-1")
    reject_code, reason = gateway.request_login(firm=0).read_disconnection()
    assert reject_code == "S" and "fewer than two replicas" in reason


@on_shared_memory
@pytest.mark.parametrize("order_count", [1, 1000])
def test_orders_are_not_held_beyond_the_order_timeout(cluster: Cluster, order_count: int) -> None:
    gateway = start_gateway(cluster, order_timeout=0.5)
    connection = gateway.log_in(firm=0)
    for node in ("replica-0", "replica-1"):
        cluster.nodes[node].pause()
    connection.send_orders(*make_orders(1, order_count))
    assert "order timeout" in connection.read_disconnection()[1]
    for node in ("replica-0", "replica-1"):
        cluster.nodes[node].resume()
    wait_until(lambda: "session_close" in list_entry_types(cluster), "the session closes")
    assert list_entry_types(cluster).count("order") <= 256


@on_shared_memory
def test_slow_reader_loses_nothing_and_delays_no_other_firm(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    order_count = 120_000  # More output than the sockets' buffers hold.
    slow = gateway.log_in(firm=0)
    slow.send_orders(*make_orders(1, order_count))
    wait_until(lambda: cluster.get_replica_status(0)["committed_index"] > order_count,
               "the slow reader's orders have committed")
    other = gateway.log_in(firm=1)
    other.send_orders(*make_orders(1, 1))
    assert get_token(other.read_messages(1)[0]) == 1
    tokens = [get_token(message) for message in slow.read_messages(order_count)]
    assert tokens == list(range(1, order_count + 1))


@on_shared_memory
def test_client_that_never_reads_is_disconnected(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, idle_timeout=4)
    connection = gateway.log_in(firm=0)
    is_stopping = threading.Event()

    def send_input() -> None:
        with suppress(ConnectionError):
            for first_token in range(1, 120_000, 1000):
                connection.send_orders(*make_orders(first_token, 1000))
            while not is_stopping.wait(0.1):
                connection.socket.sendall(format_packet(b"R"))

    threading.Thread(target=send_input, daemon=True).start()
    wait_until(lambda: "the client read nothing" in gateway.process.read_stderr(),
               "the gateway disconnects the client")
    is_stopping.set()


@on_shared_memory
def test_idle_connections_cannot_exclude_a_user(cluster: Cluster) -> None:
    gateway = start_gateway(cluster, max_connections=4)
    first = gateway.log_in(firm=0)
    idle_connections = [gateway.connect() for _ in range(50)]
    second = gateway.log_in(firm=1)
    for connection in idle_connections[:-2]:
        assert connection.read_disconnection() == ("", "the gateway has too many connections")
    for connection in (first, second):
        connection.send_orders(*make_orders(1, 1))
        assert get_token(connection.read_messages(1)[0]) == 1


def test_output_continues_while_two_engines_run(cluster: Cluster) -> None:
    cluster.start()
    engines = start_engines(cluster)
    connection = Gateway(cluster, "--login-timeout=600", "--idle-timeout=600").log_in(firm=0)
    engines[0].kill()
    connection.send_orders(*make_orders(1, 1))
    assert get_token(connection.read_messages(1)[0]) == 1
    engines[1].pause()
    connection.send_orders(*make_orders(2, 1))
    wait_until(lambda: list_entry_types(cluster).count("order") == 2, "the order commits")
    engines[1].resume()
    assert get_token(connection.read_messages(1)[0]) == 2


@on_shared_memory
def test_user_moves_to_a_second_gateway(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    first = gateway.log_in(firm=0)
    first.send_orders(*make_orders(1, 1))
    first.read_messages(1)
    standby = Gateway(cluster, "--login-timeout=600", "--idle-timeout=600")
    second = standby.connect(format_login(*gateway.get_credentials(firm=0), sequence=2))
    assert second.read_acceptance()[1] == 2
    assert "superseded" in first.read_disconnection()[1]
    second.send_orders(*make_orders(1, 2))
    # The new session has canceled order 1, and the engine drops its repetition.
    assert [(message[:1], get_token(message)) for message in second.read_messages(2)] == [
        (b"C", 1), (b"A", 2)]


@on_shared_memory
def test_power_loss_voids_no_message_of_a_durable_gateway(cluster: Cluster) -> None:
    disks = Disks(cluster)
    start_engines(cluster)
    options = ("--login-timeout=600", "--idle-timeout=600")
    durable = Gateway(cluster, *options, name="durable").log_in(firm=0)
    volatile = log_in(Gateway(cluster, "--no-durable", *options), add_user(cluster, "OTHER", 0))
    durable.send_orders(*make_orders(1, 1))
    delivered = durable.read_messages(1)
    disks.stall_syncs(*REPLICAS)
    durable.send_orders(*make_orders(2, 1))
    assert [get_token(message) for message in volatile.read_messages(2)] == [1, 2]
    assert "stalled" in durable.read_notice()
    cluster.kill_nodes("durable", "gateway")
    disks.cut_power_and_recover()
    assert list_entry_types(cluster).count("order") == len(delivered)


def test_administration_applies_without_a_restart(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    # Over the network, the shared links authenticate with the first firm's key.
    revoked, suspended, limited = (gateway.log_in(firm) for firm in range(3))
    cluster.read_output("revoke-firm", "--firm", 0)
    cluster.read_output("suspend-firm", "--firm", 1)
    cluster.read_output("set-rate-limit", "--firm", 2, "--rate", 200)
    cluster.read_output("add-firm")
    assert revoked.read_disconnection()[1] and "suspended" in suspended.read_disconnection()[1]
    assert gateway.request_login(firm=1).read_disconnection() == (
        "S", "an operator has suspended firm 1")
    for connection in (limited, gateway.log_in(FIRM_COUNT)):
        connection.send_orders(*make_orders(1, 500))
        assert get_token(connection.read_messages(500)[-1]) == 500


def test_login_of_a_new_firm_waits_for_lagging_engines(cluster: Cluster) -> None:
    cluster.start()
    first, second, _ = start_engines(cluster)
    gateway = Gateway(cluster, "--login-timeout=600", "--idle-timeout=600")
    gateway.log_in(firm=0).close()
    # The main thread applies the log, and another one answers readers.
    with freeze_thread(first, "matching_engine"), freeze_thread(second, "matching_engine"):
        cluster.read_output("add-firm")
        connection = gateway.request_login(FIRM_COUNT)
        time.sleep(1)
    assert connection.read_acceptance()[1] == 1


def test_repeated_logins_release_their_resources(cluster: Cluster) -> None:
    gateway = start_gateway(cluster)
    gateway.log_in(firm=0).close()
    descriptor_count = gateway.process.count_descriptors()
    for _ in range(30):
        gateway.log_in(firm=0).close()
    # A leak of one descriptor per login would exceed this. Links may still have been connecting.
    wait_until(lambda: gateway.process.count_descriptors() < descriptor_count + 20,
               "descriptors close")
    wait_until(lambda: list_entry_types(cluster) == ["session_open", "session_close"] * 31,
               "each session has closed before the next one opened")


def test_benchmark_gets_every_answer_through_two_gateways(cluster: Cluster) -> None:
    script = Path(__file__).parents[2] / "bench/interfaces/measure_gateways.py"
    output = subprocess.check_output(
        [sys.executable, script, "--bin-directory", cluster.bin_directory, "--transport",
         cluster.transport, "--gateways", "2", "--firms", "6", "--threads", "2", "--rate", "2000"],
        text=True, timeout=4 * TIMEOUT_SECONDS)
    gateway_count, offered_rate, answered_rate, *_ = map(int, output.splitlines()[1].split())
    assert (gateway_count, offered_rate) == (2, 2000) and answered_rate > 0
