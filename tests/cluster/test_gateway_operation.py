"""What an operator of a gateway uses: TLS, source addresses, user commands, status and metrics."""

import json
import os
import re
import socket
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import pytest

from harness.audit import assert_failure, read_entries
from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway import Connection, Gateway, format_login, format_packet
from harness.gateway_steps import (add_user, count_entries, create_gateway, enter_order, log_in,
                                   wait_for_delivery)
from harness.metrics import ALERTS_PATH, DEPLOY_DIRECTORY, run_checker
from harness.ouch import format_enter_order, get_token
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

LONG_TIMEOUTS = ("--login-timeout=600", "--idle-timeout=600", "--order-timeout=600")
WRONG_PASSWORD = ("A", "wrong user name or password")
DISCONNECTED = ("", "an operator has disconnected the user")


class CustomConnection(Connection):
    """Connects from `source`, and with `certificate` over TLS."""

    def __init__(self, port: int, data: bytes, source: str = "127.0.0.1",
                 certificate: Path | None = None,
                 tls_version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS, (source, 0))
        if certificate:
            context = ssl.create_default_context(cafile=certificate)
            context.maximum_version = tls_version
            context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
            self.socket = context.wrap_socket(self.socket, server_hostname="gateway.test",
                                              suppress_ragged_eofs=False)
        self._input = self.socket.makefile("rb")
        self.socket.sendall(data)


def create_certificate(path: Path) -> Path:
    """The file has the key and the certificate."""
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                    "ec_paramgen_curve:P-256", "-nodes", "-days", "30", "-subj", "/CN=gateway.test",
                    "-addext", "subjectAltName=DNS:gateway.test", "-keyout", path, "-out", path],
                   check=True, capture_output=True)
    return path


def start_exchange(cluster: Cluster, *arguments: object) -> Gateway:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    start_engines(cluster)
    return Gateway(cluster, *LONG_TIMEOUTS, *arguments)


def list_users(cluster: Cluster) -> list[tuple[Any, ...]]:
    users = map(json.loads, cluster.read_output("list-gateway-users").splitlines())
    return [(user["name"], user["firm"], user["session"], user["allow"]) for user in users]


def test_tls_carries_orders_output_and_the_cause(cluster: Cluster, tmp_path: Path) -> None:
    path = create_certificate(tmp_path / "gateway.pem")
    gateway = start_exchange(cluster, "--tls-certificate", path, "--tls-key", path)
    # The output exceeds the socket's buffers and the gateway's window.
    order_count = 20_000
    for firm, version in enumerate((ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3)):
        request = add_user(cluster, f"U{firm}", firm)
        connection = CustomConnection(gateway.port, request, certificate=path, tls_version=version)
        connection.read_acceptance()
        connection.send_orders(*map(format_enter_order, range(order_count)))
        assert list(map(get_token, connection.read_messages(order_count))) == [*range(order_count)]
        connection.socket.sendall(format_packet(b"O"))
        assert connection.read_disconnection() == ("", "logged out")
    rejected = CustomConnection(gateway.port, format_login("U0", ""), certificate=path)
    assert rejected.read_disconnection() == WRONG_PASSWORD
    assert gateway.connect(request).read_disconnection() == ("", "")
    assert count_entries(cluster, "session_open") == 2


def test_tls_logout_behind_a_backlog_drops_no_order(cluster: Cluster, tmp_path: Path) -> None:
    path = create_certificate(tmp_path / "gateway.pem")
    gateway = start_exchange(cluster, "--tls-certificate", path, "--tls-key", path)
    request = add_user(cluster, "ALICE", 0)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 20)
    connection = CustomConnection(gateway.port, request, certificate=path)
    connection.read_acceptance()
    # The Logout Request stays in the gateway's socket, still encrypted.
    connection.socket.sendall(format_packet(b"U", b"?" * 30) * 4000 + format_packet(b"O"))
    wait_for_delivery(connection)
    later = CustomConnection(gateway.port, request, certificate=path)
    cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 0)
    later.read_acceptance()
    assert connection.read_disconnection() == ("", "logged out")
    wait_until(lambda: count_entries(cluster, "session_close"), "the first session closes")
    assert count_entries(cluster, "order") == 4000


