"""The engines' output in an extract."""

import json
import shutil
from pathlib import Path
from typing import Any

import pytest

from harness.audit import SMALL_SEGMENTS, assert_failure, format_range
from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import wait_for_states
from harness.exchange import Exchange
from harness.ouch import format_enter_order
from harness.waiting import wait_until
from test_export import export_orders, verify_extract
from test_market_data import read_messages

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def start_exchange(cluster: Cluster, *engine_arguments: object) -> Exchange:
    cluster.start()
    exchange = Exchange(cluster, *engine_arguments)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    return exchange


def enter_orders(cluster: Cluster, tokens: range) -> list[int]:
    """Returns their timestamps, which differ. The session stays open."""
    submitter = cluster.start_submitter(firm=1)
    for token in tokens:
        submitter.send_payloads([format_enter_order(token)])
        submitter.wait_for_outcomes()
    return [cluster.wait_for_entry(outcome["index"])["timestamp_ns"]
            for outcome in submitter.read_outcomes()]


def read_output(path: Path) -> list[tuple[Any, ...]]:
    return [(line["sequence"], line["index"], line["payload_hex"])
            for line in map(json.loads, path.read_text().splitlines()) if line["type"] == "output"]


def test_extract_has_the_signed_output_of_its_range(cluster: Cluster, tmp_path: Path) -> None:
    exchange = start_exchange(cluster)
    times = enter_orders(cluster, range(12))
    exchange.stop_engines(0)
    output = [(message["sequence"], message["index"], message["payload_hex"])
              for message in read_messages(cluster, "--output", "--firm", 1)]
    path = tmp_path / "extract.jsonl"
    assert export_orders(cluster, path, "--firm", 0)["output_count"] == 0
    assert export_orders(cluster, path, "--firm", 1)["output_count"] == 12
    assert read_output(path) == output
    summary = export_orders(cluster, path, "--firm", 1, *format_range(times[3], times[8]))
    assert summary["order_count"] == 6 and read_output(path) == output[3:9]

    lines = path.read_text().splitlines(keepends=True)
    proof = json.loads(lines[-1])
    first, second = proof["output"]["signatures"]
    for altered in (
            lines[:6] + lines[7:], lines[:-2] + lines[-1:], [lines[6], *lines[:6], *lines[7:]],
            [line.replace('"payload_hex": "41', '"payload_hex": "42') for line in lines],
            [line.replace('"output", "sequence": ', '"output", "sequence": 1') for line in lines],
            [line.replace('"output_generation":0', '"output_generation":1') for line in lines],
            [line.replace(first["signature"], second["signature"]) for line in lines],
            [line.replace("," + json.dumps(second).replace(" ", ""), "") for line in lines]):
        assert altered != lines
        path.write_text("".join(altered))
        assert verify_extract(cluster, path).returncode == 1

    exchange.stop_engines(1)
    result = cluster.run_command("export", "--firm", 1, "--output", path, "--timeout", 2)
    assert result.returncode == 1 and "--orders-only" in result.stderr
    assert "output_count" not in export_orders(cluster, path, "--firm", 1, "--orders-only")


def test_extract_of_a_trimmed_log_has_no_output_before_its_orders(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    cluster.start(retention_bytes=512 << 10, **SMALL_SEGMENTS)
    Exchange(cluster, "--snapshot-interval", 2000).start_engines(*REPLICA_IDS)
    submitter = cluster.start_submitter(firm=1)
    submitter.send_payloads([format_enter_order(token) for token in range(20000)])
    submitter.wait_for_outcomes()
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["first_index"] > 1000
                           for replica_id in REPLICA_IDS), "each replica has trimmed its log")
    path = tmp_path / "extract.jsonl"
    export_orders(cluster, path, "--firm", 1)
    assert read_output(path)[0][1] == json.loads(path.read_text().splitlines()[0])["index"]


