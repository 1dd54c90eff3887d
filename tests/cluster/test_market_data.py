"""Public streams, `tail --output`, and the MoldUDP64 publisher."""

import json
import os
import re
import shutil
import socket
import struct
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import pytest

from harness.cluster import REPLICA_IDS, REPLICAS, Cluster
from harness.disks import Disks
from harness.engines import start_engine
from harness.exchange import Exchange, read_driver_results
from harness.network import CLIENT_HOST, Network, get_address
from harness.ouch import format_enter_order
from harness.process import Process
from harness.waiting import TIMEOUT_SECONDS, wait_until

HEADER = struct.Struct(">10sQH")
END_OF_SESSION = 0xFFFF

pytestmark = pytest.mark.parametrize("transport", ["shm"])


class Packet(NamedTuple):
    session: bytes
    sequence: int
    message_count: int
    messages: list[bytes]


class Consumer:
    """One UDP socket on loopback."""

    def __init__(self) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.socket.settimeout(TIMEOUT_SECONDS)
        self.port: int = self.socket.getsockname()[1]

    def receive_packet(self) -> Packet:
        data = self.socket.recv(65536)
        assert len(data) <= 1452
        messages, offset = [], HEADER.size
        while offset < len(data):
            end = offset + 2 + int.from_bytes(data[offset:offset + 2], "big")
            messages.append(data[offset + 2:end])
            offset = end
        session, sequence, count = HEADER.unpack_from(data)
        assert len(messages) == count % END_OF_SESSION
        return Packet(session, sequence, count, messages)

    def request_messages(self, port: int, session: bytes, end_sequence: int) -> list[bytes]:
        messages: list[bytes] = []
        while len(messages) + 1 < end_sequence:
            self.socket.sendto(HEADER.pack(session, len(messages) + 1, 1000), ("127.0.0.1", port))
            packet = self.receive_packet()
            assert (packet.session, packet.sequence) == (session, len(messages) + 1)
            messages += packet.messages
        return messages


def start_publisher(cluster: Cluster, stream: str, *arguments: object,
                    prefix: Sequence[str] = (),
                    directory: Path | None = None) -> tuple[Process, int]:
    """Also returns the request port."""
    publisher = cluster.start_process("publisher", [
        *prefix, cluster.bin_directory / "slotlog", "market-data", directory or cluster.directory,
        "--stream", stream, *([] if "--request-port" in arguments else ["--request-port", 0]),
        *arguments])
    pattern = re.compile(r"serving requests on \S+:(\d+)\n")
    # Another thread writes stderr, so that line can follow `ready`.
    wait_until(lambda: (publisher.read_stdout() == "ready\n"
                        and pattern.search(publisher.read_stderr())) or not publisher.is_running(),
               "the publisher is ready")
    match = pattern.search(publisher.read_stderr())
    assert match and publisher.is_running(), publisher.read_stderr()
    return publisher, int(match[1])


def read_messages(cluster: Cluster, *arguments: object) -> list[dict[str, Any]]:
    return [json.loads(line)
            for line in cluster.read_output("tail", "--json", *arguments).splitlines()]


def get_payloads(messages: list[dict[str, Any]]) -> list[bytes]:
    return [bytes.fromhex(message["payload_hex"]) for message in messages]


def create_key_directory(cluster: Cluster, directory: Path, *key_names: str) -> Path:
    """Creates the directory of a host that has cluster.toml and only these keys."""
    (directory / "keys").mkdir(parents=True)
    (directory / "run").symlink_to(cluster.directory / "run")
    for name in ("cluster.toml", *(f"keys/{key_name}.key" for key_name in key_names)):
        shutil.copy(cluster.directory / name, directory / name)
    return directory


@pytest.fixture
def exchange(cluster: Cluster) -> Exchange:
    cluster.start()
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    return exchange


def run_trading(exchange: Exchange) -> dict[str, Any]:
    """Returns the engines' report."""
    read_driver_results(exchange.start_driver("--firms", 2, "--rate", 400, "--duration", 0.5))
    return exchange.wait_for_equal_states(*REPLICA_IDS)


