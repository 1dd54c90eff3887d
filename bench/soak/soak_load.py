"""The load of a soak: an order_driver per partition, and consecutive runs of `slotlog bench`."""

import json
import math
import signal
import statistics
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from harness.cluster import Cluster
from harness.process import Process
from soak_options import ENGINE_FIRM_COUNT, SoakOptions

# Covers the catch-up of a wiped replica, for which verification waits.
TIMEOUT_SECONDS = 120
# Gives the partitions about equal rates.
SYMBOL_EXPONENT = 0.5
# One run offers load while another verifies. More would multiply the load on a slow machine.
MAX_RUNNING_BENCHES = 2
# Orders per second. It leaves a generator thread time to catch up after a fault.
RATE_PER_THREAD = 1_000_000


class SoakError(Exception):
    """The cluster broke a promise, or did not recover from a fault."""


@dataclass(frozen=True)
class Round:
    committed_count: int
    refused_count: int
    max_commit_gap_ms: float
    # Medians over the 10 ms windows outside faults; None if there were none.
    p50_us: float | None
    p99_us: float | None


class SoakLoad:
    """A replica's gap after an installation ends only one run's verification of that replica."""

    def __init__(self, cluster: Cluster, partitions: Sequence[Cluster], options: SoakOptions,
                 is_fault_time: Callable[[float], bool]) -> None:
        self.rounds: list[Round] = []
        self._cluster = cluster
        self._options = options
        self._is_fault_time = is_fault_time
        self._benches: list[Process] = []
        self._remaining_seconds = options.duration
        self._round_seconds = 0.0
        # When the newest run's load ends; None until it has started.
        self._round_end_time: float | None = 0.0
        self._drivers = [partition.start_process("order_driver", [
            cluster.bin_directory / "order_driver", partition.directory, "--seed", options.seed,
            "--rate", options.get_partition_rate() * options.engine_share,
            "--duration", 2 * options.duration + 600, "--first-firm", options.firms,
            "--firms", ENGINE_FIRM_COUNT, "--timeout", TIMEOUT_SECONDS])
            for partition in partitions]

    def get_remaining_seconds(self) -> float:
        if self._round_end_time is None:
            return self._remaining_seconds + self._round_seconds
        return self._remaining_seconds + max(0.0, self._round_end_time - time.monotonic())

    def has_running_round(self) -> bool:
        return bool(self._benches)

    def poll_rounds(self) -> None:
        """A run starts when the previous one's load ends, and does not wait for its report."""
        for driver in self._drivers:
            if self._remaining_seconds > 0 and not driver.is_running():
                raise SoakError(f"{driver.name} exited: {driver.read_stderr()[-500:]}")
        if self._round_end_time is None:
            if "started" in self._benches[-1].read_stderr().splitlines():
                self._round_end_time = time.monotonic() + self._round_seconds
        elif (time.monotonic() >= self._round_end_time and self._remaining_seconds > 0
              and len(self._benches) < MAX_RUNNING_BENCHES):
            self._start_round()
        while self._benches and not self._benches[0].is_running():
            self._record_round(self._benches.pop(0))

    def stop_drivers(self) -> list[dict[str, Any]]:
        """Returns each partition's report."""
        for driver in self._drivers:
            driver.send_signal(signal.SIGINT)
        for driver in self._drivers:
            if driver.wait_for_exit(2 * TIMEOUT_SECONDS) != 0:
                raise SoakError(f"{driver.name} failed: {driver.read_stderr()[-500:]}")
        return [json.loads(driver.read_stdout()) for driver in self._drivers]

    def _start_round(self) -> None:
        options = self._options
        self._round_seconds = min(options.round_seconds, self._remaining_seconds)
        self._remaining_seconds -= self._round_seconds
        self._round_end_time = None
        self._benches.append(self._cluster.start_command(
            "bench", "--json", "--rate", options.rate * (1 - options.engine_share),
            "--duration", self._round_seconds, "--firms", options.firms,
            "--seed", options.seed + len(self.rounds) + len(self._benches),
            "--firm-exponent", options.firm_exponent,
            *(["--size", options.size] if options.size else []),
            "--threads", math.ceil(options.rate / RATE_PER_THREAD),
            "--symbol-exponent", SYMBOL_EXPONENT, "--timeout", TIMEOUT_SECONDS))
        self._benches[-1].stdin.close()

    def _record_round(self, bench: Process) -> None:
        if not bench.read_stdout():
            raise SoakError(f"{bench.name} failed: {bench.read_stderr()[-500:]}")
        report = json.loads(bench.read_stdout())
        if report["unknown"] or not report["verified"]:
            raise SoakError(f"{bench.name}: {report['unknown']} unknown, {report['replicas']}")
        bench.stdout_path.unlink()
        windows = [window for window in report["windows"] if window["committed"] and not
                   self._is_fault_time(report["start_unix_ns"] / 1e9 + window["start_ms"] / 1e3)]
        p50_us, p99_us = (statistics.median(window[key] for window in windows) if windows else None
                          for key in ("p50_us", "p99_us"))
        self.rounds.append(Round(report["committed"], report["refused"],
                                 report["max_commit_gap_us"] / 1000, p50_us, p99_us))
