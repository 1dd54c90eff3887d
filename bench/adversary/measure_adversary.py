#!/usr/bin/env python3
"""Runs `slotlog bench` on a local cluster in which one replica starts a behavior of the adversary.

Prints one row per behavior and role, which ends with `met` or with the targets that it missed:

  refused      orders; the target is 0
  gap_ms       the longest time without a commit; at most 25
  recovery_ms  from the trigger until the p50 of the next 100 ms is under 20 us; at most 1,000
  p50_us       the median of the 10 ms windows' medians from 1 s after the trigger; under 20
  firm_p50_us  that of the firm that some behaviors target; under 1,000
  stall        the share of the time after the trigger that lies in a commit gap over 1 ms, or in a
               window with a median over 1 ms; under 1%. The first stall alone exceeds that in a
               short run, so it is a target only from --duration 30

Some hosts are near 20 us without a fault. The limit is therefore 1.25 times `before_p50_us` if that
is higher, and a run whose `p50_us` meets only that limit ends with `met-relative`.

The behavior `none` is a control. Exits with 1 if a run failed or missed a target.
"""

import argparse
import itertools
import math
import signal
import statistics
import subprocess
import sys
from collections import Counter
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY / "tests" / "cluster"), str(REPOSITORY / "bench" / "cluster")]

from harness.adversary import move_leadership, start_with_adversary  # noqa: E402
from measurement import (RETENTION_SETTING, Measurement, MeasurementError, Options,  # noqa: E402
                         add_common_arguments, create_cluster, make_options)

ADVERSARY_IDS = {"leader": 0, "follower": 2}
CONTROL_BEHAVIOR = "none"
TRIGGER_OFFSET = 0.3
SETTLED_OFFSET = TRIGGER_OFFSET + 1
# Not the busiest firm, whose share would move the median by itself.
CENSORED_FIRM = 10
TARGET_P50_US = 20
RELATIVE_P50_FACTOR = 1.25
STALL_US = 1000
WINDOW_MS = 10
RECOVERY_WINDOW_COUNT = 10
MIN_STALL_TARGET_SECONDS = 30
# The limit of `slotlog bench --timeline`.
MAX_DURATION = 60
# An adversary may never deliver its log.
LOG_TIMEOUT_SECONDS = 2


def run_behavior(options: Options, behavior: str, role: str) -> tuple[Measurement, str]:
    """Also returns the path at the end of the run."""
    adversary_id = ADVERSARY_IDS[role]
    is_control = behavior == CONTROL_BEHAVIOR
    settings = [RETENTION_SETTING] if options.duration >= MIN_STALL_TARGET_SECONDS else []
    with create_cluster(options, *settings) as cluster:
        adversary = start_with_adversary(cluster, adversary_id,
                                         "equivocate" if is_control else behavior, CENSORED_FIRM)
        move_leadership(cluster, (adversary_id,) if role == "leader" else (0, 1))
        measurement = Measurement(cluster, options)
        measurement.sleep_until(TRIGGER_OFFSET)
        if not is_control:
            adversary.send_signal(signal.SIGUSR1)
        measurement.sleep_until(options.duration)
        path = cluster.get_replica_status(1)["path"]
        if not is_control and "injected" not in adversary.read_stderr():
            raise MeasurementError("the adversary did not misbehave")
        # The adversary's own log proves nothing, so its verdict is ignored.
        del cluster.nodes[f"replica-{adversary_id}"]
        measurement.wait_for_report(allows_refusals=True)
    return measurement, path


def compute_recovery_ms(measurement: Measurement, end: float, limit_us: float) -> float:
    medians = [window["p50_us"] if window["committed"] else math.inf
               for window in measurement.list_windows(TRIGGER_OFFSET, end)]
    return next((index * WINDOW_MS for index in range(len(medians) - RECOVERY_WINDOW_COUNT)
                 if medians[index] < limit_us and statistics.median(
                     medians[index:index + RECOVERY_WINDOW_COUNT]) < limit_us), math.inf)