def test_tail_reads_a_stream_and_output_with_only_a_subscribers_key(exchange: Exchange,
                                                                    tmp_path: Path) -> None:
    cluster = exchange.cluster
    report = run_trading(exchange)
    shutil.move(cluster.directory / "keys" / "firm-0.key", tmp_path)
    feed = read_messages(cluster, "--stream", "itch")
    assert [message["sequence"] for message in feed] == list(range(1, len(feed) + 1))
    executions = [payload for payload in get_payloads(feed) if payload[:1] == b"E"]
    assert len(executions) == report["fills"] > 0
    assert sum(int.from_bytes(payload[19:23], "big")
               for payload in executions) == report["filled_shares"]
    assert read_messages(cluster, "--stream", "itch", "--from", 7) == feed[6:]

    output = read_messages(cluster, "--output", "--firm", 0)
    assert output and output == read_messages(cluster, "--output", "--firm", 0, "--session", 0)
    assert read_messages(cluster, "--output", "--firm", 0, "--session", 1) == []
    cluster.read_output("snapshot")
    wait_until(lambda: exchange.read_report(0)["snapshot_index"] > 0, "engine 0 has the snapshot")
    assert get_payloads(read_messages(cluster, "--stream", "itch", "--archive",
                                      cluster.directory / "replica-0")) == get_payloads(feed)

    result = cluster.run_command("tail", "--stream", "unknown")
    assert result.returncode == 1 and "have no stream unknown" in result.stderr
    for arguments in (["--output"], ["--stream", "a b"], ["--stream", "itch", "--firm", "0"],
                      ["--session", "1", "--replica", "0"]):
        assert cluster.run_command("tail", *arguments).returncode == 2


def test_order_before_the_engines_first_start_has_session_output(cluster: Cluster) -> None:
    cluster.start()
    submitter = cluster.start_submitter(firm=1)
    submitter.send_payloads([format_enter_order(1)])
    submitter.wait_for_outcomes()
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    assert read_messages(cluster, "--output", "--firm", 1, "--session", 0) == read_messages(
        cluster, "--output", "--firm", 1)


def test_trimmed_output_is_read_and_published_from_its_oldest_message(
        cluster: Cluster) -> None:
    cluster.start()
    exchange = Exchange(cluster, "--snapshot-interval", 50, "--output-retention", 1)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    run_trading(exchange)
    for engine_id in REPLICA_IDS:  # A restart empties the cache of recent blocks.
        exchange.stop_engines(engine_id)
        exchange.start_engines(engine_id)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    feed = read_messages(cluster, "--stream", "itch")
    assert feed[0]["sequence"] > 1
    assert cluster.run_command("tail", "--stream", "itch", "--from", 1).returncode == 1
    consumer = Consumer()
    start_publisher(cluster, "itch", "--to", f"127.0.0.1:{consumer.port}")
    assert consumer.receive_packet().sequence == feed[-1]["sequence"] + 1


def test_two_publishers_agree_on_sessions_and_sequences(exchange: Exchange) -> None:
    cluster = exchange.cluster
    early, late, requester = Consumer(), Consumer(), Consumer()
    _, early_port = start_publisher(cluster, "itch", "--to", f"127.0.0.1:{early.port}")
    session, *rest = early.receive_packet()
    assert rest == [1, 0, []]
    run_trading(exchange)
    _, late_port = start_publisher(cluster, "itch", "--to", f"127.0.0.1:{late.port}")
    assert late.receive_packet().session == session
    cluster.read_output("close-day")
    exchange.wait_for_equal_states(*REPLICA_IDS)
    first_day = get_payloads(read_messages(cluster, "--stream", "itch"))
    while (packet := late.receive_packet()).message_count != END_OF_SESSION:
        assert packet.messages == first_day[packet.sequence - 1:][:packet.message_count]
    assert packet[:2] == (session, len(first_day) + 1)

    cluster.read_output("resume")
    run_trading(exchange)
    while (packet := late.receive_packet()).session == session or not packet.messages:
        pass
    second_day = get_payloads(read_messages(cluster, "--stream", "itch"))[len(first_day):]
    assert packet.sequence == 1 and packet.messages == second_day[:packet.message_count]
    for port in (early_port, late_port):
        # None of these gets an answer, which would precede the expected one.
        for request in (b"", HEADER.pack(session, 2, 1) + b"x", HEADER.pack(b"other", 2, 1),
                        HEADER.pack(session, len(first_day) + 1, 1), HEADER.pack(session, 0, 9)):
            requester.socket.sendto(request, ("127.0.0.1", port))
    assert requester.request_messages(late_port, session, len(first_day) + 1) == first_day


