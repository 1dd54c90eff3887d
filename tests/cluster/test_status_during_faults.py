"""`status` answers while a node waits for its files, and while no host answers."""

import pytest

from harness.cluster import NODES, Cluster
from harness.waiting import wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])


def test_replica_answers_while_it_reads_its_files(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(1)
    cluster.stop_nodes("replica-1")
    block_path = cluster.log_directory / "block"
    block_path.touch()
    cluster.start_preloaded_node("replica-1", "file_faults", SLOTLOG_BLOCK_FILE=block_path,
                                 SLOTLOG_BLOCKED_STATS="*/replica-1/data/segments*")
    status = {"id": 1, "reachable": False, "state": "starting", "reason": "reading its files"}
    wait_until(lambda: cluster.get_status()["replicas"][1] == status, "replica-1 answers")
    assert not (cluster.directory / "run" / "replica-1.sock").exists()
    second_copy = cluster.run_command("replica", "--id", 1)
    assert second_copy.returncode != 0 and "running" in second_copy.stderr
    wait_until(lambda: "starting" in cluster.read_output("status"), "replica-1 still answers")
    block_path.unlink()
    cluster.wait_until_healthy()


@on_shared_memory
@pytest.mark.parametrize("node", ["replica-1", "memnode-1"])
def test_node_reports_a_hung_volume(cluster: Cluster, node: str) -> None:
    cluster.initialize()
    block_path = cluster.log_directory / "block"
    cluster.start_preloaded_node(node, "file_faults", SLOTLOG_BLOCK_FILE=block_path,
                                 SLOTLOG_BLOCKED_STATS=f"{cluster.directory}/*")
    cluster.start_nodes(*(other for other in NODES if other != node))
    cluster.wait_until_healthy()
    block_path.touch()
    problem = {"condition": "files", "message": f"a volume with files of {node} does not answer"}
    wait_until(lambda: problem in cluster.get_status()["problems"], "status names the volume")
    block_path.unlink()
    cluster.wait_until_healthy()
