"""Each partition of a market as a Cluster, so that the faults and checks of one log apply to it."""

import subprocess
from pathlib import Path

from harness.cluster import NODES, Cluster
from harness.process import Process


class PartitionCluster(Cluster):
    """`market` owns its processes and files, and releases them."""

    def __init__(self, market: Cluster, number: int) -> None:
        super().__init__(market.bin_directory, market.directory.parent / f"partition-{number}",
                         market.transport)
        self.directory = market.directory / f"partition-{number}" if number else market.directory
        self.number = number
        is_selected = number == 0 and (market.directory / "partition-1").exists()
        self._selection = ("--partition", 0) if is_selected else ()
        self._processes = market._processes
        self.register_cluster_id()
        market._cluster_ids |= self._cluster_ids

    def run_command(self, subcommand: str, *arguments: object, stdin: str = "",
                    directory: Path | None = None) -> subprocess.CompletedProcess[str]:
        return super().run_command(subcommand, *arguments, *self._selection, stdin=stdin,
                                   directory=directory)

    def start_command(self, subcommand: str, *arguments: object,
                      directory: Path | None = None) -> Process:
        return super().start_command(subcommand, *arguments, *self._selection, directory=directory)


def list_partitions(market: Cluster) -> list[PartitionCluster]:
    """Call once, after `init`."""
    return [PartitionCluster(market, number)
            for number in range(market.read_config()["hash_partition_count"])]


def start_partitions(partitions: list[PartitionCluster]) -> None:
    for partition in partitions:
        partition.start_nodes(*NODES)
    for partition in partitions:
        partition.wait_for_full_view()
