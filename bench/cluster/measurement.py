"""One run of `slotlog bench` on a new local cluster, with the replicas' view events."""

import argparse
import json
import math
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from itertools import count
from pathlib import Path
from typing import Any

from harness.cluster import NODES, REPLICAS, Cluster
from harness.process import Process
from harness.waiting import TIMEOUT_SECONDS

VIEW_EVENT = re.compile(
    r"^(\S+) .* (leaving|sealed|started) view (\d+)( \(leader \d, all replicas)?"
    r"(?:: (?:replica \d is suspect: )?(.*))?", re.MULTILINE)
REPOSITORY = Path(__file__).resolve().parents[2]
START_POLL_SECONDS = 0.0005
# For runs whose logs would not fit under TMPDIR.
RETENTION_SETTING = f"retention_bytes={1 << 30}"


class MeasurementError(Exception):
    """The run failed verification, or the cluster did not reach the expected state."""


@dataclass(frozen=True)
class Options:
    bin_directory: Path
    rate: int
    transport: str = "shm"
    settings: tuple[str, ...] = ()
    duration: float = 5
    firm_count: int = 600
    payload_size: int | None = None
    # Replaces the rate, the duration and the payload size.
    trace_path: Path | None = None
    has_connection_per_firm: bool = False
    has_client_per_firm: bool = False
    has_timeline: bool = False
    # Of each core's time, from the start of the load.
    stolen_share: float = 0
    # `slotlog bench --timeout`.
    timeout: float = 10
    kills_memnode: bool = False
    prints_logs: bool = False


def add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--transport", choices=["shm", "network"], default="shm")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--client-per-firm", action="store_true")
    parser.add_argument("--steal", type=float, default=0, metavar="SHARE",
                        help="run steal_cycles with this share beside the load; needs root")
    parser.add_argument("--kill-memnode", action="store_true", help="before the load starts")
    parser.add_argument("--print-logs", action="store_true", help="print every process's log")


def make_options(arguments: argparse.Namespace, **fields: Any) -> Options:
    """`arguments` has those of add_common_arguments()."""
    return Options(bin_directory=arguments.bin_directory.resolve(), transport=arguments.transport,
                   settings=tuple(arguments.set), has_client_per_firm=arguments.client_per_firm,
                   stolen_share=arguments.steal, kills_memnode=arguments.kill_memnode,
                   prints_logs=arguments.print_logs, **fields)


@dataclass(frozen=True)
class ViewEvent:
    """One line of a replica's log."""
    offset: float
    verb: str
    view: int
    is_full: bool
    # Empty unless the verb is "leaving".
    reason: str


@dataclass(frozen=True)
class Interval:
    """One element of the report's timeline."""
    offset: float
    committed_count: int
    max_latency_us: float


class Measurement:
    """Offsets are seconds since `slotlog bench` scheduled its first order."""

    def __init__(self, cluster: Cluster, options: Options) -> None:
        self.cluster = cluster
        self.report: dict[str, Any] = {}
        self.view_events: list[ViewEvent] = []
        if options.kills_memnode:
            cluster.kill_nodes("memnode-0")
        self._duration = options.duration
        self._bench = self._start_bench(options)
        self._start_time = time.time()
        self._steal_process = cluster.start_process("steal_cycles", [
            options.bin_directory / "steal_cycles", "--share", options.stolen_share,
            "--duration", math.ceil(options.duration)]) if options.stolen_share else None

    def _start_bench(self, options: Options) -> Process:
        arguments: list[object] = ["--json", "--timeout", options.timeout]
        if options.trace_path:
            arguments += ["--trace", options.trace_path]
        else:
            arguments += ["--rate", options.rate, "--duration", options.duration,
                          "--firms", options.firm_count]
        if options.payload_size and not options.trace_path:
            arguments += ["--size", options.payload_size]
        if options.has_connection_per_firm:
            arguments.append("--connection-per-firm")
        if options.has_client_per_firm:
            arguments.append("--client-per-firm")
        if options.has_timeline:
            arguments += ["--timeline", options.duration]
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
        self._bench.wait_for_exit(5 * (TIMEOUT_SECONDS + self._duration))
        if self._steal_process and self._steal_process.wait_for_exit() != 0:
            raise MeasurementError(self._steal_process.read_stderr())
        self.report = report = json.loads(self._bench.read_stdout())
        self.view_events = self._read_view_events()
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

    def list_intervals(self, start: float, end: float) -> list[Interval]:
        """Requires Options.has_timeline."""
        timeline = self.report["timeline"]
        first_offset = self.report["start_unix_ns"] / 1e9 - self._start_time
        offsets = (first_offset + index * timeline["interval_us"] / 1e6 for index in count())
        return [Interval(*row)
                for row in zip(offsets, timeline["committed"], timeline["max_latency_us"])
                if start <= row[0] < end]

    def _read_view_events(self) -> list[ViewEvent]:
        events = (ViewEvent(datetime.fromisoformat(timestamp).timestamp() - self._start_time, verb,
                            int(view), bool(all_replicas), reason)
                  for path in self.cluster.log_directory.glob("*-replica-?.stderr")
                  for timestamp, verb, view, all_replicas, reason in VIEW_EVENT.findall(
                      path.read_text()))
        return sorted(events, key=lambda event: event.offset)

    def list_view_starts(self, start: float, end: float) -> list[ViewEvent]:
        """Each view's start at its last member."""
        views = {event.view: event for event in self.view_events if event.verb == "started"}
        return [view for _, view in sorted(views.items()) if start <= view.offset < end]


def time_command(command: list[object], stdin: bytes = b"") -> float:
    """Returns seconds, and discards the output."""
    start_time = time.monotonic()
    subprocess.run(list(map(str, command)), input=stdin, stdout=subprocess.DEVNULL, check=True,
                   timeout=5 * TIMEOUT_SECONDS)
    return time.monotonic() - start_time


@contextmanager
def create_cluster(options: Options, *settings: str) -> Iterator[Cluster]:
    """A cluster with default settings plus `settings`, whose nodes are not started."""
    cluster = Cluster(options.bin_directory, Path(tempfile.mkdtemp()), options.transport)
    try:
        cluster.read_output("init", "--firms", options.firm_count, "--transport", options.transport,
                            *(f"--set={setting}" for setting in options.settings + settings))
        yield cluster
    finally:
        if options.prints_logs:
            print(*sorted(f"{line} ({path.stem})" for path in cluster.log_directory.glob("*.stderr")
                          for line in path.read_text().splitlines()), sep="\n")
        cluster.release_resources(keeps_files=False)


@contextmanager
def start_measurement(options: Options, *settings: str) -> Iterator[Measurement]:
    """Starts a new cluster, and then the load."""
    with create_cluster(options, *settings) as cluster:
        cluster.start_nodes(*NODES)
        cluster.wait_for_full_view()
        cluster.wait_for_memnodes()
        yield Measurement(cluster, options)