def test_new_certificate_needs_no_restart(cluster: Cluster, tmp_path: Path) -> None:
    first, second = (create_certificate(tmp_path / name) for name in ("first.pem", "second.pem"))
    path = tmp_path / "gateway.pem"
    os.link(first, path)
    gateway = start_exchange(cluster, "--tls-certificate", path, "--tls-key", path)
    assert_failure(cluster.run_command("gateway", "--port", 0, "--tls-certificate", first,
                                       "--tls-key", second), 2, "is not the unencrypted PEM key")
    assert_failure(cluster.run_command("gateway", "--tls-key", first), 2, "require each other")
    path.unlink()
    wait_until(lambda: "keeping the previous" in gateway.process.read_stderr(), "the read fails")
    earlier = CustomConnection(gateway.port, add_user(cluster, "ALICE", 0), certificate=first)
    earlier.read_acceptance()
    os.link(second, path)
    wait_until(lambda: gateway.process.read_stderr().count("using the TLS") == 2, "it is read")
    CustomConnection(gateway.port, add_user(cluster, "BOB", 1),
                     certificate=second).read_acceptance()
    enter_order(earlier, 1)


def test_user_logs_in_only_from_its_networks(cluster: Cluster) -> None:
    gateway = start_exchange(cluster)

    def list_allowed_hosts(request: bytes) -> list[int]:
        packets = {host: CustomConnection(gateway.port, request, f"127.0.0.{host}").read_packet()
                   for host in (1, 3, 4, 7, 8)}
        assert {packet for packet in packets.values() if packet and packet[0] != b"A"} <= {
            (b"+", WRONG_PASSWORD[1].encode())}
        return [host for host, packet in packets.items() if packet and packet[0] == b"A"]

    request = add_user(cluster, "ALICE", 0, "--allow", "127.0.0.4/30,::1,127.0.0.1")
    assert list_allowed_hosts(request) == [1, 4, 7]
    wait_until(lambda: "its password from 127.0.0.8" in gateway.process.read_stderr(),
               "the gateway logs the address")
    # A new password keeps the networks, and new networks keep the password.
    request = add_user(cluster, "ALICE", 0)
    assert list_allowed_hosts(request) == [1, 4, 7]
    assert cluster.read_output("gateway-user", "ALICE", "--allow", "127.0.0.8") == ""
    assert list_allowed_hosts(request) == [8]
    cluster.read_output("gateway-user", "ALICE", "--allow", "any")
    assert list_allowed_hosts(request) == [1, 3, 4, 7, 8]
    assert [entry.get("user_allow") for entry in read_entries(cluster, "--quorum")
            if "user" in entry] == ["127.0.0.4/30,::1,127.0.0.1", None, "127.0.0.8", "any"]
    assert_failure(cluster.run_command("gateway-user", "BOB", "--allow", "any"), 2, "no user BOB")


def test_disconnection_ends_only_the_earlier_logins_of_its_user(cluster: Cluster) -> None:
    first, second = start_exchange(cluster), create_gateway(cluster, "second")
    alice_request, bob_request = add_user(cluster, "ALICE", 0), add_user(cluster, "BOB", 1)
    alice, bob = log_in(first, alice_request), log_in(second, bob_request)
    carol = log_in(first, add_user(cluster, "CAROL", 2))
    enter_order(alice, 1)
    cluster.read_output("gateway-user", "ALICE", "--disconnect")
    later = log_in(second, alice_request)
    assert [message[:1] for message in later.read_messages(2)] == [b"A", b"C"]
    cluster.read_output("gateway-user", "BOB", "--remove", "--disconnect")
    # The second gateway has now handled both disconnections.
    assert bob.read_disconnection() == DISCONNECTED
    assert second.connect(bob_request).read_disconnection() == WRONG_PASSWORD
    enter_order(later, 2)
    cluster.read_output("gateway-user", "ALICE", "--disconnect")
    assert later.read_disconnection() == DISCONNECTED
    enter_order(carol, 1)
    assert_failure(cluster.run_command("gateway-user", "DAVE", "--disconnect"), 2, "no user DAVE")


