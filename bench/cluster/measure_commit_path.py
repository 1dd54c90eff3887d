#!/usr/bin/env python3
"""Compares the commit path of several builds over shared memory, with default settings.

The builds take turns, and each run has a new local cluster under TMPDIR and is verified. Prints
each run on stderr, and then a Markdown table. Exits with 1 if a run failed.
"""

import argparse
import itertools
import math
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests" / "cluster"))

from harness.cluster import NODES, REPLICAS  # noqa: E402
from harness.engines import start_engine  # noqa: E402
from harness.waiting import wait_until  # noqa: E402
from load_scenarios import MAX_SUSTAINED_P50_US  # noqa: E402
from measurement import (Measurement, MeasurementError, Options, create_cluster,  # noqa: E402
                         time_command)
from trace_scenarios import (OVERLOAD_RATE, OVERLOAD_SECONDS, WARM_UP_SECONDS,  # noqa: E402
                             create_steady_trace, replay_trace)
from traces import TraceBuilder  # noqa: E402

Figures = dict[str, float]

STANDARD_RATE = 1_500_000
LARGE_SIZE = 4096
LARGE_FIRM_COUNT = 32
# The highest rate is searched in steps of this factor, and the last step is bisected.
RATE_FACTOR = 1.5
BISECTION_COUNT = 2
SHORT_SECONDS = 2
SILENCE_SECONDS = 1
SAMPLE_COUNT = 5
SPINNING_SHARE = 0.9
# A replica that lacks more than 512 MiB installs a checkpoint instead of replaying them.
REPLAYED_ORDER_COUNT = 5_000_000
SHORT_ORDER_COUNT = 1000


@contextmanager
def start_load(options: Options, is_replica_down: bool = False) -> Iterator[Measurement]:
    with create_cluster(options) as cluster:
        cluster.start_nodes(*NODES)
        cluster.wait_for_full_view()
        cluster.wait_for_memnodes()
        if is_replica_down:
            cluster.kill_nodes(REPLICAS[-1])
        yield Measurement(cluster, options)


def run_load(options: Options, is_replica_down: bool = False) -> Measurement:
    with start_load(options, is_replica_down) as measurement:
        measurement.wait_for_report()
        return measurement


def get_latencies(measurement: Measurement) -> Figures:
    report = measurement.report
    return {"p50, us": report["latency_us"]["p50"], "p99, us": report["latency_us"]["p99"],
            "generator lag p50, us": report["generator_lag_us"]["p50"]}


def find_highest_rate(options: Options, is_replica_down: bool = False) -> float:
    """The highest rate without a backlog in the last quarter of the run, within 11%."""
    def is_sustained(rate: float) -> bool:
        with start_load(replace(options, rate=round(rate)), is_replica_down) as measurement:
            measurement.wait_for_report(allows_refusals=True)
        final_p50_us = measurement.compute_window_median("p50_us", 0.75 * options.duration,
                                                         options.duration)
        print(f"  rate={rate:.0f} final_p50_us={final_p50_us:.1f} "
              f"throughput={measurement.report['throughput']:.0f}", file=sys.stderr)
        return not measurement.report["refused"] and final_p50_us <= MAX_SUSTAINED_P50_US

    low, high = 0.0, math.inf
    rate = float(options.rate)
    while low == 0 or high == math.inf:
        if is_sustained(rate):
            low, rate = rate, rate * RATE_FACTOR
        elif rate < options.rate / 10:
            raise MeasurementError(f"not even {rate:.0f} orders/s are sustained")
        else:
            high, rate = rate, rate / RATE_FACTOR
    for _ in range(BISECTION_COUNT):
        rate = math.sqrt(low * high)
        low, high = (rate, high) if is_sustained(rate) else (low, rate)
    return low


