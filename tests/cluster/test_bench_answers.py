"""`slotlog bench --until answer`."""

import json
from pathlib import Path

import pytest

from harness.cluster import Cluster


@pytest.mark.parametrize("transport, partition_count", [("shm", 1), ("network", 1), ("shm", 2)])
def test_every_order_is_answered(cluster: Cluster, transport: str, partition_count: int,
                                 tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    trace = tmp_path / "trace.csv"
    trace.write_text("offset_ns,firm_id,payload_size,symbol_id\n" + "".join(
        f"{row * 10**5},{row % 20},{1 + row * 37 % 4096},{row % 7}\n" for row in range(1000)))
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    bench = cluster.start_process("bench", [
        cluster.program, "bench", "--until", "answer", "--trace", trace, "--transport", transport,
        "--timeout", 60, "--partitions", partition_count, "--json"])
    assert bench.wait_for_exit() == 0, bench.read_stderr()
    report = json.loads(bench.read_stdout())
    assert (report["verified"], report["answered"], report["answer_mismatch"]) == (True, 1000, "")
    assert [window["committed"] for window in report["windows"]] == [100] * 10
    assert [firm["committed"] for firm in report["firms"]] == [50] * 20
    stages = report["stages_us"]
    assert list(stages) == ["commit", "engine", "answer"] and stages["engine"]["max"] > 0
    assert stages["answer"] == report["latency_us"]


@pytest.mark.parametrize("transport", ["shm"])
def test_existing_cluster_gets_no_echoing_engines(cluster: Cluster) -> None:
    result = cluster.run_command("bench", "--until", "answer")
    assert result.returncode == 2 and "only on a temporary cluster" in result.stderr
