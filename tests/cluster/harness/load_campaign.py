"""One cluster under the standard workload, with a record of every order and every delivery."""

import json
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from itertools import count, pairwise
from pathlib import Path
from random import Random
from typing import Literal

from harness.clocks import set_clock_offset, start_with_offset_clock
from harness.cluster import NODES, REPLICAS, Cluster
from harness.engines import EngineSet, start_engine
from harness.faults import OUTAGE_SECONDS, FaultInjector
from harness.gateway import Gateway
from harness.gateway_recorder import GatewayRecorder
from harness.load_checker import find_load_violations, summarize_faults
from harness.load_planting import find_missed_load_plants
from harness.load_record import (CRASHED_SUFFIX, ENTRY_TYPE, ORDER_TYPE, Fault, Status,
                                 read_load_record, read_records)
from harness.process import Process
from harness.waiting import wait_until

ATTACK_SECONDS = 1.0
# From the sight of a full view after an outage until no client may refuse an order.
MAX_RECONNECTION_SECONDS = 1.0
RATE_PER_CLIENT_PROCESS = 250_000
CRASHING_FIRM_COUNT = 4
MIN_CORES_FOR_SPINNING = 16
# Not the busiest firm, whose delay would show in the totals.
CENSORED_FIRM = 3


@dataclass(frozen=True)
class LoadOptions:
    rate: int
    firm_count: int
    max_latency_seconds: float


def start_with_product_defaults(cluster: Cluster, firm_count: int, **settings: object) -> None:
    """Unlike `Cluster.start`, changes no setting but `settings`."""
    cluster.read_output("init", "--firms", firm_count, "--transport", cluster.transport,
                        *(f"--set={key}={value}" for key, value in settings.items()))
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()


class LoadEngines(EngineSet):
    def __init__(self, cluster: Cluster, record_directory: Path, snapshot_interval: int) -> None:
        self._record_directory = record_directory
        self._snapshot_interval = snapshot_interval
        self._numbers = count()
        self._paths: dict[int, Path] = {}
        super().__init__(cluster)

    def wait_for_index(self, index: int) -> None:
        def has_received() -> bool:
            self._check_programs_are_running()
            return all(read_records(self._paths[replica_id], ENTRY_TYPE, 1)["index"].sum() >= index
                       for replica_id in self._running_engines)

        wait_until(has_received, f"the engines have received index {index}")

    def stop_engines(self) -> None:
        for process in self._running_engines.values():
            assert process.terminate() == 0, f"{process.name}: {process.read_stderr()}"

    def _start_process(self, replica_id: int, is_recorded: bool) -> Process:
        suffix = "received" if is_recorded else "ignored"
        path = self._record_directory / f"engine-{replica_id}.{next(self._numbers)}.{suffix}"
        self._paths[replica_id] = path
        return start_engine(self._cluster, replica_id, "--output", path, "--snapshot-interval",
                            self._snapshot_interval, program="load_engine")


