"""Bulk transfers between replicas on a link of limited bandwidth."""

import pytest

from harness import rejoining
from harness.cluster import Cluster
from harness.network import Network

FIRM_COUNT = 300


@pytest.mark.parametrize("transport", ["network"])
def test_wiped_replica_receives_its_table_and_segments_once(cluster: Cluster,
                                                            network: Network) -> None:
    rejoining.start_cluster(cluster, network, FIRM_COUNT, retention_bytes=12 << 20,
                            segment_bytes=2 << 20, checkpoint_interval_bytes=2 << 20,
                            write_ahead_buffer_bytes=16 << 20)
    rejoining.fill_session_table(cluster, FIRM_COUNT)
    rejoining.commit_until_trimmed(cluster, "--firms", 8, "--size", 4096, "--rate", 1000)
    rejoining.wipe_replica(cluster)
    network.limit_bandwidth(rejoining.WIPED_ID, megabits_per_second=20)
    rejoin = rejoining.rejoin_replica(cluster, network)
    for transfer in (rejoin.table, rejoin.backfill):
        assert transfer.byte_count > 4_000_000
        # Heartbeats and handshakes share the link.
        assert transfer.link_byte_count < 1.25 * rejoining.LINK_BYTES_PER_BYTE * transfer.byte_count
    assert cluster.run_command("verify").returncode == 0
