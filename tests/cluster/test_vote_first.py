"""An empty replica votes before it has the log's history."""

import pytest

from harness.cluster import Cluster
from harness.rejoining import WIPED_ID, WIPED_NODE, wipe_replica
from harness.storage import wait_until_verified
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def test_empty_replica_joins_before_its_backfill(cluster: Cluster) -> None:
    """Nothing is trimmed. A `segment_bytes` above the disk's headroom pauses the backfill."""
    cluster.start(segment_bytes=8 << 20)
    cluster.read_output("bench", "--rate", 6000, "--duration", 4, "--firms", 4,
                        "--size", 4096)
    cluster.wait_until_healthy()
    wipe_replica(cluster)
    cluster.set_setting("segment_bytes", 1 << 40)
    cluster.start_nodes(WIPED_NODE)
    cluster.wait_until_healthy("--ignore", "history")
    assert cluster.get_replica_status(WIPED_ID)["first_index"] > 1
    wait_until(lambda: cluster.get_status()["tolerates_fault"], "the status shows the tolerance")
    status = cluster.get_status()
    assert not status["has_three_copies"] and not status["healthy"]

    cluster.kill_nodes("replica-0")
    cluster.commit_orders(10, firm=4)
    cluster.start_nodes("replica-0")
    cluster.wait_for_full_view()
    cluster.stop_nodes(WIPED_NODE)
    cluster.set_setting("segment_bytes", 8 << 20)
    cluster.start_nodes(WIPED_NODE)
    wait_until(lambda: cluster.get_status()["has_three_copies"], "the backfill has ended")
    assert cluster.get_replica_status(WIPED_ID)["first_index"] == 1
    wait_until_verified(cluster)
