"""What `status` says about an engine's divergences and files."""

import json

import pytest

from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engine
from harness.exchange import Exchange, read_driver_results
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def test_certificate_of_a_deleted_snapshot_is_no_divergence(cluster: Cluster) -> None:
    """Engine 0 runs alone, keeps only its newest three snapshots, and restarts."""
    exchange = Exchange(cluster, "--snapshot-interval", 100)
    cluster.start()
    exchange.start_engines(*REPLICA_IDS)
    cluster.commit_orders(100)
    exchange.wait_for_value("snapshot_index", 100, *REPLICA_IDS)
    exchange.stop_engines(1, 2)
    cluster.commit_orders(500)
    wait_until((exchange.get_directory(0) / f"snapshots/{600:020}.snapshot").exists,
               "engine-0 has stored snapshot 600")
    exchange.stop_engines(0)
    exchange.start_engines(0)
    exchange.wait_for_value("restored_index", 500, 0)
    exchange.start_engines(1)
    exchange.wait_for_value("snapshot_index", 600, 0, 1)
    assert exchange.read_report(0)["divergences"] == 0
    exchange.stop_engines(0, 1)


def test_output_bytes_counts_the_files_that_exist(cluster: Cluster) -> None:
    def get_output_bytes(engine_id: int) -> int:
        return int(cluster.get_status()["engines"][engine_id].get("output_bytes", -1))

    exchange = Exchange(cluster)
    cluster.start()
    exchange.start_engines(*REPLICA_IDS)
    read_driver_results(exchange.start_driver("--firms", 1, "--rate", 20_000, "--duration", 1))
    wait_until(lambda: get_output_bytes(0) >= 1 << 20, "output_bytes counts the open segment")

    index = json.loads(cluster.read_output("snapshot"))["index"]
    exchange.wait_for_value("snapshot_index", index, *REPLICA_IDS)
    (path,) = exchange.get_directory(0).glob("output/*.output")
    wait_until(lambda: 0 <= path.stat().st_size - get_output_bytes(0) < 4096,
               "output_bytes is the size of the only segment")

    exchange.stop_engines(*REPLICA_IDS)
    path.unlink()
    exchange.start_engines(0)
    # One report decides, because the engine later recomputes the segment.
    engine = {}

    def awaits_segment() -> bool:
        engine.update(cluster.get_status()["engines"][0])
        return engine["state"] == "lagging" and engine["snapshot_bytes"] > 0

    wait_until(awaits_segment, "engine-0 awaits the segment")
    assert engine["output_bytes"] == 0
    exchange.stop_engines(0)


def test_engine_names_the_socket_of_a_replica_that_it_cannot_reach(cluster: Cluster) -> None:
    cluster.initialize()
    engine = cluster.nodes["engine-0"] = start_engine(cluster, 0)
    wait_until(lambda: "replica-0.sock" in engine.read_stderr(), "the engine names the socket")
