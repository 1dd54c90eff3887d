"""One cluster under the standard workload, with a record of every order and every delivery."""

import json
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from itertools import count
from pathlib import Path
from random import Random
from typing import Literal

from harness.clocks import set_clock_offset, start_with_offset_clock
from harness.cluster import NODES, REPLICAS, Cluster
from harness.engines import EngineSet, start_engine
from harness.faults import OUTAGE_SECONDS, FaultInjector
from harness.gateway import Gateway
from harness.gateway_recorder import GatewayRecorder
from harness.load_checker import (find_answered_entries, find_load_violations, merge_engines,
                                  summarize_faults)
from harness.load_planting import find_missed_load_plants
from harness.load_record import (ANSWER_TYPE, CRASHED_SUFFIX, ENTRY_TYPE, ORDER_TYPE, Action, Array,
                                 Fault, Status, read_load_record, read_records)
from harness.process import Process
from harness.waiting import wait_until

ATTACK_SECONDS = 1.0
# From the sight of a full view after an outage until no client may refuse an order.
MAX_RECONNECTION_SECONDS = 1.0
# On the network, one thread with a Client per firm sends about 80,000 orders per second.
RATE_PER_NETWORK_PROCESS = 62_500
RATE_PER_SHARED_MEMORY_PROCESS = 250_000
CRASHING_FIRM_COUNT = 4
GATEWAY_COUNT = 2
MIN_CORES_FOR_SPINNING = 16
# Not the busiest firm, whose delay would show in the totals.
CENSORED_FIRM = 3


@dataclass(frozen=True)
class LoadOptions:
    rate: int
    firm_count: int
    max_latency_seconds: float

    def count_all_firms(self) -> int:
        """After the workload's firms come the crashing ones, and then one for each gateway."""
        return self.firm_count + CRASHING_FIRM_COUNT + GATEWAY_COUNT


def start_gateways(cluster: Cluster) -> list[Gateway]:
    return [Gateway(cluster, name=f"gateway-{number}") for number in range(GATEWAY_COUNT)]


def start_with_product_defaults(cluster: Cluster, firm_count: int, *arguments: object,
                                **settings: object) -> None:
    """Unlike `Cluster.start`, changes no setting but `settings`. `arguments` are for `init`."""
    cluster.read_output("init", "--firms", firm_count, "--transport", cluster.transport, *arguments,
                        *(f"--set={key}={value}" for key, value in settings.items()))
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()


def get_record_directory(cluster: Cluster) -> Path:
    return cluster.log_directory.parent / "record"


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
    _engines: LoadEngines

    def __init__(self, cluster: Cluster, random: Random, options: LoadOptions) -> None:
        """`cluster` runs, and has `options.count_all_firms()` firms."""
        self._options = options
        self._directory = get_record_directory(cluster)
        self._directory.mkdir()
        super().__init__(cluster, random, LoadEngines(cluster, self._directory, options.rate))
        self._faults: list[Fault] = []
        self._full_view_ns = 0
        self._numbers = count()
        self._clients: dict[Path, Process] = {}
        self._readers: dict[Path, Process] = {}
        # By the index that the command printed.
        self._commands: dict[int, Action] = {}

    def start_load(self, gateways: list[Gateway] | None = None, partition: int = 0) -> None:
        """Call once, before any fault. The partitions of a market share their `gateways`."""
        self._gateways = gateways or start_gateways(self._cluster)
        first_firm = self._options.firm_count + CRASHING_FIRM_COUNT
        self._users = [GatewayRecorder(gateway, firm, self._directory, partition)
                       for firm, gateway in enumerate(self._gateways, first_firm)]
        self._start_clients()

    def _start_clients(self) -> None:
        options = self._options
        self._start_reader()
        is_shm = self._cluster.transport == "shm"
        process_rate = RATE_PER_SHARED_MEMORY_PROCESS if is_shm else RATE_PER_NETWORK_PROCESS
        shard_count = -(-options.rate // process_rate)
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
        if kind == "outage":
            self._reconnect_users()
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
        """A client and a gateway die with orders outstanding, just after `replica`."""
        self._kill_hosts(replica)
        self._cluster.kill_nodes("gateway-0")
        self._replace_crashing_client()
        self._gateways[0].start()
        self._users[0].replace_connection(self._gateways[0])
        self._restart_replica(replica)

    def stop_load(self) -> None:
        for user in self._users:
            user.connection.stop_orders()
        for client in self._clients.values():
            assert client.terminate() == 0, f"{client.name}: {client.read_stderr()}"
        for user in self._users:
            connection = user.connection
            wait_until(lambda: connection.has_all_answers() or not connection.is_connected(),
                       "a gateway's user has all answers")
            assert connection.is_connected(), "a gateway disconnected a user outside of an outage"
            user.finish()

    def check_promises(self) -> list[dict[str, object]]:
        """Call after `stop_load`. Returns the figures of each fault."""
        self._write_faults()
        self._engines.wait_for_index(max(int(orders["index"].max(initial=0)) for orders
                                         in read_load_record(self._directory).clients.values()))
        log, violations = merge_engines(read_load_record(self._directory).engines)
        assert not violations, violations
        assert {index: log["action"][index - 1] for index in self._commands} == self._commands
        self._read_all_answers(log)
        self._engines.stop_engines()

        record = read_load_record(self._directory)
        summaries = list(summarize_faults(record))
        print(*summaries, sep="\n")
        violations = (find_load_violations(record, self._options.max_latency_seconds)
                      or list(find_missed_load_plants(record)))
        assert not violations, f"{len(violations)} violations, starting with {violations[:5]}"
        return summaries

    def _write_faults(self) -> None:
        (self._directory / "faults.json").write_text(json.dumps(list(map(asdict, self._faults))))

    def _start_reader(self) -> None:
        path = self._directory / f"reader-{next(self._numbers)}.answers"
        reader = self._readers[path] = self._cluster.start_process("record_answers", [
            self._cluster.bin_directory / "record_answers", self._cluster.directory, "--output",
            path, "--firms", self._options.count_all_firms()])
        wait_until(lambda: "ready" in reader.read_stderr() or not reader.is_running(),
                   f"{reader.name} is ready")

    def _read_all_answers(self, log: Array) -> None:
        """A second reader gets from the engines' files what the first has followed."""
        self._start_reader()
        answer_count = find_answered_entries(log).sum()
        for path, reader in self._readers.items():
            wait_until(lambda: not reader.is_running()
                       or len(read_records(path, ANSWER_TYPE)) >= answer_count,
                       f"{path.name} has {answer_count} answers")
            assert reader.terminate() == 0, f"{reader.name}: {reader.read_stderr()}"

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

    def _reconnect_users(self) -> None:
        for user, gateway in zip(self._users, self._gateways):
            if not user.connection.is_connected():
                user.replace_connection(gateway)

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
