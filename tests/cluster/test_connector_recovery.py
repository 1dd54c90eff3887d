"""The gateway, the publisher and the readers with changed keys, files and networks."""

import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

from harness.administration import copy_credentials
from harness.audit import assert_failure
from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway import Gateway, format_login
from harness.gateway_steps import log_in
from harness.network import Network
from harness.python_package import load_package, poll_until
from harness.waiting import TIMEOUT_SECONDS, wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])
on_network = pytest.mark.parametrize("transport", ["network"])


def start_exchange(cluster: Cluster, **settings: object) -> None:
    cluster.start(**settings)
    start_engines(cluster)


def add_stream_user(cluster: Cluster) -> bytes:
    return format_login("FEED", cluster.read_output("gateway-user", "FEED", "--stream",
                                                    "itch").strip())


def create_certificate(day_count: int) -> bytes:
    """Returns a key and its certificate, which has expired if `day_count` is negative."""
    def run_openssl(*arguments: object, stdin: bytes = b"") -> bytes:
        return subprocess.run(["openssl", *map(str, arguments)], input=stdin, check=True,
                              capture_output=True).stdout

    key = run_openssl("genpkey", "-algorithm", "ed25519")
    return key + run_openssl("x509", "-new", "-subj", "/CN=gateway.test", "-key", "/dev/stdin",
                             "-days", day_count, stdin=key)


def wait_for_message(gateway: Gateway, text: str, count: int = 1) -> None:
    wait_until(lambda: gateway.process.read_stderr().count(text) == count, f"it logs '{text}'")


@on_shared_memory
def test_gateway_retries_a_certificate_and_keeps_a_valid_one(cluster: Cluster,
                                                             tmp_path: Path) -> None:
    def replace_file(contents: bytes, write_time: int) -> None:
        (tmp_path / "new").write_bytes(contents)
        os.utime(tmp_path / "new", (write_time, write_time))
        (tmp_path / "new").replace(path)

    path = tmp_path / "gateway.pem"
    replace_file(create_certificate(30), 1)
    cluster.start()
    gateway = Gateway(cluster, "--tls-certificate", path, "--tls-key", path)
    expired_certificate = create_certificate(-1).partition(b"END PRIVATE KEY-----\n")[2]
    replace_file(create_certificate(30) + expired_certificate, 2)
    wait_for_message(gateway, "keeping the previous TLS certificate: the chain")
    # The time stays the same, as after a change of the file's owner.
    replace_file(create_certificate(30), 2)
    wait_for_message(gateway, "using the TLS certificate", 2)


@on_shared_memory
def test_stream_user_needs_only_the_rotated_key_files_and_counts_for_no_firm(
        cluster: Cluster) -> None:
    start_exchange(cluster)
    request = add_stream_user(cluster)
    directory = copy_credentials(cluster)
    gateway = Gateway(cluster, "--login-timeout=600", "--metrics=127.0.0.1:0", directory=directory)
    cluster.read_output("rotate-key", "gateway-0")
    for path in (cluster.directory / "keys").glob("gateway-0.key*"):
        (directory / "keys" / path.name).touch(0o600)
        (directory / "keys" / path.name).write_bytes(path.read_bytes())
    log_in(gateway, request)
    wait_for_message(gateway, "metrics at")
    [url] = re.findall(r"metrics at (\S+)", gateway.process.read_stderr())
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        assert set(re.findall(r'firm="(\w+)"', response.read().decode())) == {"none"}