def test_a_readers_key_reads_only_public_streams(exchange: Exchange, tmp_path: Path) -> None:
    cluster = exchange.cluster
    assert json.loads(cluster.read_output("add-reader"))["reader"] == 1
    directory = create_key_directory(cluster, tmp_path / "publisher", "reader-1")
    run_trading(exchange)
    consumer = Consumer()
    publisher, port = start_publisher(cluster, "itch", "--to", f"127.0.0.1:{consumer.port}",
                                      directory=directory)
    heartbeat = consumer.receive_packet()
    assert Consumer().request_messages(port, heartbeat.session, heartbeat.sequence) == get_payloads(
        read_messages(cluster, "--stream", "itch"))
    result = cluster.run_command("tail", "--stream", "itch", directory=directory)
    assert result.stdout == cluster.read_output("tail", "--stream", "itch") != ""

    for arguments in (["--output", "--firm", "0"], ["--output", "--firm", "1", "--session", "0"]):
        result = cluster.run_command("tail", *arguments, "--reader", 1, directory=directory)
        assert (result.returncode, result.stdout) == (1, "") and "drop-copy user" in result.stderr
    result = cluster.run_command("tail", "--replica", 0, "--reader", 1, directory=directory)
    assert result.returncode == 2 and "cannot read the log" in result.stderr
    cluster.read_output("rotate-key", "reader-1")
    assert publisher.wait_for_exit() == 1
    assert read_messages(cluster, "--stream", "itch", "--reader", 1)


def test_default_publisher_uses_a_readers_key_and_serves_no_requests(exchange: Exchange) -> None:
    cluster, consumer = exchange.cluster, Consumer()
    publisher = cluster.start_command("market-data", "--stream", "itch",
                                      "--to", f"127.0.0.1:{consumer.port}")
    consumer.receive_packet()
    cluster.read_output("rotate-key", "reader-0")
    assert publisher.wait_for_exit() == 1
    assert "serving requests" not in publisher.read_stderr()


def test_default_publisher_waits_for_two_disks(cluster: Cluster) -> None:
    def receive_messages(consumer: Consumer) -> list[bytes]:
        while not (messages := consumer.receive_packet().messages):
            pass
        return messages

    disks = Disks(cluster)
    Exchange(cluster).start_engines(*REPLICA_IDS)
    durable, volatile = Consumer(), Consumer()
    publisher, _ = start_publisher(cluster, "itch", "--to", f"127.0.0.1:{durable.port}")
    start_publisher(cluster, "itch", "--to", f"127.0.0.1:{volatile.port}", "--no-durable")
    cluster.wait_until_healthy()
    disks.stall_syncs(*REPLICAS)
    submitter = cluster.start_submitter(0)
    submitter.send_payloads([format_enter_order(1)])
    submitter.wait_for_outcomes()
    first_message = receive_messages(volatile)[0]
    wait_until(lambda: "two disks have the log only through" in publisher.read_stderr(),
               "the publisher holds the messages back")
    disks.resume_syncs(*REPLICAS)
    assert receive_messages(durable)[0] == first_message


def test_trading_and_a_new_session_follow_accept_build(exchange: Exchange) -> None:
    cluster = exchange.cluster
    early, late = Consumer(), Consumer()
    run_trading(exchange)
    publisher, _ = start_publisher(cluster, "itch", "--to", f"127.0.0.1:{early.port}")
    build_hash = cluster.get_status()["engines"][0]["build_hash"]
    exchange.stop_engines(*REPLICA_IDS)
    cluster.read_output("accept-build", build_hash)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    assert publisher.wait_for_exit() == 1 and "accept-build" in publisher.read_stderr()
    run_trading(exchange)
    start_publisher(cluster, "itch", "--to", f"127.0.0.1:{late.port}")
    assert late.receive_packet().session != early.receive_packet().session


def test_bursts_and_single_messages_are_sent_once(cluster: Cluster) -> None:
    cluster.start()
    for engine_id in REPLICA_IDS:
        start_engine(cluster, engine_id, program="feed_engine")
    cluster.wait_until_healthy()
    consumer = Consumer()
    start_publisher(cluster, "feed", "--to", f"127.0.0.1:{consumer.port}")
    messages: dict[int, bytes] = {}
    # The sender thread sends the 7 packets of 255 messages. A round fits the consumer's socket.
    for message_counts in ([255], [1], [255, 1, 255, 2], [3]):
        end_count = len(messages) + sum(message_counts)
        orders = "".join(f"{count:02x}\n" for count in message_counts)
        result = cluster.run_command("submit", "--firm", 0, "--hex", "--timeout", 50, stdin=orders)
        assert result.returncode == 0, result
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(messages) < end_count:
            assert time.monotonic() < deadline, f"{len(messages)} of {end_count} messages arrived"
            packet = consumer.receive_packet()
            for sequence, message in enumerate(packet.messages, packet.sequence):
                assert sequence not in messages
                messages[sequence] = message
    stored_messages = get_payloads(read_messages(cluster, "--stream", "feed"))
    assert messages == dict(enumerate(stored_messages, 1))