def compute_stall_share(measurement: Measurement, end: float) -> float:
    timeline = measurement.report["timeline"]
    interval_us = timeline["interval_us"]
    is_stalled: list[bool] = []
    for is_gap, group in itertools.groupby(count == 0 for count in timeline["committed"]):
        length = len(list(group))
        is_stalled += [is_gap and length * interval_us > STALL_US] * length
    window_length = round(WINDOW_MS * 1000 / interval_us)
    for index, window in enumerate(measurement.report["windows"]):
        if window["p50_us"] > STALL_US:
            is_stalled[index * window_length:(index + 1) * window_length] = [True] * window_length
    first_index, end_index = (round(offset * 1e6 / interval_us) for offset in (TRIGGER_OFFSET, end))
    return statistics.fmean(is_stalled[first_index:end_index])


def measure_behavior(options: Options, behavior: str, role: str) -> str:
    measurement, path = run_behavior(options, behavior, role)
    report, end = measurement.report, options.duration
    gap_ms = report["max_commit_gap_us"] / 1000
    before_us = measurement.compute_window_median("p50_us", 0, TRIGGER_OFFSET)
    limit_us = max(TARGET_P50_US, RELATIVE_P50_FACTOR * before_us)
    recovery_ms = compute_recovery_ms(measurement, end, limit_us)
    p50_us = measurement.compute_window_median("p50_us", SETTLED_OFFSET, end)
    firm_p50_us = report["firms"][CENSORED_FIRM]["p50_us"]
    stall_share = compute_stall_share(measurement, end)
    is_met = {"refused": report["refused"] == 0, "gap": gap_ms <= 25,
              "recovery": recovery_ms <= 1000, "p50": p50_us < limit_us,
              "firm_p50": firm_p50_us < STALL_US,
              "stall": stall_share < 0.01 or end < MIN_STALL_TARGET_SECONDS}
    misses = ",".join(name for name in is_met if not is_met[name])
    verdict = f"MISSED:{misses}" if misses else "met" if p50_us < TARGET_P50_US else "met-relative"
    return (f"path={path} views={len(measurement.list_view_starts(TRIGGER_OFFSET, end))} "
            f"before_p50_us={before_us:.1f} "
            f"refused={report['refused']} gap_ms={gap_ms:.1f} recovery_ms={recovery_ms:.0f} "
            f"p50_us={p50_us:.1f} firm_p50_us={firm_p50_us:.0f} stall={stall_share:.2%} "
            + verdict)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("behaviors", nargs="*", help="default: all of `slotlog-adversary --list`")
    parser.add_argument("--role", choices=ADVERSARY_IDS, help="default: both")
    add_common_arguments(parser)
    parser.add_argument("--rate", type=int, default=1_500_000)
    parser.add_argument("--duration", type=float, default=1.8,
                        help=f"seconds of load; the trigger is at {TRIGGER_OFFSET} s")
    arguments = parser.parse_args()
    if not SETTLED_OFFSET + 0.1 <= arguments.duration <= MAX_DURATION:
        parser.error(f"--duration must be from {SETTLED_OFFSET + 0.1:.1f} to {MAX_DURATION}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    options = make_options(arguments, rate=arguments.rate, duration=arguments.duration,
                           has_timeline=True, timeout=LOG_TIMEOUT_SECONDS)
    behaviors = arguments.behaviors or [CONTROL_BEHAVIOR, *subprocess.check_output(
        [options.bin_directory / "slotlog-adversary", "--list"], text=True).split()]
    roles = [arguments.role] if arguments.role else list(ADVERSARY_IDS)
    verdicts: Counter[str] = Counter()
    for behavior, role in itertools.product(behaviors, roles):
        try:
            row = measure_behavior(options, behavior, role)
        except MeasurementError as error:
            row = f"FAILED: {error}"
        verdicts[row.split()[-1] if row.endswith((" met", " met-relative")) else "missed"] += 1
        print(behavior, role, row, flush=True)
    print(", ".join(f"{count} {verdict}" for verdict, count in verdicts.items()))
    return 1 if verdicts["missed"] else 0


if __name__ == "__main__":
    sys.exit(main())