@on_shared_memory
def test_tables_of_spreadsheets_are_imported(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    path = tmp_path / "users.csv"
    for text in ("name;firm;allow\r\nA;0;::1,127.0.0.1\r\n;;\r\n", "name\tfirm\nB\t0",
                 "Name,Firm,\rC,0,\r"):
        path.write_bytes(text.encode())
        cluster.read_output("import-gateway-users", path)
    for text, error in (("name,firm,desk", 'found "name,firm,desk"'),
                        ("name,firm,\nD,0,3", "line 2: the column of '3' has no name")):
        path.write_text(text)
        assert_failure(cluster.run_command("import-gateway-users", path), 2, error)
    assert [json.loads(line)["name"]
            for line in cluster.read_output("list-gateway-users").splitlines()] == ["A", "B", "C"]


@on_shared_memory
def test_answer_to_a_request_comes_from_the_requested_address(cluster: Cluster,
                                                              network: Network) -> None:
    start_exchange(cluster)
    cluster.read_output("halt")
    cluster.read_output("close-day")
    prefix = network.get_command_prefix(0)
    # A connected socket drops an answer from another address.
    consumer = cluster.start_process("consumer", [*prefix, "/usr/bin/python3", "-uc", f"""
import socket
feed, requests = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
feed.bind(("127.0.0.1", 16000))
print("bound")
requests.settimeout({TIMEOUT_SECONDS})
requests.connect(("127.0.0.2", 17000))
while (packet := feed.recv(2000))[18:20] in (bytes(2), b"\\xff\\xff"):
    pass
requests.send(packet[:20])
assert requests.recv(2000) == packet
"""])
    wait_until(consumer.read_stdout, "the consumer listens")
    publisher = cluster.start_process("publisher", [
        *prefix, cluster.program, "market-data", cluster.directory, "--stream", "itch", "--to",
        "127.0.0.1:16000", "--request-host", "0.0.0.0", "--request-port", 17000])
    wait_until(publisher.read_stdout, "the publisher is ready")
    cluster.read_output("close-day", "--day", 2)
    assert consumer.wait_for_exit(2 * TIMEOUT_SECONDS) == 0


@on_shared_memory
@pytest.mark.parametrize("destination", ["233.252.0.1:16000 --interface feed0",
                                         "[ff02::1234%feed0]:16000"], ids=["interface", "scope"])
def test_feed_resumes_on_an_interface_that_is_created_again(cluster: Cluster, network: Network,
                                                            destination: str) -> None:
    def run_ip(arguments: str) -> str:
        return subprocess.run([*prefix, "ip", *arguments.split()], check=True, text=True,
                              capture_output=True).stdout

    def create_interface() -> None:
        for arguments in ("link add feed0 type veth peer name feed1", "link set feed1 up",
                          "address add 192.0.2.1/24 dev feed0", "link set feed0 up",
                          "address add fe80::1/64 dev feed0 nodad"):
            run_ip(arguments)

    start_exchange(cluster)
    prefix = network.get_command_prefix(0)
    create_interface()
    publisher = cluster.start_process("publisher", [
        *prefix, cluster.program, "market-data", cluster.directory, "--stream", "itch", "--to",
        *destination.split(), "--heartbeat-interval", 0.01])
    wait_until(publisher.read_stdout, "the publisher is ready")
    run_ip("link delete feed0")
    wait_until(lambda: "cannot send" in publisher.read_stderr(), "the publisher reports the loss")
    create_interface()
    wait_until(lambda: json.loads(run_ip("-json -stats link show feed0"))[0]["stats64"]["tx"][
        "packets"] > 100, "the interface carries heartbeats")


@on_shared_memory
def test_former_key_of_a_reader_is_not_the_default(cluster: Cluster, tmp_path: Path) -> None:
    start_exchange(cluster)
    public_key = cluster.run_command("generate-key", directory=tmp_path / "new.key").stdout.strip()
    cluster.read_output("rotate-key", "reader-0", "--public-key", public_key)
    cluster.read_output("tail", "--stream", "itch", "--timeout", TIMEOUT_SECONDS)


@on_shared_memory
def test_subscribers_key_reads_over_4096_streams(cluster: Cluster,
                                                 monkeypatch: pytest.MonkeyPatch) -> None:
    start_exchange(cluster)
    deadline = time.monotonic() + 2 * TIMEOUT_SECONDS
    with load_package(cluster, monkeypatch).OutputReader(cluster.directory) as reader:
        for stream in [reader.open_stream(0, key_name="subscriber-0") for _ in range(4100)]:
            while (status := reader.get_stream_state(stream).status.name) == "OPENING":
                assert time.monotonic() < deadline
                reader.wait(0.05)
            assert status == "OPEN"


@on_network
def test_output_reader_follows_the_transport_settings_of_its_host(cluster: Cluster) -> None:
    start_exchange(cluster)
    directory = copy_credentials(cluster)
    (directory / "run").unlink()
    text = (directory / "cluster.toml").read_text()
    for key, value in (("subscriber_transport", "shm"), ("network_path", "tcp")):
        text, count = re.subn(f"^{key} = .*", f'{key} = "{value}"', text, flags=re.M)
        assert count == 1
    (directory / "cluster.toml").write_text(text)
    tail = cluster.start_command("tail", "--stream", "itch", "--follow", directory=directory)
    cluster.read_output("halt")
    cluster.read_output("close-day")
    wait_until(tail.read_stdout, "tail has read the engines")
    assert not list_udp_sockets(tail.pid)
    # Its query for added partitions also needs two replicas.
    result = cluster.run_command("tail", "--stream", "itch", directory=directory)
    assert result.returncode == 0 and "unix:" not in result.stderr


def list_udp_sockets(pid: int) -> set[str]:
    inodes = {f"socket:[{line.split()[9]}]"
              for line in Path("/proc/net/udp").read_text().splitlines()[1:]}
    return inodes & {os.path.realpath(path).rpartition("/")[2]
                     for path in Path(f"/proc/{pid}/fd").iterdir()}


@on_shared_memory
def test_refused_link_is_explained_beside_a_working_one(cluster: Cluster,
                                                        monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start(lane_count=1, firm_link_memory_bytes=4 << 20)
    with load_package(cluster, monkeypatch).Client(cluster.directory) as client:
        first = client.open_session(0)
        poll_until(client, lambda: client.get_session_state(first).status.name == "OPEN")
        second = client.open_session(1)
        poll_until(client, lambda: "firm_link_memory_bytes" in client.explain_refusal(second))
