"""A running engine checks every stored snapshot."""

import pytest

from harness.cluster import REPLICA_IDS, Cluster
from harness.exchange import Exchange


@pytest.mark.parametrize("transport", ["shm"])
def test_damage_of_older_snapshot_is_detected(cluster: Cluster) -> None:
    cluster.start()
    exchange = Exchange(cluster, "--snapshot-interval", 100)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    for index in (100, 200):
        cluster.commit_orders(100)
        exchange.wait_for_value("snapshot_index", index, *REPLICA_IDS)
    path = sorted(exchange.get_directory(0).glob("snapshots/*.snapshot"))[-2]
    exchange.stop_engines(2)
    contents = path.read_bytes()
    path.write_bytes(contents[:-1])
    exchange.wait_for_value("damaged_snapshots", 1, 0)
    exchange.wait_for_value("fetched_snapshots", 1, 0)
    assert path.read_bytes() == contents
