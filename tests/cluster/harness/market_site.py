"""The nodes and engines of a market on three hosts, and the procedures that replace its logs."""

import itertools
import shutil
import signal
from pathlib import Path

from harness.cluster import MEMNODES, NODES, REPLICAS, Cluster
from harness.market import Market, get_partition_directory, read_config
from harness.network import CLIENT_HOST, NODE_HOSTS, Network, get_address
from harness.standby import copy_client_files, read_report, start_standby
from harness.waiting import wait_until

ENGINES = tuple(f"engine-{engine_id}" for engine_id in range(3))
PROCESSES = ENGINES + REPLICAS + MEMNODES
NETWORK_CUTS = ("requests", "answers", "peers", "host")
PLACEMENT = ("--hosts", ",".join(map(get_address, NODE_HOSTS)), "--colocate-memnodes")
# Each installation gets a range of its own, below the ephemeral ports.
BASE_PORTS = range(10_000, 32_000, 100)


class MarketSite:
    """In `cluster.nodes`, replica-0 of partition 1 is "replica-0@1".

    The caller's thread must be on the client host.
    """

    def __init__(self, cluster: Cluster, network: Network, partition_count: int) -> None:
        self.cluster = cluster
        self.network = network
        self.market = Market(cluster)
        self.root = cluster.directory.parent
        self.copy_directory = self.root / "copy"
        self.partition_count = partition_count
        self._promotion_count = 0
        self._base_ports = itertools.cycle(BASE_PORTS)
        cluster.initialize("--partitions", partition_count, *self.allocate_placement())
        self.start_missing_processes()

    def allocate_placement(self) -> list[str]:
        return [*PLACEMENT, "--base-port", str(next(self._base_ports))]

    def get_directory(self, partition: int) -> Path:
        return get_partition_directory(self.cluster.directory, partition)

    def read_generation(self, partition: int) -> int:
        return int(read_config(self.cluster.directory, partition).get("generation", 1))

    # Processes

    def get_command_prefix(self, partition: int, node_id: int) -> list[str]:
        address = read_config(self.cluster.directory, partition)["replica_addresses"][node_id]
        host, = (host for host in NODE_HOSTS if address.startswith(f"{get_address(host)}:"))
        return self.network.get_command_prefix(host)

    def start_process(self, partition: int, name: str) -> None:
        role, node_id = name.split("-")
        command: list[object] = [self.cluster.program, role, self.cluster.directory, "--partition",
                                 partition, "--id", node_id]
        if role == "engine":
            command = [self.cluster.bin_directory / "matching_engine",
                       self.get_directory(partition), "--replica", node_id]
        node = f"{name}@{partition}"
        self.cluster.nodes[node] = self.cluster.start_process(
            node, [*self.get_command_prefix(partition, int(node_id)), *command])

    def start_missing_processes(self) -> None:
        """Also starts a partition that was added, and waits until all are healthy."""
        while (self.get_directory(self.partition_count) / "cluster.toml").exists():
            self.partition_count += 1
        for partition in range(self.partition_count):
            self.market.register_partition(partition)
            for name in reversed(PROCESSES):
                if f"{name}@{partition}" not in self.cluster.nodes:
                    self.start_process(partition, name)
        for partition in range(self.partition_count):
            self.wait_until_healthy(partition)

    def wait_until_healthy(self, partition: int) -> None:
        def is_healthy() -> bool:
            self.cluster.check_nodes_are_running()
            status = self.market.read_json("status", "--json", "--partition", partition)
            return ([engine.get("state") for engine in status["engines"]] == ["running"] * 3
                    and all(replica.get("path") == "fast" for replica in status["replicas"]))

        wait_until(is_healthy, f"partition {partition} has a full view and three running engines")

    def kill_processes(self, partition: int, names: tuple[str, ...] = PROCESSES) -> None:
        self.cluster.kill_nodes(*(f"{name}@{partition}" for name in names))

    def signal_replicas(self, partition: int, signal_number: int) -> None:
        for name in REPLICAS:
            self.cluster.nodes[f"{name}@{partition}"].send_signal(signal_number)

    def cut_network(self, partition: int, cut: str, host: int) -> None:
        """Drops packets until `network.heal()`. A cut of `host` affects all partitions."""
        addresses = read_config(self.cluster.directory, partition)["replica_addresses"]
        ports = "{ " + ", ".join(address.rpartition(":")[2] for address in addresses) + " }"
        protocols = "meta l4proto { tcp, udp }"
        if cut == "host":
            self.network.isolate_host(host)
        elif cut == "answers":
            self.network.drop_packets(CLIENT_HOST, f"{protocols} th sport {ports}")
        else:
            operator = {"requests": "==", "peers": "!="}[cut]
            for target in NODE_HOSTS:
                self.network.drop_packets(target, f"ip saddr {operator} {get_address(CLIENT_HOST)} "
                                                  f"{protocols} th dport {ports}")

    def cut_power(self, partition: int) -> None:
        self.kill_processes(partition)
        cluster_id = read_config(self.cluster.directory, partition)["cluster_id"]
        for path in self.cluster.list_shared_memory_files(cluster_id):
            path.unlink()

    def start_liar(self, partition: int, replica_id: int, behavior: str) -> None:
        node = f"replica-{replica_id}@{partition}"
        self.cluster.stop_nodes(node)
        self.cluster.nodes[node] = self.cluster.start_process(f"liar@{partition}", [
            *self.get_command_prefix(partition, replica_id),
            self.cluster.bin_directory / "slotlog-adversary", self.get_directory(partition),
            "--id", replica_id, "--behavior", behavior])
        self.wait_until_healthy(partition)
        self.cluster.nodes[node].send_signal(signal.SIGUSR1)

    # Copies

    def get_backup_directory(self, partition: int) -> Path:
        return self.root / f"disk-{partition}-{self.read_generation(partition)}"

    def back_up_disk(self, partition: int) -> None:
        self.cluster.stop_nodes(f"engine-2@{partition}", f"replica-2@{partition}")
        shutil.rmtree(self.get_backup_directory(partition), ignore_errors=True)
        shutil.copytree(self.get_directory(partition) / "replica-2",
                        self.get_backup_directory(partition))
        self.start_missing_processes()

    def update_copy(self, partition: int) -> None:
        index = self.market.read_log(partition)[-1]["index"]
        standby = start_standby(self.cluster, self.get_copy_directory(partition), "--partition",
                                partition)
        wait_until(lambda: read_report(standby).get("durable_index", 0) >= index,
                   f"the copy of partition {partition} has index {index}")
        assert standby.terminate() == 0

    def remove_copy(self, partition: int) -> None:
        for path in list(self.get_copy_directory(partition).glob("*")):
            if path.is_file():
                path.unlink()
            elif not path.name.startswith("partition-"):
                shutil.rmtree(path)

    def get_copy_directory(self, partition: int) -> Path:
        return get_partition_directory(self.copy_directory, partition)

    # New generations

    def recover_partition(self, partition: int, uses_old_disk: bool) -> None:
        self.cut_power(partition)
        if uses_old_disk:
            directory = self.get_directory(partition)
            for name in REPLICAS:
                shutil.rmtree(directory / name)
            self.get_backup_directory(partition).rename(directory / "replica-2")
            for name in REPLICAS:
                (directory / name / "data").mkdir(parents=True, exist_ok=True)
        self.cluster.read_output("recover", "--partition", partition, "--confirm")

    def rebuild_partition(self, partition: int) -> None:
        """Destroys the partition's nodes, and installs those that `init` creates from its copy."""
        self.cut_power(partition)
        successor = self.root / "rebuilt"
        result = self.cluster.run_command(
            "init", "--from-cluster", self.cluster.directory, "--partition", partition,
            "--from-archive", self.get_copy_directory(partition), *self.allocate_placement(),
            directory=successor)
        assert result.returncode == 0, result
        source = get_partition_directory(successor, partition)
        target = self.get_directory(partition)
        for name in NODES:
            shutil.rmtree(target / name, ignore_errors=True)
            if (source / name).exists():
                (source / name).rename(target / name)
        shutil.copytree(source / "keys", target / "keys", dirs_exist_ok=True)
        shutil.copy(source / "cluster.toml", target)
        shutil.rmtree(successor)

    def promote_standby(self, is_planned: bool) -> None:
        def destroy_site() -> None:
            for partition in range(self.partition_count):
                self.cut_power(partition)
            shutil.rmtree(self.cluster.directory)

        self._promotion_count += 1
        site = copy_client_files(self.cluster.directory,
                                 self.root / f"site-{self._promotion_count}", self.partition_count)
        if not is_planned:
            destroy_site()
        result = self.cluster.run_command(
            "promote", "--standby", self.copy_directory, *self.allocate_placement(),
            *["--planned"] * is_planned, directory=site)
        assert result.returncode == 0, result
        if is_planned:
            destroy_site()
        self.cluster.directory = site
