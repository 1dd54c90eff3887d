#!/usr/bin/env python3
"""Measures how soon a wiped host's replica votes and its engine serves, under the standard load.

It also times the `promote` that gives the replicas hard links to a standby's copy of --log-gb. The
cluster is under TMPDIR, and needs that, 10 GB to write it, and 2 GB per second of load.
"""

import argparse
import json
import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests/cluster"))

from harness.cluster import NODES, Cluster  # noqa: E402
from harness.engines import start_engine, start_engines  # noqa: E402
from harness.load_campaign import start_with_product_defaults  # noqa: E402
from harness.rejoining import WIPED_ID, WIPED_NODE, wipe_replica  # noqa: E402
from harness.standby import copy_client_files, read_report, start_standby  # noqa: E402
from harness.storage import list_segments  # noqa: E402
from harness.waiting import wait_until  # noqa: E402

BASELINE_SECONDS = 2
FILL_BYTES_PER_SECOND = 400e6
STANDARD_ENTRY_BYTES = 147
FILL_ROUND_BYTES = 2 << 30
MILESTONES: dict[str, Callable[[dict[str, Any]], bool]] = {
    "vote_s": lambda status: bool(status["replicas"][WIPED_ID].get("path") == "fast"),
    "tolerates_fault_s": lambda status: bool(status["tolerates_fault"]),
    "three_copies_s": lambda status: bool(status["has_three_copies"]),
}


def count_bytes(paths: Iterable[Path]) -> int:
    return sum(path.stat().st_size for path in paths)


def count_backfilled_bytes(cluster: Cluster) -> int:
    segment_count = cluster.nodes[WIPED_NODE].read_stderr().count("fetched the older indexes")
    return count_bytes(list_segments(cluster, WIPED_NODE)[:segment_count])


def create_history(cluster: Cluster, history: Path, log_bytes: float, order_size: int) -> None:
    """Leaves a standby's copy and its directory in `history`. The replicas trim their logs."""
    start_with_product_defaults(cluster, 600, retention_bytes=FILL_ROUND_BYTES, idle_mode="sleep")
    engines = start_engines(cluster)
    standby = start_standby(cluster, history / "copy")
    while (missing_bytes := log_bytes - count_bytes(history.glob("copy/segments/*"))) > 0:
        workload = ["--size", order_size] if order_size else []
        rate = FILL_BYTES_PER_SECOND / (order_size or STANDARD_ENTRY_BYTES)
        cluster.read_output("bench", *workload, "--rate", rate, "--timeout", 50, "--duration",
                            0.1 + min(FILL_ROUND_BYTES / 2, missing_bytes) / FILL_BYTES_PER_SECOND)
        index = json.loads(cluster.read_output("snapshot"))["index"]
        wait_until(lambda: read_report(standby)["snapshot_index"] >= index, "the standby follows")
    assert standby.terminate() == 0
    cluster.set_setting("idle_mode", "adaptive")
    copy_client_files(cluster.directory, history / "site")
    for engine in engines:
        engine.kill()
    cluster.cut_power(*NODES)
    shutil.rmtree(cluster.directory)


def measure_rejoin(cluster: Cluster, history: Path,
                   arguments: argparse.Namespace) -> dict[str, object]:
    copy_client_files(history / "site", cluster.directory)
    start_time = time.monotonic()
    cluster.read_output("promote", "--standby", history / "copy", "--skip-verification")
    result: dict[str, object] = {"promote_s": round(time.monotonic() - start_time, 2)}
    engines = start_engines(cluster)
    cluster.start_nodes(*NODES)
    cluster.wait_until_healthy()
    result["healthy_site_s"] = round(time.monotonic() - start_time, 2)
    time.sleep(arguments.settle)
    bench = cluster.start_command("bench", "--json", "--rate", arguments.rate, "--duration",
                                  arguments.duration, "--timeout", 60)
    wait_until(lambda: "started" in bench.read_stderr(), "the load has started")
    load_start_time = time.monotonic()
    time.sleep(BASELINE_SECONDS)
    engines[WIPED_ID].kill()
    wipe_replica(cluster)
    shutil.rmtree(cluster.directory / WIPED_NODE)
    result["log_gb"] = round(count_bytes(list_segments(cluster, "replica-0")) / 1e9, 1)
    start_time = time.monotonic()
    start_engine(cluster, WIPED_ID)
    cluster.start_nodes(WIPED_NODE)
    times: dict[str, float] = {}
    # The time at which the backfilled bytes grew, and their count.
    samples: list[tuple[float, int]] = []
    end_time = load_start_time + arguments.duration
    while len(times) < len(MILESTONES) and time.monotonic() < end_time:
        status = cluster.get_status()
        for name, is_reached in MILESTONES.items():
            if is_reached(status):
                times.setdefault(name, round(time.monotonic() - start_time, 2))
        byte_count = count_backfilled_bytes(cluster)
        if byte_count > (samples[-1][1] if samples else 0):
            samples.append((time.monotonic(), byte_count))
        time.sleep(0.1)
    if len(samples) > 1:
        result["backfill_gb_per_s"] = round(
            (samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0]) / 1e9, 2)
    bench.wait_for_exit(arguments.duration + 600)
    report = json.loads(bench.read_stdout())

    def compute_median_p99(start: float, end: float) -> float | None:
        values = [window["p99_us"] for window in report["windows"]
                  if start * 1000 <= window["start_ms"] < end * 1000]
        return statistics.median(values) if values else None

    offset = start_time - load_start_time
    return result | times | {
        "p99_before_us": compute_median_p99(0, BASELINE_SECONDS),
        "p99_backfill_us": compute_median_p99(
            offset + times.get("vote_s", 0), offset + times.get("three_copies_s", 1e6)),
        "refused": report["refused"], "verified": report["verified"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--log-gb", type=float, default=1)
    parser.add_argument("--order-size", type=int, default=0,
                        help="of the history; by default the standard workload's sizes")
    parser.add_argument("--history", type=Path,
                        help="keeps the copy for later runs; on the file system of TMPDIR")
    parser.add_argument("--rate", type=int, default=1_500_000)
    parser.add_argument("--duration", type=float, default=15, help="of the load; 0 for none")
    parser.add_argument("--settle", type=float, default=20,
                        help="idle seconds, in which the probation debt of the start ends")
    parser.add_argument("--print-log", action="store_true", help="of the wiped replica")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.bin_directory.resolve(),
                      Path(tempfile.mkdtemp(prefix="slotlog-rejoin-")), "shm")
    try:
        history = arguments.history or cluster.directory.with_name("history")
        if not (history / "site").exists():
            create_history(cluster, history, arguments.log_gb * 1e9, arguments.order_size)
        if arguments.duration > 0:
            print(json.dumps(measure_rejoin(cluster, history, arguments)))
        if arguments.print_log:
            print(cluster.nodes[WIPED_NODE].read_stderr())
    finally:
        cluster.release_resources(keeps_files=False)


if __name__ == "__main__":
    main()
