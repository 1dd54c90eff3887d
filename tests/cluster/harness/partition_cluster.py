"""Each partition of a market as a Cluster, so that the faults and checks of one log apply to it."""

import subprocess
from pathlib import Path

from harness.cluster import NODES, Cluster
from harness.market import get_partition_directory
from harness.process import Process


class PartitionCluster(Cluster):
    """`market` owns its processes and files, and releases them."""

    def __init__(self, market: Cluster, number: int) -> None:
        super().__init__(market.bin_directory, market.directory.parent / f"partition-{number}",
                         market.transport)
        self.directory = get_partition_directory(market.directory, number)
        self.number = number
        self._processes = market._processes
        self.register_cluster_id()
        market.add_cluster_id(self.read_config()["cluster_id"])

    def run_command(self, subcommand: str, *arguments: object, stdin: str = "",
                    directory: Path | None = None) -> subprocess.CompletedProcess[str]:
        return super().run_command(subcommand, *arguments, "--partition", self.number, stdin=stdin,
                                   directory=directory)

    def start_command(self, subcommand: str, *arguments: object,
                      directory: Path | None = None) -> Process:
        return super().start_command(subcommand, *arguments, "--partition", self.number,
                                     directory=directory)


def list_partitions(market: Cluster) -> list[PartitionCluster]:
    """Call once, after `init`."""
    return [PartitionCluster(market, number)
            for number in range(market.read_config()["hash_partition_count"])]


def start_partitions(partitions: list[PartitionCluster]) -> None:
    for partition in partitions:
        partition.start_nodes(*NODES)
    for partition in partitions:
        partition.wait_for_full_view()
