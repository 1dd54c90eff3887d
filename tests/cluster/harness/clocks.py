"""Replicas whose wall clocks a test can step."""

import struct

from harness.cluster import REPLICAS, Cluster


def set_clock_offset(cluster: Cluster, offset_seconds: int, *replica_ids: int) -> None:
    for replica_id in replica_ids:
        path = cluster.directory / f"clock-offset-{replica_id}"
        path.touch()
        with path.open("r+b") as file:
            file.write(struct.pack("q", offset_seconds))


def start_with_offset_clock(cluster: Cluster, replica_id: int, **variables: object) -> None:
    """Requires a call of `set_clock_offset` for that replica."""
    cluster.start_preloaded_node(
        REPLICAS[replica_id], "offset_clock",
        SLOTLOG_CLOCK_OFFSET_FILE=cluster.directory / f"clock-offset-{replica_id}", **variables)
