"""`restore` into a directory that has lost its log is repeatable, and names what it leaves out."""

import json
import shutil
from pathlib import Path

import pytest

from harness.audit import SMALL_SEGMENTS
from harness.cluster import NODES, Cluster
from harness.killing import kill_at_each_step
from harness.storage import flip_bit, list_segments

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def move_log_to_archive(cluster: Cluster, archive: Path) -> list[Path]:
    """Stops the cluster, and empties the data directory of replica 0."""
    cluster.start(**SMALL_SEGMENTS)
    cluster.commit_orders(500, payload_size=2000)
    cluster.stop_nodes(*reversed(NODES))
    archive.mkdir()
    segments = [Path(shutil.copy(path, archive)) for path in list_segments(cluster, "replica-0")]
    assert len(segments) >= 3
    empty_data_directory(cluster)
    return segments


def empty_data_directory(cluster: Cluster) -> None:
    shutil.rmtree(cluster.get_data_directory("replica-0"))
    cluster.get_data_directory("replica-0").mkdir()


def test_restore_into_an_empty_directory(cluster: Cluster, tmp_path: Path) -> None:
    segments = move_log_to_archive(cluster, tmp_path / "archive")
    command = ("restore", "--replica=0", f"--archive={tmp_path / 'archive'}")
    for _ in kill_at_each_step(cluster, *command):
        if 0 < len(list_segments(cluster, "replica-0")) < len(segments):
            result = cluster.run_command("recover")
            assert result.returncode == 1 and "repeat `slotlog restore`" in result.stderr
        report = json.loads(cluster.read_output(*command))
        assert report["first_index"] == 1
        assert report["last_index"] >= cluster.get_last_acknowledged_index()
        replica = json.loads(cluster.run_command("verify", "--json").stdout)["replicas"][0]
        assert [Path(damage["path"]).name for damage in replica["damage"]] == ["state"]
        empty_data_directory(cluster)
    cluster.start_nodes(*NODES)
    cluster.check_promises()


@pytest.mark.parametrize("segment_index, offset", [(0, 4296), (1, 4296), (-1, 4296), (1, None)])
def test_restore_names_what_a_damaged_archive_lacks(cluster: Cluster, tmp_path: Path,
                                                    segment_index: int, offset: int | None) -> None:
    segment = move_log_to_archive(cluster, tmp_path / "archive")[segment_index]
    if offset is None:
        segment.unlink()
    else:
        flip_bit(segment, offset)
    for _ in range(2):
        result = cluster.run_command("restore", "--replica", 0, "--archive", segment.parent)
        next_index = json.loads(result.stdout)["last_index"] + 1
        assert result.returncode == 1 and f" {next_index} " in result.stderr, result
        assert "were not restored" in result.stderr


def test_restore_names_the_entries_that_follow_a_backup(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    cluster.commit_orders(10)
    cluster.stop_nodes(*reversed(NODES))
    directory = cluster.get_data_directory("replica-0")
    backup = shutil.copytree(directory, tmp_path / "backup")
    cluster.start_nodes(*NODES)
    cluster.commit_orders(10)
    cluster.check_promises()
    cluster.stop_nodes(*reversed(NODES))
    command = ("restore", "--replica=0", f"--archive={directory.rename(tmp_path / 'archive')}")
    backup.rename(directory)
    result = cluster.run_command(*command)
    assert result.returncode == 1 and f"remove {directory / 'shutdown'}" in result.stderr, result
    (directory / "shutdown").unlink()
    last_index = json.loads(cluster.read_output(*command))["last_index"]
    assert last_index >= cluster.get_last_acknowledged_index()


def test_restore_names_the_entries_that_a_reinstalled_host_lacks(cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    cluster.initialize(**SMALL_SEGMENTS)
    directory = cluster.get_data_directory("replica-0")
    bundle = Path(shutil.copytree(directory, tmp_path / "bundle"))
    cluster.start_nodes(*NODES)
    cluster.commit_orders(10)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*reversed(NODES))
    archive = directory.rename(tmp_path / "archive")
    bundle.rename(directory)
    result = cluster.run_command("restore", "--replica", 0, "--archive", archive)
    assert result.returncode == 1 and "indexes 1 to " in result.stderr, result