class LoadCampaign(FaultInjector):
    """The firms after those of the workload are the crashing ones, and then the gateway's."""

    _engines: LoadEngines

    def __init__(self, cluster: Cluster, random: Random, options: LoadOptions,
                 **settings: object) -> None:
        self._options = options
        self._directory = cluster.directory.parent / "record"
        self._directory.mkdir()
        self._gateway_firm = options.firm_count + CRASHING_FIRM_COUNT
        start_with_product_defaults(cluster, self._gateway_firm + 1, **settings)
        super().__init__(cluster, random, LoadEngines(cluster, self._directory, options.rate))
        self._faults: list[Fault] = []
        self._full_view_ns = 0
        self._numbers = count()
        self._answered_indexes: list[int] = []
        self._clients: dict[Path, Process] = {}

    def start_load(self) -> None:
        """Call once, before any fault."""
        options = self._options
        self._gateway = Gateway(self._cluster)
        self._user = self._log_in()
        shard_count = -(-options.rate // RATE_PER_CLIENT_PROCESS)
        spin = ["--spin"] if len(os.sched_getaffinity(0)) >= MIN_CORES_FOR_SPINNING else []
        seed = self._random.getrandbits(32)
        for shard in range(shard_count):
            sharing = ["--share-links"] if shard % 2 == 0 else []
            self._start_client("--rate", options.rate, "--firms", options.firm_count, "--seed",
                               seed, "--shards", shard_count, "--shard", shard, *spin, *sharing)
        self._crashing_path = self._start_crashing_client()
        self._wait_for_commits()
        with self.record_fault("none"):
            time.sleep(ATTACK_SECONDS / 4)

    @contextmanager
    def record_fault(self, name: str,
                     kind: Literal["tolerated", "outage"] = "tolerated") -> Iterator[None]:
        """The interval lasts until the cluster has recovered. The load outlasts an outage."""
        start_ns = time.time_ns()
        yield
        self._wait_for_recovery()
        if kind == "outage" and not self._user.is_connected():
            self._replace_user()
        self._faults.append(Fault(name, start_ns, time.time_ns(), kind,
                                  self._full_view_ns + int(MAX_RECONNECTION_SECONDS * 1e9)))
        if kind == "outage":
            self._commit_for(MAX_RECONNECTION_SECONDS + ATTACK_SECONDS / 4)

    def run_adversary(self, replica: str, behavior: str) -> None:
        """A client crashes during the lie. The liar is then wiped and restarted."""
        adversary = self._start_liar(replica, behavior, CENSORED_FIRM)
        role = "leader" if REPLICAS[self._cluster.find_leader()] == replica else "follower"
        start_ns = time.time_ns()
        adversary.send_signal(signal.SIGUSR1)
        self._commit_for(ATTACK_SECONDS)
        self._replace_crashing_client()
        self._commit_for(ATTACK_SECONDS / 2)
        self._faults.append(Fault(f"{behavior} as {role}", start_ns, time.time_ns()))
        self.wipe_replica(replica)

    def step_clock(self, replica: str) -> None:
        """Its wall clock is wrong by an hour, in one direction and then in the other."""
        replica_id = REPLICAS.index(replica)
        self._cluster.kill_nodes(replica)
        set_clock_offset(self._cluster, 0, replica_id)
        start_with_offset_clock(self._cluster, replica_id)
        for offset_seconds in self._random.sample([-3600, 3600], 2):
            self._wait_for_recovery()
            self._cluster.run_command("hand-over", "--replica", replica_id, "--timeout", 2)
            set_clock_offset(self._cluster, offset_seconds, replica_id)
            self._commit_for(ATTACK_SECONDS / 2)
            set_clock_offset(self._cluster, 0, replica_id)

    def crash_clients(self, replica: str) -> None:
        """A client and the gateway die with orders outstanding, just after `replica`."""
        self._kill_hosts(replica)
        self._cluster.kill_nodes("gateway")
        self._replace_crashing_client()
        self._gateway.start()
        self._replace_user()
        self._restart_replica(replica)

    def check_promises(self) -> list[dict[str, object]]:
        """Ends the load. Returns the figures of each fault."""
        self._user.stop_orders()
        for client in self._clients.values():
            assert client.terminate() == 0, f"{client.name}: {client.read_stderr()}"
        wait_until(lambda: self._user.has_all_answers() or not self._user.is_connected(),
                   "the gateway's user has all answers")
        assert self._user.is_connected(), "the gateway disconnected its user outside of an outage"
        self._finish_user(".sent")
        self._engines.wait_for_index(max(self._answered_indexes[-1], self._find_last_index()))
        self._engines.stop_engines()
        (self._directory / "faults.json").write_text(json.dumps(list(map(asdict, self._faults))))

        record = read_load_record(self._directory)
        summaries = list(summarize_faults(record))
        print(*summaries, sep="\n")
        violations = (find_load_violations(record, self._options.max_latency_seconds)
                      or list(find_missed_load_plants(record)))
        assert not violations, f"{len(violations)} violations, starting with {violations[:5]}"
        assert all(first < second for first, second in pairwise(self._answered_indexes)), \
            "the gateway repeated or reordered an answer"
        return summaries

    def _start_client(self, *arguments: object) -> Path:
        path = self._directory / f"client-{next(self._numbers)}.sent"
        self._clients[path] = self._cluster.start_process("record_load", [
            self._cluster.bin_directory / "record_load", self._cluster.directory, "--output", path,
            *arguments])
        return path

    def _start_crashing_client(self) -> Path:
        return self._start_client(
            "--rate", max(self._options.rate // 50, 200), "--first-firm", self._options.firm_count,
            "--firms", CRASHING_FIRM_COUNT, "--seed", self._random.getrandbits(32))

    def _replace_crashing_client(self) -> None:
        self._clients.pop(self._crashing_path).kill()
        self._crashing_path.rename(self._crashing_path.with_suffix(CRASHED_SUFFIX))
        self._crashing_path = self._start_crashing_client()

    def _log_in(self) -> GatewayRecorder:
        connection = self._gateway.log_in(self._gateway_firm, len(self._answered_indexes) + 1)
        return GatewayRecorder(connection, self._gateway_firm)

    def _finish_user(self, suffix: str) -> None:
        self._user.finish(self._directory / f"gateway-{next(self._numbers)}{suffix}")
        self._answered_indexes += self._user.answered_indexes

    def _replace_user(self) -> None:
        self._finish_user(CRASHED_SUFFIX)
        self._user = self._log_in()

    def _find_last_index(self) -> int:
        return max(int(read_records(path, ORDER_TYPE, 1 << 16)["index"].max())
                   for path in self._clients)

    def _wait_for_commits(self) -> None:
        time_ns = time.time_ns()

        def has_committed(path: Path, client: Process) -> bool:
            assert client.is_running(), f"{client.name} has exited: {client.read_stderr()}"
            if "ready" not in client.read_stderr():
                return False
            orders = read_records(path, ORDER_TYPE, 1 << 12)
            return bool(((orders["status"] == Status.COMMITTED)
                         & (orders["schedule_time_ns"] > time_ns)).any())

        wait_until(lambda: all(has_committed(*item) for item in self._clients.items()),
                   "each client process has committed a new order")

    def _check_nothing_commits(self) -> None:
        start_ns = time.time_ns()
        time.sleep(OUTAGE_SECONDS)
        self._faults.append(Fault("no quorum", start_ns, time.time_ns(), "no quorum"))

    def _wait_for_recovery(self) -> None:
        self._wait_for_commits()
        self._cluster.wait_for_full_view()
        self._full_view_ns = time.time_ns()
        self._engines.wait_for_index(self._find_last_index())
