#!/usr/bin/env python3
"""Kills the leader of a new local cluster under load, and plots the commits that clients accept.

Plots the run whose commit gap is the median. Needs matplotlib (Debian: python3-matplotlib).
"""

import argparse
import sys
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests" / "cluster"))

from failover_scenarios import Failover, compute_gap_ms, run_failover  # noqa: E402
from measurement import Options  # noqa: E402

SECONDS_BEFORE = 0.001
SECONDS_AFTER = 0.004
EVENT_STYLES = {"leaving": ("a peer suspects it", "tab:orange"),
                "sealed": ("pair view sealed", "tab:purple"),
                "started": ("pair view started", "tab:green")}


def draw_failover(failover: Failover, title: str) -> Figure:
    measurement, kill_offset = failover.measurement, failover.kill_offset
    intervals = [interval for interval in measurement.list_intervals(
        kill_offset - SECONDS_BEFORE, kill_offset + SECONDS_AFTER) if interval.committed_count]
    times_ms = [(interval.offset - kill_offset) * 1000 for interval in intervals]
    marks = [(0.0, "leader killed", "tab:red")]
    for verb, (label, color) in EVENT_STYLES.items():
        offset = min(event.offset for event in measurement.view_events
                     if event.verb == verb and event.offset > kill_offset)
        marks.append(((offset - kill_offset) * 1000, label, color))

    figure = Figure(figsize=(8, 5), layout="constrained")
    count_axes, latency_axes = figure.subplots(2, sharex=True)
    count_axes.vlines(times_ms, 0, [interval.committed_count for interval in intervals])
    count_axes.set(title=title, ylabel="Commits per 20 µs")
    latency_axes.semilogy(times_ms, [interval.max_latency_us for interval in intervals], ".")
    latency_axes.set(xlabel="Time since SIGKILL, ms", ylabel="Highest latency, µs")
    for time_ms, label, color in marks:
        count_axes.axvline(time_ms, color=color, linestyle="--", linewidth=1, label=label)
        latency_axes.axvline(time_ms, color=color, linestyle="--", linewidth=1)
    count_axes.legend(loc="upper right")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--rate", type=int, default=1_500_000, help="orders per second")
    parser.add_argument("--repeat", type=int, default=5)
    parser.add_argument("--output", type=Path, default=Path("failover.svg"))
    arguments = parser.parse_args()

    options = Options(bin_directory=arguments.bin_directory.resolve(), rate=arguments.rate)
    failovers = [run_failover(options) for _ in range(arguments.repeat)]
    runs = sorted(((compute_gap_ms(run.measurement, run.kill_offset), run) for run in failovers),
                  key=lambda run: run[0])
    gap_ms, median_run = runs[len(runs) // 2]
    title = (f"Failover at {arguments.rate:,} orders/s: commit gap {gap_ms:.2f} ms "
             f"(median of {len(runs)} runs, worst {runs[-1][0]:.2f} ms)")
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        draw_failover(median_run, title).savefig(arguments.output, metadata={"Date": None})
    print(title)


if __name__ == "__main__":
    main()
