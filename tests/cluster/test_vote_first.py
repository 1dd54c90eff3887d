"""An empty replica votes before it has the log's history."""

import pytest

from harness.cluster import Cluster
from harness.rejoining import WIPED_ID, WIPED_NODE, wipe_replica
from harness.storage import list_segments, wait_until_verified
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def test_empty_replica_joins_before_its_backfill(cluster: Cluster) -> None:
    """Nothing is trimmed. The peers cannot serve their first segment until the replica votes."""
    cluster.start(segment_bytes=8 << 20)
    cluster.read_output("bench", "--rate", 8000, "--duration", 3, "--firms", 4, "--size", 4096)
    wait_until_verified(cluster)
    wipe_replica(cluster)
    paths = [list_segments(cluster, node)[0] for node in ("replica-0", "replica-1")]
    for path in paths:
        path.rename(cluster.directory / f"{path.parents[2].name}.segment")
    cluster.start_nodes(WIPED_NODE)
    cluster.wait_until_healthy("--ignore", "history")
    assert cluster.get_replica_status(WIPED_ID)["first_index"] > 1
    wait_until(lambda: cluster.get_status()["tolerates_fault"], "the status shows the tolerance")
    status = cluster.get_status()
    assert not status["has_three_copies"] and not status["healthy"]

    cluster.kill_nodes("replica-0")
    cluster.commit_orders(10, firm=4)
    for path in paths:
        (cluster.directory / f"{path.parents[2].name}.segment").rename(path)
    cluster.start_nodes("replica-0")
    wait_until(lambda: cluster.get_status()["has_three_copies"], "the backfill has ended")
    assert cluster.get_replica_status(WIPED_ID)["first_index"] == 1
    wait_until_verified(cluster)