def test_extract_with_void_output_does_not_verify(cluster: Cluster, tmp_path: Path) -> None:
    exchange = start_exchange(cluster)
    paths = [tmp_path / "certified.jsonl", tmp_path / "void.jsonl"]
    enter_orders(cluster, range(2))
    export_orders(cluster, paths[0], "--firm", 1)
    cluster.read_output("snapshot")
    enter_orders(cluster, range(2, 4))
    export_orders(cluster, paths[1], "--firm", 1)
    exchange.stop_engines(*REPLICA_IDS)
    wait_for_states(cluster, *["unreachable"] * 3)
    assert json.loads(cluster.read_output("accept-build", "ab" * 32))["output_generation"] == 1
    cluster.read_output("verify-export", paths[0])
    assert_failure(cluster.run_command("verify-export", paths[1]), 1, "accept-build")


def test_repeated_accept_build_records_the_logged_acceptance(cluster: Cluster,
                                                             tmp_path: Path) -> None:
    exchange = start_exchange(cluster)
    path = tmp_path / "void.jsonl"
    enter_orders(cluster, range(2))
    export_orders(cluster, path, "--firm", 1)
    exchange.stop_engines(*REPLICA_IDS)
    wait_for_states(cluster, *["unreachable"] * 3)
    result = cluster.read_output("accept-build", "ab" * 32)
    # As if that run had been killed after its commit.
    record_path = cluster.directory / "void-output"
    record = record_path.read_text()
    record_path.unlink()
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    for _ in range(2):
        assert cluster.read_output("accept-build", "ab" * 32) == result
        assert record_path.read_text() == record
    assert_failure(cluster.run_command("verify-export", path), 1, "accept-build")
    assert_failure(cluster.run_command("accept-build", "cd" * 32), 2, "two engines are running")


def test_engines_sign_no_range_with_a_gap_above_their_trimmed_output(cluster: Cluster,
                                                                     tmp_path: Path) -> None:
    exchange = start_exchange(cluster, "--output-retention", 1)
    directories = [exchange.get_directory(engine_id) for engine_id in (0, 1)]
    enter_orders(cluster, range(2))
    cluster.read_output("close-day")
    exchange.stop_engines(0, 1)
    backups = [shutil.copytree(directory, tmp_path / directory.parent.name,
                               ignore=shutil.ignore_patterns("served-mark"))
               for directory in directories]
    exchange.start_engines(0, 1)
    times = []
    for token in range(2, 6):
        times += enter_orders(cluster, range(token, token + 1))
        cluster.read_output("snapshot")
    exchange.wait_for_equal_states(*REPLICA_IDS)
    exchange.stop_engines(*REPLICA_IDS)
    for backup, directory in zip(backups, directories, strict=True):
        shutil.rmtree(directory)
        shutil.copytree(backup, directory)
    exchange.start_engines(*REPLICA_IDS)
    wait_for_states(cluster, *["running"] * 3)
    assert_failure(cluster.run_command("export", "--firm", 1, "--output", tmp_path / "extract",
                                       *format_range(times[0], times[-1])), 1, "lacks some")


def test_engines_sign_no_range_whose_output_they_have_trimmed(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    exchange = start_exchange(cluster, "--output-retention", 1)
    for tokens in (range(3), range(3, 6)):
        times = enter_orders(cluster, tokens)
        cluster.read_output("close-day")
        cluster.read_output("resume")
    exchange.wait_for_equal_states(*REPLICA_IDS)
    exchange.stop_engines(*REPLICA_IDS)  # That empties their caches.
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    path = tmp_path / "extract.jsonl"
    result = cluster.run_command("export", "--firm", 1, "--output", path)
    assert result.returncode == 1 and "lacks some of the output" in result.stderr
    export_orders(cluster, path, "--firm", 1, *format_range(times[0], times[-1]))
    assert [sequence for sequence, *_ in read_output(path)] == [7, 8, 9]
