"""A market whose nodes a test controls individually."""

from harness.cluster import NODES, REPLICAS, Cluster
from harness.market import Market


def start_partition(cluster: Cluster, partition: int, nodes: tuple[str, ...] = NODES) -> None:
    """In `cluster.nodes`, replica-0 of partition 1 is "replica-0@1"."""
    Market(cluster).register_partition(partition)
    for node in nodes:
        role, node_id = node.split("-")
        name = f"{node}@{partition}"
        cluster.nodes[name] = cluster.start_process(
            name, [cluster.program, role, cluster.directory, "--partition", partition,
                   "--id", node_id])


def kill_replicas(cluster: Cluster, partition: int) -> None:
    cluster.kill_nodes(*(f"{node}@{partition}" for node in REPLICAS))


def start_market(cluster: Cluster, partition_count: int = 2, *arguments: object,
                 **settings: object) -> None:
    cluster.initialize("--partitions", partition_count, *arguments, **settings)
    for partition in range(partition_count):
        start_partition(cluster, partition)
    cluster.wait_until_healthy()
