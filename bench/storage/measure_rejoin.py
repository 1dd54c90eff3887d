#!/usr/bin/env python3
"""Measures how soon a wiped host's replica votes and its engine serves, under the standard load.

The cluster is under TMPDIR, and needs 3 times --log-gb there, and 0.7 GB per second of load.
"""

import argparse
import json
import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests/cluster"))

from harness.cluster import Cluster  # noqa: E402
from harness.engines import start_engine, start_engines  # noqa: E402
from harness.load_campaign import start_with_product_defaults  # noqa: E402
from harness.rejoining import WIPED_ID, WIPED_NODE, wipe_replica  # noqa: E402
from harness.storage import list_segments  # noqa: E402
from harness.waiting import wait_until  # noqa: E402

BASELINE_SECONDS = 2
FILL_BYTES_PER_SECOND = 600e6
FILL_ORDER_SIZE = 1024
MILESTONES: dict[str, Callable[[dict[str, Any]], bool]] = {
    "vote_s": lambda status: bool(status["replicas"][WIPED_ID].get("path") == "fast"),
    "tolerates_fault_s": lambda status: bool(status["tolerates_fault"]),
    "three_copies_s": lambda status: bool(status["has_three_copies"]),
}


def get_log_bytes(cluster: Cluster) -> int:
    return sum(path.stat().st_size for path in list_segments(cluster, "replica-0"))


def measure_rejoin(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, object]:
    start_with_product_defaults(cluster, 600)
    engines = start_engines(cluster)
    while (missing_bytes := arguments.log_gb * 1e9 - get_log_bytes(cluster)) > 0:
        cluster.read_output("bench", "--size", FILL_ORDER_SIZE, "--rate",
                            FILL_BYTES_PER_SECOND / FILL_ORDER_SIZE, "--duration",
                            min(5, 0.1 + missing_bytes / FILL_BYTES_PER_SECOND))
    bench = cluster.start_command("bench", "--json", "--rate", arguments.rate, "--duration",
                                  arguments.duration, "--timeout", 60)
    wait_until(lambda: "started" in bench.read_stderr(), "the load has started")
    load_start_time = time.monotonic()
    time.sleep(BASELINE_SECONDS)
    engines[WIPED_ID].kill()
    wipe_replica(cluster)
    shutil.rmtree(cluster.directory / WIPED_NODE)
    result: dict[str, object] = {"log_gb": round(get_log_bytes(cluster) / 1e9, 1)}
    start_time = time.monotonic()
    start_engine(cluster, WIPED_ID)
    cluster.start_nodes(WIPED_NODE)
    times: dict[str, float] = {}
    while len(times) < len(MILESTONES) and bench.is_running():
        status = cluster.get_status()
        for name, is_reached in MILESTONES.items():
            if is_reached(status):
                times.setdefault(name, round(time.monotonic() - start_time, 2))
        time.sleep(0.1)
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
    parser.add_argument("--rate", type=int, default=1_500_000)
    parser.add_argument("--duration", type=float, default=15, help="of the load, in seconds")
    parser.add_argument("--print-log", action="store_true", help="of the wiped replica")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.bin_directory.resolve(),
                      Path(tempfile.mkdtemp(prefix="slotlog-rejoin-")), "shm")
    try:
        print(json.dumps(measure_rejoin(cluster, arguments)))
        if arguments.print_log:
            print(cluster.nodes[WIPED_NODE].read_stderr())
    finally:
        cluster.release_resources(keeps_files=False)


if __name__ == "__main__":
    main()
