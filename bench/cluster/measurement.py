"""One run of `slotlog bench` on a new local cluster, with the replicas' view events."""

import json
import re
import statistics
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from harness.cluster import NODES, REPLICAS, Cluster
from harness.process import Process
from harness.waiting import TIMEOUT_SECONDS

VIEW_START = re.compile(r"^(\S+) .* started view (\d+) \(leader \d, (all replicas)?", re.MULTILINE)
START_POLL_SECONDS = 0.0005


class MeasurementError(Exception):
    """The run failed verification, or the cluster did not reach the expected state."""


@dataclass(frozen=True)
class Options:
    bin_directory: Path
    transport: str
    settings: tuple[str, ...]
    rate: int
    duration: float
    firm_count: int
    payload_size: int | None
    has_connection_per_firm: bool
    prints_logs: bool


@dataclass(frozen=True)
class ViewStart:
    # Seconds since offset 0 of the load, at the last member to start the view.
    offset: float
    is_full: bool


class Measurement:
    """Offsets are seconds since `slotlog bench` scheduled its first order."""

    def __init__(self, cluster: Cluster, options: Options) -> None:
        self.cluster = cluster
        self.report: dict[str, Any] = {}
        self._bench = self._start_bench(options)
        self._start_time = time.time()

    def _start_bench(self, options: Options) -> Process:
        arguments: list[object] = ["--json", "--rate", options.rate, "--duration", options.duration,
                                   "--firms", options.firm_count]
        if options.payload_size:
            arguments += ["--size", options.payload_size]
        if options.has_connection_per_firm:
            arguments.append("--connection-per-firm")
        bench = self.cluster.start_command("bench", *arguments)
        # wait_until polls too slowly to locate a 10 ms window.
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while "started" not in bench.read_stderr().splitlines():
            if not bench.is_running() or time.monotonic() > deadline:
                raise MeasurementError(f"bench did not start: {bench.read_stderr()[-200:]}")
            time.sleep(START_POLL_SECONDS)
        return bench

    def get_offset(self) -> float:
        return time.time() - self._start_time

    def sleep_until(self, offset: float) -> None:
        time.sleep(max(0.0, offset - self.get_offset()))

    def wait_for_report(self, allows_refusals: bool = False) -> None:
        """Requires that every order committed, and was verified on every running replica."""
        self._bench.wait_for_exit(5 * TIMEOUT_SECONDS)
        self.report = report = json.loads(self._bench.read_stdout())
        for name, replica in zip(REPLICAS, report["replicas"]):
            if name in self.cluster.nodes and replica["verdict"] != "verified":
                raise MeasurementError(f"{name} is {replica['verdict']}: {replica['reason']}")
        if report["unknown"] or (report["refused"] and not allows_refusals):
            raise MeasurementError(f"{report['refused']} refused, {report['unknown']} unknown")

    def list_windows(self, start: float, end: float) -> list[dict[str, Any]]:
        return [window for window in self.report["windows"]
                if start * 1000 <= window["start_ms"] < end * 1000]

    def compute_window_median(self, key: str, start: float, end: float) -> float:
        return float(statistics.median(window[key] for window in self.list_windows(start, end)))

    def list_view_starts(self, start: float, end: float) -> list[ViewStart]:
        views: dict[int, ViewStart] = {}
        for path in self.cluster.log_directory.glob("*-replica-?.stderr"):
            for timestamp, view, all_replicas in VIEW_START.findall(path.read_text()):
                offset = datetime.fromisoformat(timestamp).timestamp() - self._start_time
                if int(view) not in views or views[int(view)].offset < offset:
                    views[int(view)] = ViewStart(offset, bool(all_replicas))
        return [view for _, view in sorted(views.items()) if start <= view.offset < end]


@contextmanager
def start_measurement(options: Options, *settings: str) -> Iterator[Measurement]:
    """Starts a cluster with default settings plus `settings`, and then the load."""
    cluster = Cluster(options.bin_directory, Path(tempfile.mkdtemp()), options.transport)
    try:
        cluster.read_output("init", "--firms", options.firm_count, "--transport", options.transport,
                            *(f"--set={setting}" for setting in options.settings + settings))
        cluster.start_nodes(*NODES)
        cluster.wait_for_full_view()
        cluster.wait_for_memnodes()
        yield Measurement(cluster, options)
    finally:
        if options.prints_logs:
            print(*sorted(f"{line} ({path.stem})" for path in cluster.log_directory.glob("*.stderr")
                          for line in path.read_text().splitlines()), sep="\n")
        cluster.release_resources(keeps_files=False)
