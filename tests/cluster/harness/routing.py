"""A market whose nodes a test controls individually."""

import tomllib
from pathlib import Path

from harness.cluster import NODES, REPLICAS, Cluster
from harness.waiting import TIMEOUT_SECONDS


def get_partition_directory(cluster: Cluster, partition: int) -> Path:
    return cluster.directory / f"partition-{partition}" if partition else cluster.directory


def start_partition(cluster: Cluster, partition: int, nodes: tuple[str, ...] = NODES) -> None:
    """In `cluster.nodes`, replica-0 of partition 1 is "replica-0@1"."""
    directory = get_partition_directory(cluster, partition)
    cluster.add_cluster_id(tomllib.loads((directory / "cluster.toml").read_text())["cluster_id"])
    for node in nodes:
        role, node_id = node.split("-")
        name = f"{node}@{partition}"
        cluster.nodes[name] = cluster.start_process(
            name, [cluster.program, role, directory, "--id", node_id])


def kill_replicas(cluster: Cluster, partition: int) -> None:
    cluster.kill_nodes(*(f"{node}@{partition}" for node in REPLICAS))


def start_market(cluster: Cluster, partition_count: int = 2, **settings: object) -> None:
    cluster.initialize("--partitions", partition_count, **settings)
    for partition in range(partition_count):
        start_partition(cluster, partition)
    for partition in range(partition_count):
        result = cluster.run_command("wait-healthy", "--timeout", TIMEOUT_SECONDS - 5,
                                     directory=get_partition_directory(cluster, partition))
        assert result.returncode == 0, result.stderr
