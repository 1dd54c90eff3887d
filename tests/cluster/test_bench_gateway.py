"""`slotlog bench --interface gateway`, and its generator against a faulty gateway."""

import json
import socket
import struct
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.waiting import TIMEOUT_SECONDS

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])


def test_every_order_is_answered(cluster: Cluster, transport: str, tmp_path: Path,
                                 monkeypatch: pytest.MonkeyPatch) -> None:
    trace = tmp_path / "trace.csv"
    trace.write_text("offset_ns,firm_id,payload_size\n" + "".join(
        f"{row * 10**5},{row % 10 * 2},{1 + row * 37 % 4096}\n" for row in range(1000)))
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    bench = cluster.start_process("bench", [
        cluster.program, "bench", "--interface", "gateway", "--trace", trace, "--transport",
        transport, "--threads", 2, "--timeout", 60, "--json", "--gateway-option=--order-timeout=60",
        "--gateway-option=--login-timeout=60"])
    assert bench.wait_for_exit() == 0, bench.read_stderr()
    report = json.loads(bench.read_stdout())
    assert (report["verified"], report["answered"], report["answer_mismatch"]) == (True, 1000, "")
    assert [replica["verdict"] for replica in report["replicas"]] == ["verified"] * 3
    assert [window["committed"] for window in report["windows"]] == [100] * 10
    assert {firm["id"]: firm["committed"] for firm in report["firms"]} == dict.fromkeys(
        range(0, 20, 2), 100)
    stages = report["stages_us"]
    assert list(stages) == ["log", "engine", "socket", "answer"]
    assert all(0 < stage["max"] <= report["latency_us"]["max"] for stage in stages.values())
    assert report["read_lag_us"]["max"] > 0 and report["generator_lag_us"]["max"] > 0


@on_shared_memory
@pytest.mark.parametrize("arguments, error", [
    (["--interface", "gateway"], "only on a temporary cluster"),
    (["--interface", "gateway", "--until", "commit"], "excludes --until commit"),
    (["--interface", "gateway", "--client-per-firm"], "excludes --client-per-firm"),
    (["--gateway-option=--durable"], "requires --interface gateway")])
def test_conflicting_options_are_refused(cluster: Cluster, arguments: list[str],
                                         error: str) -> None:
    result = cluster.run_command("bench", *arguments)
    assert result.returncode == 2 and error in result.stderr


def format_packet(packet_type: bytes, payload: bytes) -> bytes:
    return struct.pack(">H", 1 + len(payload)) + packet_type + payload


@on_shared_memory
@pytest.mark.parametrize("fault, error", [
    ("alter", "message 1 of firm 0 is not the echo"),
    ("repeat", "message 2 of firm 0 is not the echo"),
    ("close", "the gateway closed the connection: its cause")])
def test_generator_fails_at_a_wrong_answer(cluster: Cluster, tmp_path: Path, fault: str,
                                           error: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_SECONDS)
        (tmp_path / "users").write_text(f"127.0.0.1 {server.getsockname()[1]} USER PASSWORD\n")
        generator = cluster.start_process("generator", [
            cluster.bin_directory / "gateway_benchmark", tmp_path / "users", "--rate", 100,
            "--size", 64])
        connection, _ = server.accept()
    with connection, connection.makefile("rb") as stream:
        assert stream.read(49)[2:7] == b"LUSER"
        connection.sendall(format_packet(b"A", b" " * 29 + b"1"))
        while (header := stream.read(3))[2:] == b"R":
            pass
        assert header == format_packet(b"U", bytes(64))[:3]
        order = stream.read(64)
        connection.sendall({"alter": format_packet(b"S", order[:-1] + bytes([order[-1] ^ 1])),
                            "repeat": format_packet(b"S", order) * 2,
                            "close": format_packet(b"+", b"its cause")}[fault])
        if fault == "close":
            connection.shutdown(socket.SHUT_WR)
        assert generator.wait_for_exit() == 1 and error in generator.read_stderr()
