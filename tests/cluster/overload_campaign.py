"""Backlogs from an overload or from stalls. `make campaign` runs it, and it needs an idle host."""

import json
import os
import statistics
import time
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import REPLICAS, Cluster
from harness.load_campaign import start_with_product_defaults
from harness.process import Process
from harness.waiting import wait_until

STANDARD_FIRM_COUNT = 600
STANDARD_RATE = 1_500_000
STANDARD_SECONDS = 35
BUSY_FIRM_COUNT = 200
OVERLOAD_SECONDS = 5
MAX_RECOVERY_SECONDS = 1
# The p50 of an idle host varies by less.
MAX_P50_FACTOR = 1.5
MAX_INITIAL_P50_US = 200
MAX_SHARE_FACTOR = 2
# Of all cores together, while the faulty firm runs.
MAX_STEAL_SECONDS = 0.7
MAX_P99_WITH_STALLS_US = 20_000
# Bounds the memory that a case takes.
RETENTION_SETTINGS = {"retention_bytes": 6 << 30, "segment_bytes": 64 << 20}


class SlowAnswerError(AssertionError):
    pass


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def start_bench(cluster: Cluster, *arguments: object) -> Process:
    bench = cluster.start_command("bench", "--json", *arguments)
    wait_until(lambda: "started" in bench.read_stderr(), "the benchmark has started")
    return bench


def start_busy_firms(cluster: Cluster, rate: float, seconds: float) -> Process:
    return start_bench(cluster, "--first-firm", STANDARD_FIRM_COUNT, "--firms", BUSY_FIRM_COUNT,
                       "--firm-exponent", 0, "--size", 64, "--rate", int(rate), "--duration",
                       seconds, "--threads", 6 if cluster.transport == "shm" else 2)


def read_report(bench: Process) -> dict[str, Any]:
    assert bench.wait_for_exit(120) == 0, bench.read_stdout()[:1500] + bench.read_stderr()
    return dict(json.loads(bench.read_stdout()))


def get_p50_us(report: dict[str, Any], start_seconds: float) -> float:
    """The median over the windows of one second."""
    values = [window["p50_us"] for window in report["windows"]
              if 0 <= window["start_ms"] / 1000 - start_seconds < 1]
    assert len(values) >= 99, f"the run ends before {start_seconds + 1:.1f} s"
    return float(statistics.median(values))


def start_cluster(cluster: Cluster) -> None:
    start_with_product_defaults(cluster, STANDARD_FIRM_COUNT + BUSY_FIRM_COUNT,
                                **RETENTION_SETTINGS)


def measure_spare_rate(cluster: Cluster) -> float:
    """The backlog takes over a second to drain, so the write-ahead buffer cannot hide the disk."""
    return float(read_report(start_busy_firms(cluster, 50_000_000, 0.3))["throughput"])


@pytest.mark.parametrize("transport", ["shm", "network"])
@pytest.mark.parametrize("fault", ["none", "pause_leader", "restart_leader"])
def test_latency_returns_after_an_overload(cluster: Cluster, fault: str) -> None:
    start_cluster(cluster)
    standard_bench = start_bench(cluster, "--firms", STANDARD_FIRM_COUNT, "--rate", STANDARD_RATE,
                                 "--duration", STANDARD_SECONDS)
    time.sleep(2)
    capacity = measure_spare_rate(cluster) + STANDARD_RATE
    leader = REPLICAS[cluster.find_leader()]
    busy_bench = start_busy_firms(cluster, 2 * capacity - STANDARD_RATE, OVERLOAD_SECONDS)
    time.sleep(OVERLOAD_SECONDS / 2)
    if fault == "pause_leader":
        cluster.nodes[leader].pause()
        time.sleep(0.3)
        cluster.nodes[leader].resume()
    elif fault == "restart_leader":
        cluster.kill_nodes(leader)
        cluster.start_nodes(leader)

    busy, standard = read_report(busy_bench), read_report(standard_bench)
    end_ms = (busy["start_unix_ns"] - standard["start_unix_ns"]) / 1e6 + busy["elapsed_s"] * 1e3
    # The standard workload's busiest firms exceed their share, so they have a backlog too.
    drain_seconds = max(window["start_ms"] / 1e3 + window["p99_us"] / 1e6
                        for window in standard["windows"] if window["start_ms"] <= end_ms)
    p50s_us = [round(get_p50_us(standard, second)) for second in range(STANDARD_SECONDS)]
    print(f"{capacity=:.0f} {drain_seconds=:.1f} {p50s_us=}")
    assert busy["elapsed_s"] > 1.3 * OVERLOAD_SECONDS, "the load was no overload"
    initial_p50_us = get_p50_us(standard, 0.5)
    assert initial_p50_us <= MAX_INITIAL_P50_US, "the host was not idle"
    assert (get_p50_us(standard, drain_seconds + MAX_RECOVERY_SECONDS)
            <= MAX_P50_FACTOR * initial_p50_us)


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("session_count", [1, 8])
def test_firm_that_ignores_its_credit_gains_no_share(cluster: Cluster, session_count: int) -> None:
    measured_seconds = 2
    start_cluster(cluster)
    capacity = measure_spare_rate(cluster)
    busy_bench = start_busy_firms(cluster, 2 * capacity, measured_seconds + 0.5)
    initial_steal_seconds = read_steal_seconds()
    faulty_client = cluster.start_process("faulty-client", [
        cluster.bin_directory / "slotlog-faulty-client", cluster.directory, "--firm", 0,
        "--sessions", session_count, "--behavior", "full-window", "--duration", measured_seconds])
    assert faulty_client.wait_for_exit() == 0, faulty_client.read_stderr()
    steal_seconds = read_steal_seconds() - initial_steal_seconds
    faulty_rate = int(faulty_client.read_stdout()) / measured_seconds
    fairness = read_report(busy_bench)["fairness"]
    print(f"{capacity=:.0f} {faulty_rate=:.0f} {steal_seconds=:.1f} {fairness=}")
    max_rate = MAX_SHARE_FACTOR * fairness["busy_rate"]["median"]
    if session_count > 1 and faulty_rate > max_rate and steal_seconds > MAX_STEAL_SECONDS:
        pytest.xfail(f"with {steal_seconds=:.1f}, the lanes set no credit for much of the overload")
    assert faulty_rate <= max_rate


@pytest.mark.xfail(reason="the busiest firm's window does not carry its rate after most stalls",
                   raises=SlowAnswerError, strict=False)
@pytest.mark.parametrize("transport", ["network"])
def test_gateway_answers_promptly_on_a_host_that_withholds_cycles(cluster: Cluster) -> None:
    seconds = 10
    bench = cluster.start_process("bench", [
        cluster.program, "bench", "--json", "--transport", cluster.transport, "--interface",
        "gateway", "--duration", seconds])
    wait_until(lambda: "started" in bench.read_stderr(), "the benchmark has started")
    stalls = cluster.start_process("steal_cycles", [
        cluster.bin_directory / "steal_cycles", "--share", 0.05, "--duration", seconds])
    report = read_report(bench)
    assert stalls.wait_for_exit() == 0, stalls.read_stderr()
    if report["latency_us"]["p99"] > MAX_P99_WITH_STALLS_US:
        raise SlowAnswerError(f"expected a p99 of at most {MAX_P99_WITH_STALLS_US} us, got "
                              f"{report['latency_us']}")