def read_thread_seconds(process_ids: list[int]) -> dict[Path, float]:
    seconds = {}
    for process_id in process_ids:
        for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
            user_ticks, system_ticks = path.read_text().rpartition(")")[2].split()[11:13]
            seconds[path] = (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")
    return seconds


def measure_standard(options: Options) -> Figures:
    with start_load(options) as measurement:
        process_ids = [measurement.cluster.nodes[name].pid for name in REPLICAS]
        interval = options.duration / 2
        before = read_thread_seconds(process_ids)
        time.sleep(interval)
        after = read_thread_seconds(process_ids)
        measurement.wait_for_report()
    figures = get_latencies(measurement)
    for name in ("p50", "p99"):
        figures[f"first 10 ms {name}, us"] = measurement.report["windows"][0][f"{name}_us"]
        figures[f"median 10 ms {name}, us"] = measurement.compute_window_median(
            f"{name}_us", 0, options.duration)
    figures["spinning threads"] = sum(seconds - before.get(path, 0) > SPINNING_SHARE * interval
                                      for path, seconds in after.items())
    return figures


def measure_highest_rate(options: Options, is_replica_down: bool = False) -> Figures:
    options = replace(options, rate=6_000_000, payload_size=64,
                      duration=min(options.duration, SHORT_SECONDS))
    return {"M/s of 64 B": find_highest_rate(options, is_replica_down) / 1e6}


def measure_large_orders(options: Options) -> Figures:
    """The overload offers 1.5 times the highest rate."""
    options = replace(options, rate=200_000, payload_size=LARGE_SIZE)
    rate = find_highest_rate(options)
    overload = run_load(replace(options, rate=round(1.5 * rate))).report
    return {"highest, GB/s": rate * LARGE_SIZE / 1e9,
            "in overload, GB/s": overload["throughput"] * LARGE_SIZE / 1e9}


def measure_beside_large_orders(options: Options) -> Figures:
    """The standard workload beside 1 GB/s. Each firm's p50 counts with its share of the orders."""
    options = replace(options, duration=min(options.duration, SHORT_SECONDS))
    small_count = options.firm_count - LARGE_FIRM_COUNT
    trace = create_steady_trace(options, small_count)
    trace.add_poisson_flow(1e9 / LARGE_SIZE, 0, options.duration,
                           range(small_count, options.firm_count), LARGE_SIZE)
    firms = [firm for firm in replay_trace(options, trace).report["firms"]
             if firm["id"] < small_count]
    return {"small orders' p50, us": statistics.fmean([firm["p50_us"] for firm in firms],
                                                      [firm["committed"] for firm in firms])}


def measure_burst(options: Options) -> Figures:
    """The standard mix at 10M/s for 100 ms, from its Zipf firms."""
    end = WARM_UP_SECONDS + OVERLOAD_SECONDS
    options = replace(options, duration=end + WARM_UP_SECONDS)
    trace = create_steady_trace(options, options.firm_count)
    trace.add_poisson_flow(OVERLOAD_RATE - options.rate, WARM_UP_SECONDS, end,
                           range(options.firm_count))
    p99s = [window["p99_us"]
            for window in replay_trace(options, trace).list_windows(WARM_UP_SECONDS, end)]
    return {"median 10 ms p99, us": statistics.median(p99s), "worst 10 ms p99, us": max(p99s)}


def measure_after_silence(options: Options, firm_count: int, key: str) -> float:
    """After a warm-up, `firm_count` firms send one order each after each second of silence."""
    trace = TraceBuilder()
    trace.add_poisson_flow(options.rate, 0, WARM_UP_SECONDS, range(options.firm_count))
    for index in range(1, SAMPLE_COUNT + 1):
        trace.add_simultaneous_orders(WARM_UP_SECONDS + index * SILENCE_SECONDS, range(firm_count))
    windows = replay_trace(options, trace).list_windows(WARM_UP_SECONDS, math.inf)
    return float(statistics.median(window[key] for window in windows if window["committed"]))


def time_readers(options: Options, order_count: int) -> Figures:
    """The seconds that each reader takes to start and to read `order_count` orders of 64 B."""
    options = replace(options, rate=order_count, payload_size=64, duration=1)
    with start_load(options, is_replica_down=True) as measurement:
        measurement.wait_for_report()
        cluster = measurement.cluster
        last_index = cluster.get_replica_status(0)["committed_index"]

        def time_process(start_process: Callable[[], object], kind: str, key: str) -> float:
            start_time = time.monotonic()
            start_process()
            wait_until(lambda: any(status.get(key, 0) >= last_index
                                   for status in cluster.get_status()[kind][-1:]),
                       f"the last of the {kind} has a {key} of {last_index}")
            return time.monotonic() - start_time

        return {
            "catch-up": time_process(lambda: cluster.start_nodes(REPLICAS[-1]), "replicas",
                                     "committed_index"),
            "subscriber": time_command([options.bin_directory / "replay_benchmark",
                                        cluster.directory]),
            "echoing engine": time_process(
                lambda: start_engine(cluster, len(REPLICAS) - 1, program="echo_engine"), "engines",
                "applied_index"),
            "verify": time_command([cluster.program, "verify", cluster.directory])}


def measure_behind_commit(options: Options) -> Figures:
    """The times of a short log are those of the readers' starts, and are subtracted."""
    start_seconds = time_readers(options, SHORT_ORDER_COUNT)
    order_count = REPLAYED_ORDER_COUNT - SHORT_ORDER_COUNT
    return {f"{name}, M/s": order_count / (seconds - start_seconds[name]) / 1e6
            for name, seconds in time_readers(options, REPLAYED_ORDER_COUNT).items()}


def measure_disk(options: Options) -> Figures:
    """One replica has the disk of /var/tmp to itself, and the others use tmpfs."""
    lines = subprocess.check_output(
        [sys.executable, REPOSITORY / "bench/storage/measure_disk_durability.py", "--program",
         options.bin_directory / "slotlog", "--rates", str(options.rate), "--duration",
         str(options.duration)], text=True, env=os.environ | {"TMPDIR": "/var/tmp"}).splitlines()
    print(*lines, sep="\n", file=sys.stderr)
    return {"committed, M/s": float(lines[-1].split()[2].removesuffix("/s")) / 1e6,
            "p50, bare syncs": float(lines[-1].partition("(")[2].split()[0])}


ROWS: dict[str, Callable[[Options], Figures]] = {
    "standard": measure_standard,
    "client-per-firm": lambda options: get_latencies(
        run_load(replace(options, has_client_per_firm=True))),
    "5m-mix": lambda options: get_latencies(run_load(replace(options, rate=5_000_000))),
    "10m-small": lambda options: get_latencies(
        run_load(replace(options, rate=10_000_000, payload_size=64))),
    "highest": measure_highest_rate,
    "highest-client-per-firm": lambda options: measure_highest_rate(
        replace(options, has_client_per_firm=True)),
    "large": measure_large_orders,
    "beside-large": measure_beside_large_orders,
    "burst": measure_burst,
    "after-silence": lambda options: {"latency, us": measure_after_silence(options, 1, "p50_us")},
    "2000-sessions": lambda options: {
        "p99, us": measure_after_silence(replace(options, firm_count=2000), 2000, "p99_us")},
    "replica-down": lambda options: get_latencies(run_load(options, is_replica_down=True)),
    "highest-replica-down": lambda options: measure_highest_rate(options, is_replica_down=True),
    "behind-commit": measure_behind_commit,
    "disk": measure_disk,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, metavar="PROGRAM",
                        help="the `slotlog` of each build")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--duration", type=float, default=5, help="seconds")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    cells: dict[str, dict[Path, list[str]]] = defaultdict(lambda: defaultdict(list))
    exit_status = 0
    for row, _, program in itertools.product(arguments.rows, range(arguments.repeat),
                                             arguments.programs):
        options = Options(program.resolve().parent, STANDARD_RATE, settings=tuple(arguments.set),
                          duration=arguments.duration)
        try:
            texts = {f"{row}: {name}": f"{value:.4g}" if value < 1000 else f"{value:.0f}"
                     for name, value in ROWS[row](options).items()}
        except (MeasurementError, subprocess.CalledProcessError) as error:
            texts = {f"{row}: failures": str(error)}
            exit_status = 1
        print(program, texts, file=sys.stderr, flush=True)
        for name, text in texts.items():
            cells[name][program].append(text)
    print("| Measure |", " | ".join(map(str, arguments.programs)), "|")
    print("|---" * (1 + len(arguments.programs)) + "|")
    for name, runs in cells.items():
        print(f"| {name} |", " | ".join(", ".join(runs[path]) for path in arguments.programs), "|")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
