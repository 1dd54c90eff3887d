"""A market with engines and a gateway under load, sampled while its caller injects faults."""

import json
import os
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import Any

from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engine
from harness.gateway import Gateway
from harness.hosts import list_children
from harness.partition_cluster import list_partitions, start_partitions
from harness.process import Process
from soak_gateway import GatewayUser
from soak_load import SoakError, SoakLoad
from soak_options import ENGINE_FIRM_COUNT, SoakOptions

POLL_SECONDS = 0.01
SAMPLE_SECONDS = 1.0
RECOVERY_TIMEOUT_SECONDS = 180.0
# The latency of this long after a recovery still counts as part of the fault.
SETTLING_SECONDS = 0.5
# No fault restarts this replica, its engine or its memory node, so they show any leak.
CONTROL_ID = 0
CONTROL_NODES = tuple(f"{role}-{CONTROL_ID}" for role in ("replica", "engine", "memnode"))


@dataclass(frozen=True)
class Sample:
    resident_bytes: dict[str, int]
    descriptor_counts: dict[str, int]
    disk_bytes: int


def sum_file_sizes(directory: Path) -> int:
    byte_count = 0
    with suppress(FileNotFoundError):
        for path in directory.rglob("*"):
            with suppress(FileNotFoundError):
                byte_count += path.stat().st_size
    return byte_count


def read_resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def skip_log(cluster: Cluster, entry_count: int) -> None:
    if entry_count > 0:
        process = cluster.start_process("skip_log", [
            cluster.bin_directory / "skip_log", cluster.directory, "--entries", entry_count,
            "--batches", entry_count, "--engines"])
        if process.wait_for_exit() != 0:
            raise SoakError(f"skip_log failed: {process.read_stderr()}")


def read_engine_report(cluster: Cluster, replica_id: int) -> dict[str, Any]:
    """The latest complete line; empty before the first."""
    lines = cluster.nodes[f"engine-{replica_id}"].read_stdout().split("\n")[1:-1]
    return dict(json.loads(lines[-1])) if lines else {}


class SoakRun:
    def __init__(self, market: Cluster, options: SoakOptions) -> None:
        self.market = market
        self.options = options
        self.samples: list[Sample] = []
        self.fault_counts: Counter[str] = Counter()
        self.max_recovery_seconds: dict[str, float] = {}
        self._fault_intervals: list[tuple[float, float]] = []
        self._next_sample_time = 0.0
        self._start_time = time.monotonic()
        gateway_firm = options.firms + ENGINE_FIRM_COUNT
        market.read_output("init", "--firms", gateway_firm + 1, "--partitions", options.partitions,
                           "--transport", options.transport,
                           *(f"--set={setting}" for setting in options.list_settings()))
        self.partitions = list_partitions(market)
        for partition in self.partitions:
            skip_log(partition, options.first_index - 1)
        start_partitions(self.partitions)
        for partition, replica_id in product(self.partitions, REPLICA_IDS):
            self.start_engine(partition, replica_id)
        market.wait_until_healthy()
        gateway = Gateway(market)
        self.users = [GatewayUser(gateway.port + partition.number,
                                  gateway.get_credentials(gateway_firm))
                      for partition in self.partitions]
        # On a market, the gateway runs one child process for each partition.
        gateway_pids = list_children(gateway.process) or [gateway.process.pid]
        self.control_pids = {f"gateway-{number}": pid for number, pid in enumerate(gateway_pids)}
        self.control_pids |= {f"{partition.number}/{node}": partition.nodes[node].pid
                              for partition, node in product(self.partitions, CONTROL_NODES)}
        self.load = SoakLoad(market, self.partitions, options, self.is_fault_time)

    def start_engine(self, cluster: Cluster, replica_id: int) -> None:
        cluster.nodes[f"engine-{replica_id}"] = start_engine(
            cluster, replica_id, *self.options.list_engine_arguments())

    def log_progress(self, text: str) -> None:
        print(f"{time.monotonic() - self._start_time:7.1f} s  {text}", file=sys.stderr, flush=True)

    def wait_for(self, seconds: float) -> None:
        """Keeps the load and the sampling going."""
        end_time = time.monotonic() + seconds
        while (remaining := end_time - time.monotonic()) > 0:
            time.sleep(min(remaining, POLL_SECONDS))
            self._poll_cluster()

    def wait_until(self, condition: Callable[[], object], description: str) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                raise SoakError(f"waited {RECOVERY_TIMEOUT_SECONDS} s until {description}")
            self.wait_for(0.2)

    def wait_for_command(self, command: Process) -> None:
        self.wait_until(lambda: not command.is_running(), f"{command.name} has exited")
        if command.wait_for_exit() != 0:
            raise SoakError(f"{command.name} failed: {command.read_stderr()[-500:]}")

    def run_fault(self, name: str, inject_fault: Callable[[], None]) -> None:
        """`inject_fault` also ends the fault. Returns once the cluster has recovered."""
        start_time = time.time()
        self._fault_intervals.append((start_time, float("inf")))
        inject_fault()
        end_time = time.time()
        self.wait_until(lambda: all(map(self._has_recovered, self.partitions)),
                        f"the market has recovered from {name}")
        seconds = time.time() - end_time
        self._fault_intervals[-1] = (start_time, time.time() + SETTLING_SECONDS)
        self.fault_counts[name] += 1
        self.max_recovery_seconds[name] = max(self.max_recovery_seconds.get(name, 0), seconds)
        self.log_progress(f"recovered in {seconds:.1f} s")

    def is_fault_time(self, wall_time: float) -> bool:
        return any(start <= wall_time < end for start, end in self._fault_intervals)

    def _has_recovered(self, cluster: Cluster) -> bool:
        status = cluster.get_status()
        if not (all(replica.get("path") == "fast" for replica in status["replicas"])
                and all(node["ready"] for node in status["memnodes"])):
            return False
        # An engine reports once a second.
        min_index = max(0, status["replicas"][CONTROL_ID]["committed_index"]
                        - 3 * self.options.get_partition_rate())
        return all(read_engine_report(cluster, replica_id).get("applied_index", -1) >= min_index
                   for replica_id in REPLICA_IDS)

    def _poll_cluster(self) -> None:
        for cluster in (self.market, *self.partitions):
            cluster.check_nodes_are_running()
        for user in self.users:
            user.check_answers()
        round_count = len(self.load.rounds)
        self.load.poll_rounds()
        for finished_round in self.load.rounds[round_count:]:
            self.log_progress(str(finished_round))
        if time.monotonic() < self._next_sample_time:
            return
        self._next_sample_time = time.monotonic() + SAMPLE_SECONDS
        pids = self.control_pids.items()
        self.samples.append(Sample(
            {name: read_resident_bytes(pid) for name, pid in pids},
            {name: len(os.listdir(f"/proc/{pid}/fd")) for name, pid in pids},
            sum_file_sizes(self.market.directory)))
