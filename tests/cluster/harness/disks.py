"""Stalls the replicas' disks, and loses their unsynced writes."""

from pathlib import Path

from harness.cluster import MEMNODES, NODES, REPLICAS, Cluster
from harness.storage import list_segments, wait_until_durable


class Disks:
    """Starts a cluster whose segment syncs can stall, and whose unsynced writes can be lost."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        cluster.initialize()
        cluster.start_nodes(*MEMNODES)
        for replica in REPLICAS:
            cluster.start_preloaded_node(
                replica, "file_faults", SLOTLOG_BLOCKED_SYNCS="*.segment",
                SLOTLOG_COPIED_SYNCS="*.segment", SLOTLOG_BLOCK_FILE=self._get_block_path(replica))
        cluster.wait_for_full_view()

    def _get_block_path(self, replica: str) -> Path:
        return self._cluster.directory.parent / f"{replica}.block"

    def stall_syncs(self, *replicas: str) -> None:
        wait_until_durable(self._cluster)
        for replica in replicas:
            self._get_block_path(replica).touch()

    def resume_syncs(self, *replicas: str) -> None:
        for replica in replicas:
            self._get_block_path(replica).unlink()

    def cut_power_and_recover(self, lost_disk: str | None = None) -> None:
        """Every segment returns to its contents at its last sync."""
        self._cluster.cut_power(*NODES)
        for replica in REPLICAS:
            for segment in list_segments(self._cluster, replica):
                Path(f"{segment}.synced").replace(segment)
                if replica == lost_disk:
                    segment.unlink()
        self._cluster.read_output("recover", "--confirm")
        self._cluster.start_nodes(*NODES)
        self._cluster.wait_for_full_view()
