#!/usr/bin/env python3
"""Runs `slotlog bench` on a local cluster whose leader starts a behavior of slotlog-adversary.

Prints one row per behavior. The latencies are medians over the 10 ms windows that start at least
one second after the trigger. Exits with 1 if an order did not commit or verify.
"""

import argparse
import json
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
sys.path.insert(0, str(REPOSITORY / "tests" / "cluster"))

from harness.adversary import move_leadership, start_with_adversary  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.waiting import wait_until  # noqa: E402

ADVERSARY_ID = 0
# The trigger follows the first progress line of `bench`, one second into the run.
SETTLED_MILLISECONDS = 2000


def measure_behavior(cluster: Cluster, behavior: str, options: argparse.Namespace) -> bool:
    cluster.read_output("init", "--transport", cluster.transport)
    adversary = start_with_adversary(cluster, ADVERSARY_ID, behavior, censored_firm=0)
    move_leadership(cluster, (ADVERSARY_ID,))
    bench = cluster.start_command("bench", "--rate", options.rate, "--duration", options.duration,
                                  "--json")
    wait_until(lambda: " s of " in bench.read_stderr() or not bench.is_running(), "the load runs")
    adversary.send_signal(signal.SIGUSR1)
    time.sleep(options.duration - 1.5)
    replica = cluster.get_replica_status(ADVERSARY_ID + 1)
    # The adversary's own log proves nothing, and `bench` skips a replica that is down.
    wait_until(lambda: "verifying" in bench.read_stderr() or not bench.is_running(),
               "the load has ended")
    adversary.kill()
    exit_status = bench.wait_for_exit()

    report = json.loads(bench.read_stdout())
    windows = [window for window in report["windows"]
               if window["start_ms"] >= SETTLED_MILLISECONDS and window["committed"]]
    p50_us, p99_us = (statistics.median([window[key] for window in windows] or [0])
                      for key in ("p50_us", "p99_us"))
    print(f"{behavior:26} {replica['path']:11} {replica['view_change_count']:5} {p50_us:8.1f} "
          f"{p99_us:8.0f} {report['max_commit_gap_us'] / 1000:7.1f} {report['refused']:8} "
          f"{report['verified']}", flush=True)
    if exit_status != 0:
        print(report["replicas"], file=sys.stderr)
    return exit_status == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("behaviors", nargs="+", help="names from `slotlog-adversary --list`")
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--transport", choices=["shm", "network"], default="shm")
    parser.add_argument("--rate", type=int, default=1_500_000)
    parser.add_argument("--duration", type=int, default=3, help="seconds, at least 3")
    options = parser.parse_args()

    print(f"{'behavior':26} {'path':11} views   p50_us   p99_us  gap_ms  refused verified")
    results = []
    for behavior in options.behaviors:
        cluster = Cluster(options.bin_directory.resolve(), Path(tempfile.mkdtemp()),
                          options.transport)
        try:
            results.append(measure_behavior(cluster, behavior, options))
        finally:
            cluster.release_resources(keeps_files=False)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
