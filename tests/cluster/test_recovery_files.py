"""Directories and files on other volumes, and `slotlog recover` after a failed export."""

import errno
import json
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.administration import copy_credentials
from harness.cluster import NODES, Cluster
from harness.standby import read_report, start_standby, wait_until_copied
from harness.storage import flip_bit, hash_stored_files, list_segments, wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.parametrize("is_superseded", [False, True])
def test_segments_stay_on_their_own_volume(cluster: Cluster, is_superseded: bool) -> None:
    cluster.initialize(checkpoint_interval_bytes=32 << 20, write_ahead_buffer_bytes=128 << 20,
                       segment_bytes=256 << 10)
    data_directory = cluster.get_data_directory("replica-0")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as volume:
        (data_directory / "segments").symlink_to(volume)
        cluster.start_nodes(*NODES)
        cluster.wait_for_full_view()
        for _ in range(4):
            cluster.commit_orders(200, payload_size=2000)
            wait_until_durable(cluster)
        cluster.stop_nodes(*reversed(NODES))
        previous_state = (data_directory / "state").read_bytes()
        if not is_superseded:
            flip_bit(list_segments(cluster, "replica-0")[0], 5000)
        cluster.read_output("recover", "--confirm")
        if is_superseded:
            (data_directory / "state").write_bytes(previous_state)
        cluster.start_nodes(*NODES)
        cluster.wait_for_full_view()
        cluster.check_promises()
        cluster.stop_nodes(*reversed(NODES))
        assert (data_directory / "segments").is_symlink()
        assert any(Path(volume).glob("superseded-1/*.segment")) == is_superseded


@pytest.mark.parametrize("is_outdated", [False, True])
def test_failed_export_does_not_declare_a_host_lost(cluster: Cluster, tmp_path: Path,
                                                    is_outdated: bool) -> None:
    cluster.initialize()
    cluster.read_output("recover", "--export", tmp_path / "previous")
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(10, payload_size=2000)
    wait_until_durable(cluster)
    cluster.stop_nodes(*reversed(NODES))
    if is_outdated:
        shutil.copy(cluster.directory / "cluster.toml", tmp_path / "previous")
        cluster.run_command("recover", "--confirm", directory=tmp_path / "previous")
        hashes = hash_stored_files(cluster)
        result = cluster.run_command("recover", "--import", tmp_path / "previous")
        assert "has changed" in result.stderr and hash_stored_files(cluster) == hashes
    else:
        export = cluster.start_process("export", [
            "prlimit", "--fsize=8192", "--core=0", cluster.program, "recover", cluster.directory,
            "--export", tmp_path / "next"])
        assert export.wait_for_exit() != 0
        assert not (tmp_path / "next/replica-0/data").exists()
        cluster.read_output("recover", "--export", tmp_path / "next")


def test_recovery_keeps_the_target_of_a_linked_config(cluster: Cluster, tmp_path: Path) -> None:
    cluster.initialize()
    path = cluster.directory / "cluster.toml"
    target = path.rename(tmp_path / "shared.toml")
    path.symlink_to(target)
    expected_text = target.read_text()
    cluster.read_output("recover", "--confirm")
    assert target.read_text() == expected_text and cluster.read_config()["generation"] == 2


@pytest.fixture
def other_volume() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


@pytest.mark.parametrize("has_own_volume", [False, True])
@pytest.mark.parametrize("variables", [{"SLOTLOG_UNREADABLE_OFFSET": 5000}, {}])
def test_start_during_a_read_error_keeps_the_unread_entries(
        other_volume: Path, cluster: Cluster, variables: dict[str, int],
        has_own_volume: bool) -> None:
    cluster.initialize()
    if has_own_volume:
        (cluster.get_data_directory("replica-0") / "segments").symlink_to(other_volume)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for _ in range(3):
        cluster.commit_orders(10)
        wait_until_durable(cluster)
    cluster.stop_nodes(*reversed(NODES))
    for node in ("replica-1", "replica-2"):
        shutil.rmtree(cluster.get_data_directory(node))
    # The reads fail while the file has a second link.
    path = list_segments(cluster, "replica-0")[0].resolve()
    os.link(path, path.with_name("link"))
    cluster.start_preloaded_node("replica-0", "file_faults", SLOTLOG_UNREADABLE_FILES=path,
                                 SLOTLOG_READ_ERRNO=errno.EIO, **variables)
    cluster.get_replica_status(0, accepts_minimal=True)
    cluster.stop_nodes("replica-0")
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.check_promises()


def test_standby_start_during_a_read_error_keeps_the_unread_entries(cluster: Cluster,
                                                                    tmp_path: Path) -> None:
    cluster.start()
    copy_directory = tmp_path / "copy"
    standby = start_standby(cluster, copy_directory)
    for _ in range(3):
        cluster.commit_orders(10)
        wait_until_durable(cluster)
        wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    cluster.stop_nodes(*reversed(NODES))
    expected_entries = cluster.read_output("tail", "--archive", copy_directory)
    path = next(copy_directory.glob("segments/*.segment"))
    os.link(path, tmp_path / "link")
    cluster.command_prefix = ["env", f"LD_PRELOAD={cluster.bin_directory}/file_faults.so",
                              "SLOTLOG_UNREADABLE_FILES=*.segment",
                              f"SLOTLOG_READ_ERRNO={errno.EIO}", "SLOTLOG_UNREADABLE_OFFSET=5000"]
    standby = start_standby(cluster, copy_directory)
    wait_until(lambda: read_report(standby), "the standby has started")
    assert standby.terminate() == 0
    assert cluster.read_output("tail", "--archive", copy_directory) == expected_entries


def test_status_answers_while_the_config_cannot_be_read(cluster: Cluster) -> None:
    cluster.start()
    directory = copy_credentials(cluster)
    (directory / "replica-0").symlink_to(cluster.directory / "replica-0")
    path = cluster.directory / "cluster.toml"
    # Opening a FIFO blocks, like opening a file on a hung network volume.
    os.mkfifo(directory / "fifo")
    (directory / "fifo").rename(path)
    try:
        # Its peers and the memory nodes must accept its links.
        cluster.stop_nodes("replica-0")
        cluster.start_nodes("replica-0", directory=directory)

        def is_healthy() -> bool:
            result = cluster.run_command("status", "--json", directory=directory)
            return bool(json.loads(result.stdout)["healthy"])

        wait_until(is_healthy, "all six nodes answer, and have their links")
    finally:
        descriptor = os.open(path, os.O_RDWR)
        Path(shutil.copy(directory / "cluster.toml", directory / "copy.toml")).rename(path)
        os.close(descriptor)
