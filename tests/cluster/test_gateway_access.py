"""Gateway users that read one session number's output, a drop copy or a public stream."""

import json
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway import Connection, Gateway, format_login
from harness.ouch import format_enter_order, get_token
from harness.waiting import wait_until
from test_market_data import Consumer, create_key_directory, start_publisher

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def gateway(cluster: Cluster) -> Gateway:
    cluster.start()
    start_engines(cluster)
    cluster.wait_until_healthy()
    return Gateway(cluster)


def add_user(cluster: Cluster, name: str, *arguments: object) -> tuple[str, str]:
    return name, cluster.read_output("gateway-user", name, *arguments).strip()


def log_in(gateway: Gateway, user: tuple[str, str], sequence: int = 1,
           session: str = "") -> Connection:
    connection = gateway.connect(format_login(*user, sequence, session))
    assert connection.read_acceptance()[1] == sequence
    return connection


def read_tokens(connection: Connection, message_count: int) -> list[int]:
    return list(map(get_token, connection.read_messages(message_count)))


def test_users_read_their_own_session_and_a_drop_copy_reads_all(cluster: Cluster, gateway: Gateway,
                                                                tmp_path: Path) -> None:
    users = [add_user(cluster, name, "--firm", 1, "--access", "session") for name in ("ONE", "TWO")]
    add_user(cluster, "RISK", "--firm", 1, "--access", "drop-copy")
    risk = add_user(cluster, "RISK", "--firm", 1)
    connections = [log_in(gateway, user) for user in users]
    for token in range(4):
        connections[token % 2].send_orders(format_enter_order(token))
        assert read_tokens(connections[token % 2], 1) == [token]
    assert [(user["access"], user["session"]) for user in map(
        json.loads, cluster.read_output("list-gateway-users").splitlines())] == [
            ("session", 7), ("drop-copy", None), ("session", 6)]

    directory = create_key_directory(cluster, tmp_path / "drop-copy", "gateway-0", "subscriber-0")
    for server in (gateway, Gateway(cluster, name="drop-copy", directory=directory)):
        connection = log_in(server, risk)
        assert read_tokens(connection, 4) == [0, 1, 2, 3]
        connection.send_orders(format_enter_order(9))
        assert "cannot send orders" in connection.read_disconnection()[1]
    assert [entry["type"] for entry in cluster.read_log(0) if entry["firm"] == 1] == [
        *["session_open"] * 2, *["order"] * 4]
    assert read_tokens(log_in(gateway, users[1], 2), 1) == [3]


def test_a_reader_reads_a_firms_output_only_while_a_drop_copy_user_names_it(
        cluster: Cluster, gateway: Gateway, tmp_path: Path) -> None:
    cluster.read_output("add-reader")
    for arguments, text in ((["--reader", "0"], "requires --access drop-copy"),
                            (["--reader", "2", "--access", "drop-copy"], "has no reader-2")):
        result = cluster.run_command("gateway-user", "RISK", "--firm", 1, *arguments)
        assert result.returncode == 2 and text in result.stderr
    add_user(cluster, "RISK", "--firm", 1, "--access", "drop-copy", "--reader", 0)
    risk = add_user(cluster, "RISK", "--firm", 1)
    assert '"drop-copy:reader-0"' in cluster.read_output("list-gateway-users")
    directory = create_key_directory(cluster, tmp_path / "drop-copy", "gateway-0", "reader-0")
    connection = log_in(Gateway(cluster, name="drop-copy", directory=directory), risk)
    trader = gateway.log_in(1)
    trader.send_orders(format_enter_order(1))
    assert read_tokens(connection, 1) == [1]

    for firm, reader in ((0, 0), (1, 1)):
        result = cluster.run_command("tail", "--output", "--firm", firm, "--reader", reader)
        assert (result.returncode, result.stdout) == (1, "") and "drop-copy user" in result.stderr
    follower = cluster.start_command("tail", "--output", "--firm", 1, "--reader", 0, "--follow")
    wait_until(follower.read_stdout, "the reader has the first message")
    cluster.read_output("gateway-user", "RISK", "--remove")
    trader.send_orders(format_enter_order(2))
    assert follower.wait_for_exit() == 1
    assert len(follower.read_stdout().splitlines()) == 1


def test_login_to_an_unknown_stream_is_rejected_with_the_cause(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    cluster.wait_until_healthy()
    user = add_user(cluster, "FEED", "--stream", "unknown")
    gateway = Gateway(cluster, "--login-timeout", 1)

    def is_rejected_with_cause() -> bool:
        code, cause = gateway.connect(format_login(*user)).read_disconnection()
        return code == "S" and "two engines have no stream unknown" in cause

    # On a stalling host, a login can time out before the engines answer.
    wait_until(lambda: all(is_rejected_with_cause() for _ in range(3)),
               "three consecutive rejections name the unknown stream")


def test_a_late_joiner_replays_a_stream_with_the_publishers_sequences(cluster: Cluster,
                                                                      gateway: Gateway) -> None:
    user = add_user(cluster, "FEED", "--stream", "itch")
    cluster.read_output("close-day")
    cluster.read_output("resume")
    trader = gateway.log_in(0)
    trader.send_orders(*map(format_enter_order, range(3)))
    trader.read_messages(3)
    consumer = Consumer()
    _, port = start_publisher(cluster, "itch", "--to", f"127.0.0.1:{consumer.port}")
    while (heartbeat := consumer.receive_packet()).message_count or heartbeat.sequence < 9:
        pass
    messages = Consumer().request_messages(port, heartbeat.session, heartbeat.sequence)
    connection = log_in(gateway, user, 4, heartbeat.session.decode())
    assert connection.read_messages(5) == messages[3:]
    cluster.read_output("close-day")
    assert b"".join(message[:1] for message in connection.read_to_end_of_session()) == b"DDDSSS"

    connection = log_in(gateway, user)
    cluster.read_output("gateway-user", "FEED", "--disconnect")
    assert "operator" in connection.read_disconnection()[1]
    for arguments in (["--firm", "0"], ["--stream", "a b"], ["--access", "session"],
                      ["--firm", "0", "--access", "drop-copy", "--session", "1"]):
        assert cluster.run_command("gateway-user", "FEED", *arguments).returncode == 2
