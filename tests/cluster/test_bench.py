"""The accounting of `slotlog bench`, with and without faults."""

import json
import signal
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import Cluster
from harness.process import Process
from harness.routing import kill_replicas, start_market
from harness.waiting import wait_until

TRACE_HEADER = "offset_ns,firm_id,payload_size\n"


def start_bench(cluster: Cluster, *arguments: object) -> Process:
    bench = cluster.start_command("bench", "--json", *arguments)
    wait_until(lambda: "started" in bench.read_stderr().splitlines(), "bench has started")
    return bench


def read_report(bench: Process, exit_status: int) -> dict[str, Any]:
    assert bench.wait_for_exit() == exit_status, bench.read_stderr()
    report: dict[str, Any] = json.loads(bench.read_stdout())
    assert report["submitted"] == report["committed"] + report["refused"] + report["unknown"]
    for rows in (report["windows"], report["firms"]):
        assert sum(row["committed"] for row in rows) == report["committed"]
    return report


def test_trace_burst_beyond_the_session_window_commits(cluster: Cluster, tmp_path: Path) -> None:
    trace = tmp_path / "trace.csv"
    trace.write_text(TRACE_HEADER + "0,1,4096\n" * 100 + "0,5,1\n" * 1000 + "45000000,1,64\n")
    cluster.start()
    report = read_report(start_bench(cluster, "--trace", trace, "--threads", 2), 0)
    assert [window["committed"] for window in report["windows"]] == [1100, 0, 0, 0, 1]
    assert [(firm["id"], firm["committed"]) for firm in report["firms"]] == [(1, 101), (5, 1000)]
    assert [replica["verdict"] for replica in report["replicas"]] == ["verified"] * 3
    # Most orders of the burst exceed their session's window.
    assert 0 < report["back_pressure_us"]["p50"] <= report["submit_delay_us"]["max"]


def test_client_per_firm(cluster: Cluster, tmp_path: Path) -> None:
    trace = tmp_path / "trace.csv"
    trace.write_text(TRACE_HEADER + "".join(f"{row * 10**6},{row % 6},64\n" for row in range(300)))
    cluster.start()
    report = read_report(start_bench(cluster, "--trace", trace, "--client-per-firm"), 0)
    assert [firm["committed"] for firm in report["firms"]] == [50] * 6
    # On the network, only a stall of the host can fill a client's congestion window: its initial
    # 2 KiB hold a firm's orders of 60 ms, and no latency below 20 ms reduces it.
    if cluster.transport == "shm" or report["latency_us"]["max"] < 20_000:
        assert report["back_pressure_us"]["max"] == 0
        assert report["generator_lag_us"] == report["submit_delay_us"]


def test_every_scheduled_order_is_reported_without_a_quorum(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    trace = tmp_path / "trace.csv"
    trace.write_text(TRACE_HEADER + "".join(f"{index * 10**6},0,64\n" for index in range(3000)))
    cluster.start()
    bench = start_bench(cluster, "--trace", trace, "--timeout", 3)
    cluster.kill_nodes("replica-1", "replica-2")
    report = read_report(bench, 1)
    assert report["submitted"] == 3000 and report["refused"] > 0
    assert [replica["verdict"] for replica in report["replicas"][1:]] == ["unreachable"] * 2


def test_market_routes_a_trace_by_symbol(cluster: Cluster, tmp_path: Path) -> None:
    trace = tmp_path / "trace.csv"
    # XXH64 of "AAPL" is even, and that of "2" odd.
    trace.write_text("symbol_id," + TRACE_HEADER + "AAPL,0,1,64\n" * 30 + "2.0,0,1,64\n" * 5
                     + "2,0,2,64\n" * 7)
    start_market(cluster)
    report = read_report(start_bench(cluster, "--trace", trace, "--threads", 1), 0)
    assert [partition["committed"] for partition in report["partitions"]] == [30, 12]
    assert [(firm["id"], firm["committed"]) for firm in report["firms"]] == [(1, 35), (2, 7)]
    assert [replica["verdict"] for replica in report["replicas"]] == ["verified"] * 6

    runs = [start_bench(cluster, "--rate", 2000, "--duration", 0.2, "--first-firm", firm,
                        "--firms", 4) for firm in (0, 4)]
    for run in runs:
        assert all(partition["committed"] > 0 for partition in read_report(run, 0)["partitions"])

    kill_replicas(cluster, 1)
    report = read_report(start_bench(cluster, "--trace", trace, "--timeout", 5), 1)
    assert [(partition["submitted"], partition["committed"], partition["verified"])
            for partition in report["partitions"]] == [(30, 30, True), (12, 0, False)]

    trace.write_text(TRACE_HEADER + "0,1,64\n")
    result = cluster.run_command("bench", "--trace", trace)
    assert result.returncode == 2 and "no column symbol_id" in result.stderr


def test_interrupt_prints_a_partial_report(cluster: Cluster) -> None:
    cluster.start()
    bench = start_bench(cluster, "--rate", 1000, "--duration", 100)
    bench.send_signal(signal.SIGINT)
    assert not read_report(bench, 1)["verified"]


@pytest.mark.parametrize(("row", "cause"), [("0,0,4097", "payload_size"), ("0,9999,64", "9999")])
def test_bad_trace_is_an_input_error(cluster: Cluster, tmp_path: Path, row: str,
                                     cause: str) -> None:
    trace = tmp_path / "trace.csv"
    trace.write_text(TRACE_HEADER + row)
    cluster.initialize()
    result = cluster.run_command("bench", "--trace", trace)
    assert result.returncode == 2 and cause in result.stderr