@pytest.mark.parametrize("options", [("--disconnect",), ("--remove",)])
def test_removed_user_can_be_disconnected(cluster: Cluster, options: tuple[str, ...]) -> None:
    connection = log_in(start_exchange(cluster), add_user(cluster, "ALICE", 0))
    cluster.read_output("gateway-user", "ALICE", "--remove")
    assert connection.read_disconnection() == DISCONNECTED
    cluster.read_output("gateway-user", "ALICE", *options)
    assert_failure(cluster.run_command("gateway-user", "BOB", *options), 2, "no user BOB")


def test_table_of_users_is_imported_once_and_listed(cluster: Cluster, tmp_path: Path) -> None:
    gateway = start_exchange(cluster)
    assert list_users(cluster) == []
    add_user(cluster, "GONE", 0)
    cluster.read_output("gateway-user", "GONE", "--remove")
    path = tmp_path / "users.csv"
    text = '\ufefffirm,name,allow,session\r\n0,bob,"10.0.0.0/8,127.0.0.1",\r\n\r\n1, ALICE ,,3\r\n'
    path.write_bytes(text.encode())
    passwords = dict(line.split(",") for line in
                     cluster.read_output("import-gateway-users", path).splitlines())
    expected_users = [("ALICE", 1, 3, "any"), ("BOB", 0, 6, "10.0.0.0/8,127.0.0.1")]
    assert list_users(cluster) == expected_users
    assert cluster.read_output("import-gateway-users", path) == ""
    for name in ("ALICE", "BOB"):
        log_in(gateway, format_login(name, passwords[name]))

    for lines, error in (
            ("name,password", "line 1: expected a header"),
            ("NEW,2,,\nnew,3,,", "line 3: user NEW is listed twice"),
            ("NEW,2,,\nALICE,2,,", "line 3: the log has user ALICE with firm 1"),
            ("NEW,2,,\nBOB,0,,any", "line 3: the log has user BOB"),
            ("NEW,2,5,\nNEW2,2,5,", "line 3: session 5 of firm 2 belongs to user NEW"),
            ("NEW,99,,", "unknown firm 99"), ("NEW,-1,,", "firm is '-1'"),
            ("NEW,2", "there are 2 fields"), ("NEW,2,,10.0.0.1/8", "has host bits")):
        path.write_text(lines if "header" in error else "name,firm,session,allow\n" + lines)
        result = cluster.run_command("import-gateway-users", path)
        assert_failure(result, 2, error)
        assert result.stdout == ""
    assert list_users(cluster) == expected_users


def test_status_has_a_row_until_a_gateway_shuts_down(cluster: Cluster) -> None:
    def wait_for_rows(*rows: tuple[str, str, int, int]) -> None:
        wait_until(lambda: [
            (row["name"], row["state"], row["user_count"], row["order_count"])
            for row in cluster.get_status()["gateways"]] == list(rows), f"the rows are {rows}")

    gateway = start_exchange(cluster, "--name", "east")
    Gateway(cluster, "--name", "west", name="west")
    connection = gateway.log_in(firm=0)
    for token in range(3):
        enter_order(connection, token)
    wait_for_rows(("east", "running", 1, 3), ("west", "running", 0, 0))
    wait_until(lambda: re.search(r"^east +running +1 +3 +3$", cluster.read_output("status"),
                                 re.MULTILINE), "the table has the row")
    cluster.kill_nodes("west")
    wait_for_rows(("east", "running", 1, 3), ("west", "unreachable", 0, 0))
    cluster.stop_nodes("gateway")
    wait_for_rows(("west", "unreachable", 0, 0))


