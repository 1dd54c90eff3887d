#!/usr/bin/env python3
"""Runs `slotlog bench` on a local cluster, which faulty firms join and then leave.

Prints one row per behavior of `slotlog-faulty-client`, with the other firms' p50 before, during and
after it. Each p50 is the median of the 10 ms windows' medians. The targets are no refusal, at most
twice the earlier p50 during the fault, and at most 1.25 times that p50 and a full view after it.
Exits with 1 if a run failed or missed a target.
"""

import argparse
import re
import sys
import time
from dataclasses import replace
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY / "tests" / "cluster"), str(REPOSITORY / "bench" / "cluster")]

from harness.cluster import NODES, Cluster  # noqa: E402
from harness.process import Process  # noqa: E402
from harness.waiting import wait_until  # noqa: E402
from measurement import (Measurement, MeasurementError, Options, add_common_arguments,  # noqa: E402
                         create_cluster, make_options)

BEHAVIORS = re.findall(r'^    \{"([a-z-]+)", \w+\},$',
                       (REPOSITORY / "tools/faulty_client/behaviors.cpp").read_text(), re.MULTILINE)
# Each process takes a core from the cluster.
PROCESS_COUNT = 2
# The lengths of the periods before and after the fault.
BASELINE_SECONDS = 0.4
# For the faulty firms' sessions to open, and for their processes to exit.
TRANSITION_SECONDS = 1.2


def start_faulty_firms(cluster: Cluster, firms: range, behavior: str,
                       arguments: argparse.Namespace) -> list[Process]:
    """Returns once all of them misbehave."""
    group_size = -(-len(firms) // PROCESS_COUNT)
    groups = (firms[index:index + group_size] for index in range(0, len(firms), group_size))
    processes = [cluster.start_process(behavior, [
        cluster.bin_directory / "slotlog-faulty-client", cluster.directory, "--firm", group.start,
        "--firms", len(group), "--sessions", arguments.sessions, "--behavior", behavior,
        "--duration", arguments.duration + 60]) for group in groups]
    for process in processes:
        wait_until(process.read_stderr, f"{process.name} has started")
        if "injected" not in process.read_stderr():
            raise MeasurementError(process.read_stderr())
    return processes


def measure_behavior(options: Options, behavior: str, arguments: argparse.Namespace) -> str:
    firms = range(options.firm_count, options.firm_count + arguments.faulty_firms)
    # `other-firm` uses the next firm's id.
    with create_cluster(replace(options, firm_count=firms.stop + 1)) as cluster:
        cluster.start_nodes(*NODES)
        cluster.wait_for_full_view()
        measurement = Measurement(cluster, options)
        measurement.sleep_until(BASELINE_SECONDS)
        processes = start_faulty_firms(cluster, firms, behavior, arguments)
        start = measurement.get_offset()
        time.sleep(arguments.duration)
        for process in processes:
            process.terminate()
        after_offset = options.duration - BASELINE_SECONDS
        if measurement.get_offset() > after_offset:
            raise MeasurementError("the faulty firms exited too late; raise --transition")
        measurement.sleep_until(options.duration)
        path = cluster.get_replica_status(0)["path"]
        measurement.wait_for_report(allows_refusals=True)

    before_us, during_us, after_us = (
        measurement.compute_window_median("p50_us", *period)
        for period in ((0, BASELINE_SECONDS), (start, start + arguments.duration),
                       (after_offset, options.duration)))
    refused_count = measurement.report["refused"]
    is_met = {"refused": refused_count == 0, "during": during_us <= 2 * before_us,
              "after": after_us <= 1.25 * before_us, "path": path == "fast"}
    misses = ",".join(name for name in is_met if not is_met[name])
    return (f"before_p50_us={before_us:.1f} during_p50_us={during_us:.1f} "
            f"after_p50_us={after_us:.1f} refused={refused_count} path={path} "
            f"views={len(measurement.list_view_starts(0, options.duration))} "
            + (f"MISSED:{misses}" if misses else "met"))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("behaviors", nargs="*", default=BEHAVIORS, help="default: all")
    add_common_arguments(parser)
    parser.add_argument("--rate", type=int, default=1_500_000)
    parser.add_argument("--faulty-firms", type=int, default=100)
    parser.add_argument("--sessions", type=int, default=1, help="of each faulty firm")
    parser.add_argument("--duration", type=float, default=1, help="seconds of the fault")
    parser.add_argument("--transition", type=float, default=TRANSITION_SECONDS,
                        help="seconds for the faulty firms to start and to exit")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    duration = 2 * BASELINE_SECONDS + arguments.transition + arguments.duration
    options = make_options(arguments, rate=arguments.rate, duration=duration)
    exit_status = 0
    for behavior in arguments.behaviors:
        try:
            row = measure_behavior(options, behavior, arguments)
        except MeasurementError as error:
            row = f"FAILED: {error}"
        if not row.endswith(" met"):
            exit_status = 1
        print(behavior, row, flush=True)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
