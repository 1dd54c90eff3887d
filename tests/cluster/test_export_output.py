"""The engines' output in an extract."""

import json
from pathlib import Path
from typing import Any

import pytest

from harness.audit import format_range
from harness.cluster import REPLICA_IDS, Cluster
from harness.exchange import Exchange
from harness.ouch import format_enter_order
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