def test_metrics_count_per_firm_and_cover_the_alerts_and_the_dashboard(cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    path = create_certificate(tmp_path / "gateway.pem")
    gateway = start_exchange(cluster, "--metrics", "127.0.0.1:0", "--tls-certificate", path,
                             "--tls-key", path)
    wait_until(lambda: "metrics at" in gateway.process.read_stderr(), "the gateway logs its URL")
    [url] = re.findall(r"metrics at (\S+)", gateway.process.read_stderr())

    def scrape_gateway() -> str:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return str(response.read().decode())

    def wait_for_samples(*samples: str) -> None:
        wait_until(lambda: {f"slotlog_gateway_{sample}" for sample in samples}
                   <= set(scrape_gateway().splitlines()), f"the metrics have {samples}")

    first, second, rejected = (
        CustomConnection(gateway.port, request, certificate=path) for request in (
            add_user(cluster, "ALICE", 1), add_user(cluster, "BOB", 2), format_login("EVE", "")))
    assert rejected.read_disconnection() == WRONG_PASSWORD
    for connection in (first, second):
        connection.read_acceptance()
        enter_order(connection, 1)
    wait_for_samples("answer_latency_seconds_count 2")
    enter_order(first, 2)
    second.socket.sendall(format_packet(b"O"))
    wait_for_samples(
        'orders_total{firm="1"} 2', 'messages_total{firm="1"} 2', 'orders_total{firm="2"} 1',
        'users{firm="1"} 1', 'users{firm="2"} 0', 'logins_total{firm="2"} 1', "connections 1",
        'rejections_total{cause="not_authorized"} 1', 'disconnections_total{cause="logout"} 1',
        "cluster_reachable 1", "output_stalled 0")
    text = scrape_gateway()
    assert run_checker("promtool", "check", "metrics", stdin=text) == ""
    dashboard = (DEPLOY_DIRECTORY / "grafana" / "gateway.json").read_text()
    names = set(re.findall(r"slotlog_gateway_\w+", ALERTS_PATH.read_text() + dashboard))
    assert names <= set(re.findall(r"\w+", text))
    rules = [{"record": "panel", "expr": target["expr"].replace("$__rate_interval", "1m")}
             for panel in json.loads(dashboard)["panels"] for target in panel["targets"]]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "g", "rules": rules}]}))
    run_checker("promtool", "check", "rules", "--lint=none", tmp_path / "rules.yml")
    cluster.kill_nodes("replica-0", "replica-1")
    wait_for_samples("cluster_reachable 0")


def test_each_group_serves_its_firms(cluster: Cluster) -> None:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    engines = start_engines(cluster)
    gateway = Gateway(cluster, *LONG_TIMEOUTS, worker_count=13)
    threads = Path(f"/proc/{gateway.process.pid}/task")
    connections = [gateway.log_in(firm) for firm in range(6)]
    names = [path.read_text().strip() for path in threads.glob("*/comm")]
    assert [names.count(name) for name in ("worker", "orders", "output")] == [13, 4, 4]
    for token, connection in enumerate(connections):
        enter_order(connection, token)
    later = gateway.log_in(firm=4, sequence=2)
    assert connections.pop(4).read_disconnection() == ("", "replaced by a new login")
    assert [(message[:1], get_token(message)) for message in later.read_messages(1)] == [(b"C", 4)]
    for engine in engines[1:]:
        engine.kill()
    wait_until(lambda: [row["state"] for row in cluster.get_status()["gateways"]]
               == ["output_stalled"], "the status shows the stall")
    cluster.stop_nodes("gateway")
    for connection in (*connections, later):
        assert connection.read_disconnection() == ("", "the gateway is shutting down")


def test_bundle_has_the_keys_of_the_gateways_firms(cluster: Cluster) -> None:
    arguments = ("init", "--firms", 5, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3",
                 "--colocate-memnodes", "--gateway-firms")
    for ranges in ("5", "3-1", "1-", "x"):
        assert_failure(cluster.run_command(*arguments, ranges), 2, "expected a firm from 0 to 4")
    cluster.read_output(*arguments, "0,2-3")
    assert {path.stem for path in cluster.directory.glob("bundles/gateway-0/keys/*")} == {
        "gateway-0", "firm-0", "firm-2", "firm-3"}
