"""Times starts, catch-up, view changes and commands at two sizes of each table and file count.

Each test prints its table, and fails for a step whose time grows much faster than the size.
"""

import contextlib
import json
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.engines import start_engine
from harness.market import Market
from harness.process import Process
from harness.standby import read_report, start_standby

pytestmark = pytest.mark.parametrize("transport", ["shm"])

STEP_TIMEOUT_SECONDS = 600
# A linear step takes 4 times as long at the second size, and a quadratic one 16 times.
SIZE_FACTOR = 4
MAX_TIME_FACTOR = 10
# Shorter times are mostly those of process starts and timers.
MIN_SECONDS = 0.25


class GrowthTable:
    """The seconds of each step, at each size."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self.engines: dict[int, Process] = {}
        self.engine_arguments: tuple[object, ...] = ()

    @contextlib.contextmanager
    def time_step(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.seconds[name].append(time.monotonic() - start_time)
        print(f"{name}: {self.seconds[name][-1]:.2f} s", flush=True)

    def run_command(self, subcommand: str, *arguments: object, stdin: str = "",
                    directory: Path | None = None) -> str:
        result = subprocess.run(
            [self.cluster.program, subcommand, directory or self.cluster.directory,
             *map(str, arguments)],
            input=stdin, capture_output=True, text=True, timeout=STEP_TIMEOUT_SECONDS)
        assert result.returncode == 0, result.stderr[-2000:]
        return result.stdout

    def time_command(self, subcommand: str, *arguments: object, name: str = "",
                     stdin: str = "", directory: Path | None = None) -> str:
        with self.time_step(name or subcommand):
            return self.run_command(subcommand, *arguments, stdin=stdin, directory=directory)

    def wait_until_healthy(self) -> None:
        self.run_command("wait-healthy", "--timeout", STEP_TIMEOUT_SECONDS - 5)

    def start_engines(self, *replica_ids: int) -> None:
        for replica_id in replica_ids:
            self.engines[replica_id] = start_engine(
                self.cluster, replica_id, *self.engine_arguments, program="scripted_engine")

    def stop_engines(self, *replica_ids: int) -> None:
        for replica_id in replica_ids:
            assert self.engines.pop(replica_id).terminate() == 0

    def time_cluster_steps(self) -> None:
        """The steps that every table or file count may slow down."""
        cluster = self.cluster
        engine_ids = tuple(self.engines)
        self.wait_until_healthy()
        self.time_command("status")
        self.time_command("submit", "--firm", 0, stdin="order\n")
        self.time_command("set-rate-limit", "--firm", 1, "--rate", 1_000_000)
        self.time_command("close-day", "--timeout", STEP_TIMEOUT_SECONDS)
        self.time_command("hand-over", "--replica", (cluster.find_leader() + 1) % 3)
        leader = f"replica-{cluster.find_leader()}"
        with self.time_step("commit after the leader's crash"):
            cluster.kill_nodes(leader)
            self.run_command("submit", "--firm", 0, "--timeout", 100, stdin="order\n")
        with self.time_step("restart of a replica"):
            cluster.start_nodes(leader)
            self.wait_until_healthy()
        with self.time_step("stop of the cluster"):
            self.stop_engines(*engine_ids)
            cluster.stop_nodes(*reversed(NODES))
        self.time_command("verify", "--threads", 2)
        with self.time_step("start of the cluster"):
            cluster.start_nodes(*NODES)
            self.start_engines(*engine_ids)
            self.wait_until_healthy()
        self.stop_engines(*engine_ids[2:])
        cluster.cut_power("replica-2")
        shutil.rmtree(cluster.get_data_directory("replica-2"))
        if engine_ids:
            cluster.remove_engine_directory(2)
        with self.time_step("return of a wiped host"):
            cluster.start_nodes("replica-2")
            self.start_engines(*engine_ids[2:])
            self.wait_until_healthy()
        self.time_command("tail", "--replica", 0, "--json")
        self.time_standby(bool(engine_ids))

    def time_standby(self, has_engines: bool) -> None:
        copy = self.cluster.log_directory / "copy"
        index = self.cluster.get_replica_status(0)["committed_index"]
        with self.time_step("new standby"):
            standby = start_standby(self.cluster, copy)
            deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
            while not ((report := read_report(standby)).get("durable_index", 0) >= index
                       and report["restorable"] and (report["snapshot_index"] or not has_engines)):
                assert time.monotonic() < deadline, report
                time.sleep(0.05)
        assert standby.terminate() == 0
        shutil.rmtree(copy)

    def check_growth(self) -> None:
        for name, seconds in self.seconds.items():
            print(f"| {name} | {' | '.join(f'{value:.2f}' for value in seconds)} |")
        assert not [name for name, (first, second) in self.seconds.items()
                    if second > MAX_TIME_FACTOR * max(first, MIN_SECONDS)]


@pytest.fixture
def table(cluster: Cluster) -> GrowthTable:
    return GrowthTable(cluster)


def list_additions(size: int) -> list[range]:
    """The items that give the first size, and those that then give the second."""
    return [range(size), range(size, SIZE_FACTOR * size)]


def test_segments_checkpoints_and_archive_files(cluster: Cluster, table: GrowthTable) -> None:
    archive = cluster.log_directory / "archive"
    for replica in REPLICAS:
        (archive / replica).mkdir(parents=True)
    cluster.start(segment_bytes=4096, checkpoint_interval_bytes=16384,
                  archive_command=f'cp "$1" {archive}/replica-$2/')
    data = cluster.get_data_directory("replica-0")
    for addition in list_additions(2500):
        with table.time_step("writing and archiving the added segments"):
            while len(list(data.rglob("*.seg*"))) < addition.stop:
                table.run_command("bench", "--rate", 200, "--size", 4000, "--duration", 2)
            table.run_command("close-day", "--timeout", STEP_TIMEOUT_SECONDS)
        table.time_command("verify", "--archive", archive / "replica-0", "--threads", 2,
                           name="verify --archive")
        table.time_command("tail", "--archive", archive / "replica-0", name="tail --archive")
        table.time_command("export", "--firm", 1, "--orders-only", "--output",
                           cluster.log_directory / f"extract-{addition.stop}")
        table.time_cluster_steps()
    table.check_growth()


def test_snapshots_and_output_files(cluster: Cluster, table: GrowthTable) -> None:
    cluster.start()
    table.engine_arguments = ("--snapshot-interval", 10)
    table.start_engines(*REPLICA_IDS)
    table.wait_until_healthy()
    for addition in list_additions(1000):
        with table.time_step("writing the added output files"):
            table.run_command("submit", "--firm", 1, stdin="order\n" * 10 * len(addition))
            table.run_command("snapshot", "--timeout", STEP_TIMEOUT_SECONDS)
        output_paths = list(cluster.directory.glob("replica-0/engine/output/*.output"))
        assert len(output_paths) >= addition.stop
        table.time_command("snapshot")
        table.time_command("tail", "--firm", 0, "--output", "--from", 1, name="tail --output")
        table.time_command("export", "--firm", 0, "--output",
                           cluster.log_directory / f"extract-{addition.stop}")
        table.time_cluster_steps()
    table.check_growth()


def test_firms(cluster: Cluster, table: GrowthTable) -> None:
    for addition in list_additions(15_000):
        cluster.directory = cluster.directory.with_name(f"cluster-{addition.stop}")
        table.time_command("init", "--firms", addition.stop, "--buffer-size", "64MiB")
        cluster.register_cluster_id()
        cluster.start_nodes(*NODES)
        table.wait_until_healthy()
        table.time_command("firms")
        table.time_command("show-firm", "--firm", addition.stop - 1)
        table.time_command("add-firm")
        table.time_command("rotate-key", "firm-3")
        table.time_cluster_steps()
        cluster.stop_nodes(*reversed(NODES))
        cluster.remove_shared_memory()
    table.check_growth()


def test_gateway_users(cluster: Cluster, table: GrowthTable) -> None:
    table.run_command("init", "--firms", 2000, "--buffer-size", "64MiB")
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES)
    path = cluster.log_directory / "users.csv"
    for addition in list_additions(2500):
        path.write_text("name,firm\n" + "".join(f"U{user},{user // 8}\n" for user in addition))
        table.time_command("import-gateway-users", path)
        table.time_command("import-gateway-users", path, name="the same import again")
        table.time_command("list-gateway-users")
        table.time_command("gateway-user", "U1", "--firm", 0)
        table.time_cluster_steps()
    table.check_growth()


def test_routes(cluster: Cluster, table: GrowthTable) -> None:
    Market(cluster).start(2)
    path = cluster.log_directory / "routes.csv"
    for addition in list_additions(8000):
        path.write_text("".join(f"KEY{key},{key % 2}\n" for key in addition))
        table.time_command("move-keys", "--file", path)
        table.time_command("halt")
        table.time_command("close-day")
        table.time_command("resume")
        table.time_command("routes")
        table.time_command("status")
        table.time_command("submit", "--firm", 0, "--key", "KEY1", stdin="order\n")
        with table.time_step("restart of the market"):
            Market(cluster).stop_partitions(0, 1)
            Market(cluster).start_partitions(0, 1)
            table.wait_until_healthy()
    table.check_growth()


def test_days(cluster: Cluster, table: GrowthTable) -> None:
    cluster.start()
    table.start_engines(*REPLICA_IDS)
    for addition in list_additions(250):
        with table.time_step("closing the added days"):
            for _ in addition:
                table.run_command("submit", "--firm", 1, stdin="order\n")
                table.run_command("close-day")
        table.time_command("tail", "--firm", 0, "--output", "--from", 1, name="tail --output")
        table.time_cluster_steps()
    table.check_growth()


def test_membership_changes(cluster: Cluster, table: GrowthTable) -> None:
    cluster.initialize("--spares", 1)
    cluster.start_nodes(*NODES)
    for addition in list_additions(250):
        with table.time_step("logging the added changes"):
            for change in addition:
                table.run_command("end-maintenance" if change % 2 else "begin-maintenance")
        assert json.loads(table.run_command("status", "--json"))["membership_changes"] >= change
        table.time_command("begin-maintenance")
        table.time_command("end-maintenance")
        table.time_cluster_steps()
    table.check_growth()


def test_backlog(cluster: Cluster, table: GrowthTable) -> None:
    """A replica misses that many batches, and returns as the only partner."""
    table.run_command("init", "--firms", 8)
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES)
    for addition in list_additions(5):
        table.wait_until_healthy()
        cluster.stop_nodes("replica-2")
        table.run_command("bench", "--rate", 50_000, "--duration", addition.stop, "--threads", 1)
        cluster.stop_nodes("replica-1")
        with table.time_step("commit with the returning replica"):
            cluster.start_nodes("replica-2")
            table.run_command("submit", "--firm", 0, "--timeout", 100, stdin="order\n")
        cluster.start_nodes("replica-1")
        table.time_cluster_steps()
    table.check_growth()