def test_100_consumers_survive_loss_a_killed_publisher_and_a_lying_engine(
        cluster: Cluster, network: Network) -> None:
    cluster.start()
    for engine_id in REPLICA_IDS:
        start_engine(cluster, engine_id, *(["--lie"] if engine_id == 0 else []),
                     program="feed_engine")
    group = "233.252.0.1:16000"
    publishers = [start_publisher(cluster, "feed", "--to", group, "--interface", "eth0",
                                  "--request-port", 16001,
                                  prefix=network.get_command_prefix(host))[0] for host in (0, 1)]
    prefix = network.get_command_prefix(CLIENT_HOST)
    subprocess.run([*prefix, "ip", "route", "add", "224.0.0.0/4", "dev", "eth0"], check=True)
    network.drop_packets(CLIENT_HOST, "meta l4proto udp numgen random mod 100 == 0")
    consumers = cluster.start_process("consumers", [
        *prefix, cluster.bin_directory / "feed_consumers", cluster.directory, "--feed", group,
        "--server", f"{get_address(0)}:16001", "--server", f"{get_address(1)}:16001",
        "--consumers", 100, "--loss", 0.01, "--orders", 600, "--rate", 300,
        "--timeout", 2 * TIMEOUT_SECONDS])
    wait_until(lambda: "half" in consumers.read_stderr(), "half of the orders are submitted")
    publishers[0].kill()
    assert consumers.wait_for_exit(3 * TIMEOUT_SECONDS) == 0, consumers.read_stderr()
    results = json.loads(consumers.read_stdout())
    assert results["messages"] == 6000 and results["requests"] > 0


@pytest.mark.skipif(os.geteuid() != 0, reason="capturing packets needs root")
def test_wireshark_dissects_the_feed(exchange: Exchange, tmp_path: Path) -> None:
    cluster = exchange.cluster
    consumer = Consumer()
    capture_path = tmp_path / "feed.pcapng"
    capture = cluster.start_process("dumpcap", [
        "dumpcap", "-i", "lo", "-f", f"udp port {consumer.port}", "-w", capture_path])
    wait_until(lambda: "File: " in capture.read_stderr(), "the capture starts")

    def read_field(field: str) -> list[str]:
        output = subprocess.run(
            ["tshark", "-n", "-r", str(capture_path), "-d", f"udp.port=={consumer.port},moldudp64",
             "-T", "fields", "-e", field], capture_output=True, text=True).stdout
        return output.replace(",", " ").split()

    run_trading(exchange)
    start_publisher(cluster, "itch", "--to", f"127.0.0.1:{consumer.port}", "--from", 1)
    wait_until(lambda: "0" in read_field("moldudp64.count"), "a heartbeat is captured")
    cluster.read_output("close-day")
    wait_until(lambda: str(END_OF_SESSION) in read_field("moldudp64.count"),
               "End of Session is captured")
    capture.terminate()

    feed = read_messages(cluster, "--stream", "itch")
    assert read_field("_ws.malformed") == []
    # The dissector comments on End of Session as if it were a request. Nothing else is noted.
    assert len(read_field("_ws.expert.severity")) == read_field("moldudp64.count").count("65535")
    assert len(set(read_field("moldudp64.session"))) <= 2
    assert read_field("moldudp64.msgseq") == [str(message["sequence"]) for message in feed]
    assert read_field("moldudp64.msgdata") == [message["payload_hex"] for message in feed]


def test_publisher_of_a_market_refuses_overlapping_ports(cluster: Cluster) -> None:
    cluster.initialize("--partitions", 2)
    for arguments in (["--to", "127.0.0.1:10"], ["--request-port", "8"],
                      ["--to", "127.0.0.1:8", "--partition", "1"]):
        result = cluster.run_command("market-data", "--stream", "itch", "--to", "127.0.0.1:9",
                                     *arguments)
        assert result.returncode == 2 and "overlap" in result.stderr


def test_publisher_refuses_bad_options(exchange: Exchange) -> None:
    for arguments, status, text in (
            (["itch", "--to", "127.0.0.1:0"], 2, "a port above 0"),
            (["itch", "--to", "127.0.0.1:9", "--interface", "missing0"], 2, "no interface"),
            (["itch", "--to", "127.0.0.1:9", "--reader", "0", "--subscriber", "0"], 2, "excludes"),
            (["itch", "--to", "127.0.0.1:9", "--request-host", "::1"], 2, "--request-port"),
            (["a b", "--to", "127.0.0.1:9"], 2, "the stream name"),
            (["unknown", "--to", "127.0.0.1:9"], 1, "have no stream unknown")):
        result = exchange.cluster.run_command("market-data", "--stream", *arguments)
        assert result.returncode == status and text in result.stderr
