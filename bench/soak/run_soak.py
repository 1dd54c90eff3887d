#!/usr/bin/env python3
"""Runs load, retention, engines, a gateway, closes and random single faults under TMPDIR.

Prints one JSON report, and exits with 1 if a check failed. docs/internals/testing.md describes it.
"""

import argparse
import json
import shutil
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path
from random import Random

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests" / "cluster"))

from harness.cluster import Cluster  # noqa: E402
from soak_faults import FAULTS  # noqa: E402
from soak_load import SoakError  # noqa: E402
from soak_options import SoakOptions  # noqa: E402
from soak_report import Report, make_report  # noqa: E402
from soak_run import SoakRun  # noqa: E402


def parse_options() -> SoakOptions:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--rate", type=int, default=1_500_000, help="orders per second of all partitions")
    add("--partitions", type=int, default=1, help="the logs of the market")
    add("--first-index", type=int, default=1,
        help="of each log, and its first batch number; 4294000000 is just below 2^32")
    add("--duration", type=float, default=3600, help="seconds of load")
    add("--firms", type=int, default=600, help="of the standard workload")
    add("--firm-exponent", type=float, default=1, help="of the firms' Zipf shares")
    add("--size", type=int, help="payload bytes, in place of the standard mix")
    add("--engine-share", type=float, default=0.1,
        help="the part of the rate that is crossing OUCH orders")
    add("--round-seconds", type=float, default=30, help="the length of one `slotlog bench`")
    add("--faults", nargs="*", choices=FAULTS, default=list(FAULTS), help="the kinds to inject")
    add("--fault-interval", type=float, default=20, help="seconds from a recovery to a fault")
    add("--seed", type=int, default=1, help="selects the faults and the orders")
    add("--max-memory-growth", type=float, default=1.25, help="last quarter over second quarter")
    add("--max-descriptor-growth", type=float, default=1.1, help="last quarter over second quarter")
    add("--max-latency-drift", type=float, default=2, help="last quarter over second quarter")
    add("--transport", choices=["shm", "network"], default="shm", help="of every link")
    add("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE",
        help="a setting of cluster.toml")
    add("--bin-directory", type=lambda text: Path(text).resolve(),
        default=REPOSITORY / "build/release/bin", help="holds the programs")
    options = SoakOptions(**vars(parser.parse_args()))
    if min(options.rate, options.duration, options.round_seconds, options.partitions,
           options.first_index) <= 0:
        parser.error("--rate, --duration, --round-seconds, --partitions and --first-index must be "
                     "positive")
    if not 0 < options.engine_share < 1:
        parser.error(f"--engine-share is {options.engine_share}, expected between 0 and 1")
    return options


def run_soak(cluster: Cluster, options: SoakOptions) -> Report:
    """Draws the faults without replacement, so that a short run has every kind."""
    run = SoakRun(cluster, options)
    random = Random(options.seed)
    names: list[str] = []
    while options.faults and run.load.get_remaining_seconds() > 2 * options.fault_interval:
        run.wait_for(options.fault_interval)
        names = names or random.sample(options.faults, len(options.faults))
        name = names.pop()
        partition = random.choice(run.partitions)
        run.log_progress(f"fault: {name} in partition {partition.number}")
        run.run_fault(name, partial(FAULTS[name], run, partition, random))
    while run.load.get_remaining_seconds() > 0 or run.load.has_running_round():
        run.wait_for(0.1)
    return make_report(run)


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster = Cluster(options.bin_directory, Path(tempfile.mkdtemp(prefix="slotlog-soak-")),
                      options.transport)
    report: Report = {"failures": ["the run was interrupted"]}
    try:
        report = run_soak(cluster, options)
    except (SoakError, AssertionError, TimeoutError) as error:
        report = {"failures": [str(error)]}
        print(cluster.format_diagnostics(), file=sys.stderr)
    finally:
        cluster.release_resources(keeps_files=bool(report["failures"]))
        if report["failures"]:
            shutil.rmtree(cluster.directory, ignore_errors=True)
            print(f"The logs are under {cluster.directory.parent}", file=sys.stderr)
    print(json.dumps(report, indent=1))
    return 1 if report["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
