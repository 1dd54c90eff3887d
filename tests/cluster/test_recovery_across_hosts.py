"""`slotlog recover` on excerpts of the logs, and readers that resume after it."""

import shutil
from pathlib import Path

import pytest

from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.storage import list_segments, wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def import_recovered_excerpts(cluster: Cluster, directory: Path) -> None:
    cluster.read_output("recover", "--export", directory)
    assert cluster.run_command("recover", "--import", directory).returncode == 2
    result = cluster.run_command("recover", "--confirm", directory=directory)
    assert result.returncode == 0, result.stderr
    cluster.read_output("recover", "--import", directory)
    assert cluster.run_command("recover", "--import", directory).returncode == 2
    cluster.read_output("verify")


def recover_through_excerpts(cluster: Cluster, directory: Path) -> None:
    import_recovered_excerpts(cluster, directory)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_excerpts_recover_the_whole_log(cluster: Cluster, tmp_path: Path, durability: str) -> None:
    cluster.start(durability=durability, segment_bytes=256 << 10)
    cluster.commit_orders(2000, payload_size=2000)
    wait_until_durable(cluster)
    assert "running" in cluster.run_command("recover", "--export", tmp_path / "early").stderr
    cluster.cut_power(*NODES)
    recover_through_excerpts(cluster, tmp_path / "recovery")
    excerpt_count = len(list((tmp_path / "recovery").glob("replica-0/data/segments/*.segment")))
    assert excerpt_count < len(list_segments(cluster, "replica-0")) / 2
    cluster.commit_orders(100)
    cluster.check_promises()


def test_wiped_and_outdated_replicas_start_with_the_excerpt(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    cluster.start(segment_bytes=256 << 10)
    cluster.commit_orders(10)
    cluster.stop_nodes("replica-2")
    cluster.commit_orders(2000, payload_size=2000)
    cluster.kill_nodes("replica-0")
    cluster.stop_nodes(*sorted(cluster.nodes, reverse=True))
    shutil.rmtree(cluster.get_data_directory("replica-0"))
    result = cluster.run_command("recover", "--export", tmp_path / "early")
    assert result.returncode == 1 and "may hold orders that the disk lacks" in result.stderr, result
    cluster.remove_shared_memory("replica-0")
    old_segments = {path: path.read_bytes() for path in list_segments(cluster, "replica-2")}
    import_recovered_excerpts(cluster, tmp_path / "recovery")
    assert old_segments and all(path.read_bytes() == old_segments[path] for path in old_segments)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(100)
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["first_index"] == 1
                           for replica_id in REPLICA_IDS), "the older segments are fetched")
    cluster.check_promises()
    wait_until_durable(cluster)
    logs = [cluster.read_log(replica_id) for replica_id in REPLICA_IDS]
    assert logs[0] == logs[2] == logs[1] and logs[0][0]["index"] == 1
    for node in ("replica-0", "replica-2"):
        assert "fetched the older indexes 1 to" in cluster.nodes[node].read_stderr()


def test_only_a_wiped_replica_gets_a_retention_limit(cluster: Cluster, tmp_path: Path) -> None:
    paths = [cluster.directory / f"replica-{replica_id}" / "engine" / "retain-from-index"
             for replica_id in REPLICA_IDS]
    cluster.start()
    cluster.commit_orders(10)
    wait_until_durable(cluster)
    cluster.stop_nodes(*reversed(NODES))
    shutil.rmtree(cluster.get_data_directory("replica-0"))
    paths[1].parent.mkdir()
    paths[1].write_text("5\n")
    recover_through_excerpts(cluster, tmp_path / "recovery")
    assert [path.exists() and path.read_text() for path in paths] == ["1\n", "5\n", False]


def test_reader_of_a_replaced_entry_cannot_resume(cluster: Cluster, tmp_path: Path) -> None:
    def resume_reader(index: int) -> tuple[int, str]:
        result = cluster.run_command("tail", "--replica", 0, "--from", index,
                                     "--from-generation", 1)
        return result.returncode, result.stderr

    cluster.start()
    cluster.commit_orders(10)
    wait_until_durable(cluster)
    shutil.copytree(cluster.get_data_directory("replica-0"), tmp_path / "backup")
    next_index = cluster.get_replica_status(0)["committed_index"] + 1
    cluster.commit_orders(10)
    assert resume_reader(next_index + 1)[0] == 0
    cluster.cut_power(*NODES)
    for replica_id in REPLICA_IDS:
        shutil.rmtree(cluster.get_data_directory(f"replica-{replica_id}"))
    (tmp_path / "backup").rename(cluster.get_data_directory("replica-0"))
    recover_through_excerpts(cluster, tmp_path / "recovery")
    cluster.commit_orders(20)
    assert cluster.read_config()["generation_first_indexes"] == [next_index]
    assert resume_reader(next_index)[0] == 0
    exit_status, error = resume_reader(next_index + 1)
    assert exit_status == 1 and f"from {next_index} on again" in error
