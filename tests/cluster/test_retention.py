"""Trimmed logs, checkpoint installation and filling disks on a running cluster."""

import errno
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.adversary import move_leadership
from harness.audit import start_archiving_cluster, wait_until_trimmed
from harness.checker import Entry, find_violations
from harness.cluster import MEMNODES, NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.disks import Disks
from harness.exchange import Exchange
from harness.load import Load
from harness.ouch import format_enter_order
from harness.storage import (flip_bit, list_segments, start_with_blockable_syncs,
                             wait_until_durable, wait_until_verified)
from harness.waiting import TIMEOUT_SECONDS, wait_until

ONLY_SHM = pytest.mark.parametrize("transport", ["shm"])
RETENTION = {"retention_bytes": 1 << 20, "segment_bytes": 256 << 10,
             "checkpoint_interval_bytes": 128 << 10, "write_ahead_buffer_bytes": 2 << 20}


def get_reason(cluster: Cluster, replica_id: int) -> str:
    return str(cluster.get_replica_status(replica_id, accepts_minimal=True)["reason"])


def get_first_index(cluster: Cluster, replica_id: int) -> int:
    return int(cluster.get_replica_status(replica_id)["first_index"])


def commit_until_trimmed(cluster: Cluster, index: int,
                         replica_ids: tuple[int, ...] = REPLICA_IDS) -> None:
    def is_trimmed() -> bool:
        cluster.commit_orders(200, payload_size=2000)
        return all(get_first_index(cluster, replica_id) > index for replica_id in replica_ids)

    wait_until(is_trimmed, f"replicas {replica_ids} have trimmed index {index}")


def trim_past_stopped_replica(cluster: Cluster) -> None:
    """Removes the next batch of replica 2 from its peers' buffers, and from their segments."""
    next_index = cluster.get_replica_status(0)["committed_index"] + 1
    for _ in range(6):
        cluster.commit_orders(200, payload_size=2000)
    commit_until_trimmed(cluster, next_index, (0, 1))


@contextmanager
def check_trimmed_log(cluster: Cluster) -> Iterator[None]:
    """Follows the log from index 1 during the body, then checks it and each retained suffix."""
    tail = cluster.start_command("tail", "--quorum", "--from", 1, "--follow", "--json")
    # Otherwise the body could trim index 1 before tail has subscribed.
    cluster.commit_orders(1)
    wait_until(tail.read_stdout, "tail has started")
    yield
    wait_until_durable(cluster)
    last_index = cluster.get_replica_status(0)["committed_index"]
    wait_until(lambda: not tail.is_running() or tail.read_stdout().count("\n") >= last_index,
               "tail has printed the whole log")
    assert tail.is_running(), tail.read_stderr()
    log: list[Entry] = [json.loads(line) for line in tail.read_stdout().splitlines()[:last_index]]
    sessions = [submitter.get_session() for submitter in cluster.submitters]
    assert not find_violations(sessions, {0: log})
    for replica_id in REPLICA_IDS:
        suffix = [entry for entry in cluster.read_log(replica_id) if entry["index"] <= last_index]
        assert suffix and suffix == log[-len(suffix):]
    report = json.loads(cluster.read_output("verify", "--json"))
    assert not report["uncompared_pairs"]


@pytest.mark.smoke
@pytest.mark.parametrize("transport, is_wiped", [("shm", False), ("network", True)])
def test_replica_returns_under_load_after_its_next_batch_was_trimmed(cluster: Cluster,
                                                                     is_wiped: bool) -> None:
    cluster.start(**RETENTION)
    with check_trimmed_log(cluster):
        load = Load(cluster)
        load.wait_for_commits()
        cluster.kill_nodes("replica-2")
        if is_wiped:
            shutil.rmtree(cluster.get_data_directory("replica-2"))
        trim_past_stopped_replica(cluster)
        cluster.start_nodes("replica-2")
        cluster.wait_for_full_view()
        load.wait_for_commits()
        load.finish()
    log = cluster.nodes["replica-2"].read_stderr()
    assert "installed a peer's checkpoint" in log and ("recovering" in log) == is_wiped


@ONLY_SHM
def test_replica_installs_from_its_only_peer_and_forms_a_pair(cluster: Cluster) -> None:
    cluster.start(**RETENTION)
    cluster.stop_nodes("replica-2")
    trim_past_stopped_replica(cluster)
    cluster.kill_nodes("replica-0")
    cluster.start_nodes("replica-2")
    cluster.commit_orders(10)
    assert "installed a peer's checkpoint" in cluster.nodes["replica-2"].read_stderr()


@ONLY_SHM
def test_subscriber_behind_the_log_gets_an_error(cluster: Cluster) -> None:
    cluster.start(**RETENTION)
    cluster.commit_orders(1)
    paused = cluster.start_command("tail", "--replica", 0, "--follow", "--json")
    wait_until(paused.read_stdout, "tail has started")
    paused.pause()
    # More than the subscriber's ring and the write-ahead buffer hold.
    cluster.commit_orders(6000, payload_size=4000)
    commit_until_trimmed(cluster, 6000)
    paused.resume()
    assert paused.wait_for_exit() == 1 and "has trimmed index" in paused.read_stderr()
    indexes = [json.loads(line)["index"] for line in paused.read_stdout().splitlines()]
    assert indexes == list(range(1, len(indexes) + 1))

    result = cluster.run_command("tail", "--replica", 0, "--from", 1)
    assert (result.returncode, result.stdout) == (1, "") and "has trimmed index 1" in result.stderr


@ONLY_SHM
def test_archive_holds_every_trimmed_segment(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(archive_command=f'cp "$1" {tmp_path}/archive-$2/', **RETENTION)
    cluster.commit_orders(2000, payload_size=2000)
    wait_until(lambda: cluster.get_replica_status(0)["retention_error"], "archiving fails")
    assert get_first_index(cluster, 0) == 1
    for replica_id in REPLICA_IDS:
        (tmp_path / f"archive-{replica_id}").mkdir()
    commit_until_trimmed(cluster, 1000)
    check_restored_archives(cluster, tmp_path)


@ONLY_SHM
def test_replica_that_lost_its_disk_overwrites_no_archived_segment(cluster: Cluster,
                                                                   tmp_path: Path) -> None:
    for replica_id in REPLICA_IDS:
        (tmp_path / f"archive-{replica_id}").mkdir()
    cluster.start(archive_command=f'cp "$1" {tmp_path}/archive-$2/', **RETENTION)
    # The peers keep index 1, so replica 2 writes it again, in segments with other boundaries.
    limit_paths = [cluster.directory / node / "engine/retain-from-index" for node in REPLICAS[:2]]
    for path in limit_paths:
        path.parent.mkdir()
        path.write_text("1\n")
    commit_until_trimmed(cluster, 300, (2,))
    for installs_checkpoint in (False, True):
        if installs_checkpoint:
            for path in limit_paths:
                path.unlink()
            commit_until_trimmed(cluster, 1)
        cluster.stop_nodes("replica-2")
        # The newest file may be incomplete, if the shutdown interrupted its command.
        paths = sorted((tmp_path / "archive-2").iterdir(), key=lambda path: path.stat().st_mtime)
        archived = {path: path.read_bytes() for path in paths[:-1]}
        assert archived
        shutil.rmtree(cluster.get_data_directory("replica-2"))
        cluster.start_nodes("replica-2")
        cluster.wait_for_full_view()
        commit_until_trimmed(cluster, cluster.get_last_acknowledged_index(), (2,))
        assert all(path.read_bytes() == contents for path, contents in archived.items())
        assert all(path.stat().st_size != 4096 for path in (tmp_path / "archive-2").iterdir())
    assert "installed a peer's checkpoint" in cluster.nodes["replica-2"].read_stderr()
    check_restored_archives(cluster, tmp_path, wiped_ids=(2,))
    wait_until_verified(cluster)


@ONLY_SHM
def test_unreadable_segment_from_before_an_installation_is_archived(cluster: Cluster,
                                                                    tmp_path: Path) -> None:
    for replica_id in (0, 1):
        (tmp_path / f"archive-{replica_id}").mkdir()
    cluster.start(archive_command=f'cp "$1" {tmp_path}/archive-$2/', **RETENTION)
    cluster.commit_orders(10)
    wait_until_durable(cluster)
    cluster.stop_nodes("replica-2")
    trim_past_stopped_replica(cluster)
    path = list_segments(cluster, "replica-2")[0]
    cluster.start_nodes("replica-2")
    cluster.wait_for_full_view()
    assert get_first_index(cluster, 2) > 1
    cluster.stop_nodes("replica-2")
    # The replica's reads fail while the file has a second link. Those of `cp` succeed.
    os.link(path, tmp_path / "link")
    (tmp_path / "archive-2").mkdir()
    cluster.start_preloaded_node("replica-2", "file_faults", SLOTLOG_UNREADABLE_FILES=path,
                                 SLOTLOG_READ_ERRNO=errno.EIO)
    cluster.wait_for_full_view()
    commit_until_trimmed(cluster, cluster.get_last_acknowledged_index(), (2,))
    wait_until(lambda: not path.exists(), "replica-2 has deleted the segment")
    assert (tmp_path / "link").read_bytes() in map(Path.read_bytes, tmp_path.glob("archive-2/*"))


def check_restored_archives(cluster: Cluster, tmp_path: Path,
                            wiped_ids: tuple[int, ...] = ()) -> None:
    """Only the replicas in `wiped_ids` may need their peers to fill a gap in their archives."""
    cluster.stop_nodes(*reversed(NODES))
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace("retention_bytes =", "# "))
    for replica_id in REPLICA_IDS:
        result = cluster.run_command("restore", "--replica", replica_id, "--archive",
                                     tmp_path / f"archive-{replica_id}")
        assert result.returncode == 0 or replica_id in wiped_ids, result.stderr
    cluster.start_nodes(*NODES)
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["first_index"] == 1
                           for replica_id in wiped_ids), "each wiped replica has filled its gaps")
    cluster.check_promises()
    for replica_id in set(REPLICA_IDS) - set(wiped_ids):
        assert "fetched the older" not in cluster.nodes[REPLICAS[replica_id]].read_stderr()


@ONLY_SHM
@pytest.mark.parametrize("pattern", ["checkpoints/*", "segments/start", "segments/*.segment"])
def test_bit_flips_in_a_trimmed_log_are_repaired_and_do_not_spread(cluster: Cluster,
                                                                   pattern: str) -> None:
    cluster.start(**RETENTION)
    with check_trimmed_log(cluster):
        commit_until_trimmed(cluster, 1)
        cluster.stop_nodes("replica-1")
        for path in cluster.get_data_directory("replica-1").glob(pattern):
            flip_bit(path, 30)
        assert cluster.run_command("verify").returncode == 1
        cluster.start_nodes("replica-1")
        cluster.wait_for_full_view()
        cluster.commit_orders(1000, payload_size=2000)
        wait_until_verified(cluster)


@ONLY_SHM
def test_tail_follows_a_thousand_trimmed_segments_across_restarts(cluster: Cluster) -> None:
    cluster.start(**RETENTION | {"segment_bytes": 8192, "retention_bytes": 6 << 20})
    segment_names: set[str] = set()
    with check_trimmed_log(cluster):
        for node, stop_nodes in zip(REPLICAS * 100, (cluster.stop_nodes, cluster.kill_nodes) * 150):
            for _ in range(4):
                cluster.commit_orders(200, payload_size=4000)
                segment_names.update(path.name for path in list_segments(cluster, "replica-0"))
            stop_nodes(node)
            cluster.start_nodes(node)
            cluster.wait_for_full_view()
            if len(segment_names) > 1000 and get_first_index(cluster, 0) > 1:
                break


@ONLY_SHM
def test_verify_passes_while_the_log_is_trimmed(cluster: Cluster) -> None:
    cluster.start(**RETENTION)
    submitter = cluster.start_submitter(0)
    submitter.start_stream(payload_size=4000)

    def verify_log() -> bool:
        report = json.loads(cluster.read_output("verify", "--json"))
        return all(replica["first_index"] > 3000 for replica in report["replicas"])

    wait_until(verify_log, "3000 entries are trimmed")
    assert submitter.finish() == 0


@ONLY_SHM
def test_recover_continues_a_trimmed_log(cluster: Cluster) -> None:
    cluster.start(**RETENTION)
    cluster.commit_orders(10)
    cluster.stop_nodes("replica-2")
    commit_until_trimmed(cluster, 100, (0, 1))
    last_entries = cluster.read_log(0)[-100:]
    cluster.stop_nodes(*sorted(cluster.nodes, reverse=True))
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    report = cluster.read_output("recover", "--confirm")
    assert "proved by a checkpoint" in report and "ends before the kept log starts" in report
    cluster.read_output("verify")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for replica_id in REPLICA_IDS:
        log = cluster.read_log(replica_id)
        assert all(entry in log for entry in last_entries)
    commit_until_trimmed(cluster, last_entries[-1]["index"])


@ONLY_SHM
def test_installation_is_retried_after_a_write_error(cluster: Cluster) -> None:
    cluster.start(**RETENTION)
    replica = cluster.nodes["replica-2"]
    replica.pause()
    trim_past_stopped_replica(cluster)
    blocked_path = cluster.get_data_directory("replica-2") / "checkpoints" / "table.tmp"
    blocked_path.mkdir(parents=True)
    replica.resume()
    wait_until(lambda: "table.tmp" in replica.read_stderr(), "the installation fails")
    assert get_reason(cluster, 2) == "installing a checkpoint"
    blocked_path.rmdir()
    cluster.wait_for_full_view()


@pytest.mark.parametrize("pattern", ["*/table.tmp", "*.segment*"])
def test_replica_answers_status_while_an_installation_waits_for_the_disk(
        cluster: Cluster, pattern: str) -> None:
    cluster.start(**RETENTION)
    cluster.stop_nodes("replica-2")
    block_path = start_with_blockable_syncs(cluster, "replica-2", pattern)
    cluster.wait_for_full_view()
    wait_until_durable(cluster)
    replica = cluster.nodes["replica-2"]
    replica.pause()
    trim_past_stopped_replica(cluster)
    block_path.touch()
    replica.resume()
    wait_until(lambda: get_reason(cluster, 2) == "installing a checkpoint",
               "the replica says why it does not serve")
    wait_until(lambda: "a sync is blocked" in replica.read_stderr(), "it waits for the disk")
    assert get_reason(cluster, 2) == "installing a checkpoint"
    # Its refusal of a firm's link is temporary.
    submitter = cluster.start_submitter(1)
    submitter.send_orders(1)
    submitter.wait_for_outcomes()
    block_path.unlink()
    cluster.wait_for_full_view()
    cluster.stop_nodes("replica-0")
    submitter.start_stream()
    submitter.wait_for_commits()
    submitter.finish()


@ONLY_SHM
def test_replica_answers_status_while_its_shutdown_waits_for_the_disk(cluster: Cluster) -> None:
    disks = Disks(cluster)
    disks.stall_syncs("replica-0")
    cluster.commit_orders(1)
    replica = cluster.nodes.pop("replica-0")
    wait_until(lambda: "a sync is blocked" in replica.read_stderr(), "it waits for the disk")
    replica.send_signal(signal.SIGTERM)
    wait_until(lambda: get_reason(cluster, 0) == "shutting down",
               "the replica says why it does not serve")
    disks.resume_syncs("replica-0")
    assert replica.wait_for_exit() == 0


@ONLY_SHM
def test_damaged_state_does_not_fence_an_installing_replica(cluster: Cluster) -> None:
    cluster.start(**RETENTION)
    replica = cluster.nodes["replica-2"]
    replica.pause()
    trim_past_stopped_replica(cluster)
    state_path = cluster.get_data_directory("replica-2") / "state"
    flip_bit(state_path, state_path.stat().st_size // 2)
    replica.resume()
    wait_until(lambda: "installed a peer's checkpoint" in replica.read_stderr(),
               "the replica restarts its threads")
    cluster.wait_for_full_view()


@ONLY_SHM
def test_failed_epoch_write_after_an_installation_is_retried(cluster: Cluster) -> None:
    cluster.start(**RETENTION)
    cluster.stop_nodes("replica-2")
    block_path = cluster.directory.parent / "block"
    cluster.start_preloaded_node("replica-2", "file_faults", SLOTLOG_FAILED_WRITES="*/state.tmp",
                                 SLOTLOG_BLOCK_FILE=block_path)
    cluster.wait_for_full_view()
    replica = cluster.nodes["replica-2"]
    replica.pause()
    trim_past_stopped_replica(cluster)
    cluster.stop_nodes(*MEMNODES)
    replica.resume()
    wait_until(lambda: replica.read_stderr().count("replica-2 started") >= 2,
               "the replica has restarted its threads")
    block_path.touch()
    cluster.start_nodes(*MEMNODES)
    wait_until(lambda: "Input/output error" in replica.read_stderr(), "the write fails")
    block_path.unlink()
    cluster.wait_for_full_view()


def stop_after_start(cluster: Cluster) -> None:
    replica = cluster.nodes.pop("replica-0")
    wait_until(lambda: not replica.is_running() or "replica-0 started" in replica.read_stderr(),
               "the replica starts or exits")
    replica.terminate()


@ONLY_SHM
@pytest.mark.parametrize("pattern, valid_read_count", [
    ("*", 0), ("*.table", 0), ("*.table", 1), ("*.table", 2), ("segments/*", 0)])
def test_read_errors_during_a_start_keep_a_trimmed_log(cluster: Cluster, tmp_path: Path,
                                                       pattern: str, valid_read_count: int) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    wait_until_trimmed(cluster, 1500)
    cluster.stop_nodes("replica-0")
    directory = cluster.get_data_directory("replica-0")
    shutil.copytree(directory, tmp_path / "links", copy_function=os.link)
    cluster.start_preloaded_node("replica-0", "file_faults", SLOTLOG_READ_ERRNO=errno.EIO,
                                 SLOTLOG_UNREADABLE_FILES=directory / pattern,
                                 SLOTLOG_VALID_READ_COUNT=valid_read_count)
    stop_after_start(cluster)
    cluster.start_nodes("replica-0")
    cluster.wait_for_full_view()
    assert "recovering, because" not in cluster.nodes["replica-0"].read_stderr()
    assert not (directory / "superseded-1").exists()


@ONLY_SHM
@pytest.mark.parametrize("uses_export", [False, True])
def test_recovery_refuses_a_trimmed_log_without_its_start(cluster: Cluster, tmp_path: Path,
                                                          uses_export: bool) -> None:
    option = f"--export={tmp_path}/excerpt" if uses_export else "--confirm"
    start_archiving_cluster(cluster, tmp_path / "archive")
    wait_until_trimmed(cluster, 1500)
    cluster.stop_nodes(*reversed(NODES))
    path = cluster.get_data_directory("replica-0") / "segments/start"
    path.unlink()
    result = cluster.run_command("recover", option)
    assert result.returncode == 1 and f"{path} is missing" in result.stderr
    cluster.start_nodes("replica-0")
    stop_after_start(cluster)
    cluster.read_output("recover", option)


@ONLY_SHM
def test_read_error_during_a_start_keeps_the_log_start(cluster: Cluster, tmp_path: Path) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    wait_until_trimmed(cluster, 1500)
    cluster.stop_nodes(*reversed(NODES))
    cluster.set_setting("retention_bytes", 0)
    path = cluster.get_data_directory("replica-0") / "segments/start"
    expected_contents = path.read_bytes()
    (tmp_path / "link").hardlink_to(path)
    # An installation leaves such a segment before a gap.
    shutil.copy(min((tmp_path / "archive/replica-0").iterdir()),
                path.with_name(f"{1:020}-{1:020}.segment"))
    for valid_read_count in (3, 2, 1):
        cluster.start_preloaded_node("replica-0", "file_faults", SLOTLOG_READ_ERRNO=errno.EIO,
                                     SLOTLOG_UNREADABLE_FILES=path,
                                     SLOTLOG_VALID_READ_COUNT=valid_read_count)
        stop_after_start(cluster)
        assert path.read_bytes() == expected_contents


@pytest.fixture
def small_disk(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    path = tmp_path_factory.mktemp("disk")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96M", "tmpfs", path]).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


def move_to_disk(cluster: Cluster, disk: Path, *nodes: str) -> None:
    for node in nodes:
        shutil.move(cluster.directory / node, disk)
        (cluster.directory / node).symlink_to(disk / node)


def allocate_file(path: Path, size: int) -> None:
    with path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, size)


@ONLY_SHM
def test_archive_frees_a_disk_without_a_block_for_the_manifest(small_disk: Path, cluster: Cluster,
                                                               tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster.initialize(disk_reserve_bytes=16 << 20, **RETENTION,
                       archive_command=f'test "$2" != 2 || cp "$1" {archive}/')
    move_to_disk(cluster, small_disk, "replica-2")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(3000, payload_size=1000)
    wait_until_durable(cluster)
    wait_until(lambda: cluster.get_replica_status(2)["retention_error"], "the command has failed")
    # The replica still writes, so the free space is no size to allocate.
    with (small_disk / "padding").open("wb", buffering=0) as padding:
        with pytest.raises(OSError, match="No space left"):
            while True:
                padding.write(bytes(4096))
    archive.mkdir()
    wait_until(lambda: len(list(archive.glob("*.segment"))) > 3, "replica 2 archives again")
    assert get_first_index(cluster, 2) > 1
    min(archive.glob("*.segment")).unlink()
    result = cluster.run_command("verify", "--archive", archive)
    assert result.returncode == 1 and "the manifest lists it, but it is missing" in result.stdout


@ONLY_SHM
def test_leader_at_its_disk_reserve_is_replaced_and_returns(small_disk: Path,
                                                            cluster: Cluster) -> None:
    cluster.initialize(disk_reserve_bytes=16 << 20)
    move_to_disk(cluster, small_disk, "replica-0")
    cluster.start_nodes(*NODES)
    move_leadership(cluster, (0,))
    allocate_file(small_disk / "padding", 82 << 20)
    wait_until(lambda: cluster.get_replica_status(0)["disk_level"] == "full", "the disk is full")
    cluster.commit_orders(1000, payload_size=4000)
    status = cluster.get_replica_status(0)
    assert status["committed_index"] < 500 and not status["disk_error"]
    (small_disk / "padding").unlink()
    cluster.wait_for_full_view()
    cluster.check_promises()


@ONLY_SHM
def test_replica_at_its_disk_reserve_stores_no_further_batch(small_disk: Path,
                                                             cluster: Cluster) -> None:
    cluster.initialize(disk_reserve_bytes=16 << 20)
    move_to_disk(cluster, small_disk, "replica-2")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(1)
    allocate_file(small_disk / "padding", 82 << 20)
    wait_until(lambda: cluster.get_replica_status(2)["disk_level"] == "full", "the disk is full")
    cluster.commit_orders(100)
    assert cluster.get_replica_status(2)["committed_index"] < 10


@ONLY_SHM
def test_disk_reserve_applies_to_the_volume_of_the_segments(small_disk: Path,
                                                            cluster: Cluster) -> None:
    cluster.initialize(disk_reserve_bytes=100 << 20)
    segment_directory = cluster.get_data_directory("replica-1") / "segments"
    shutil.rmtree(segment_directory, ignore_errors=True)
    segment_directory.symlink_to(small_disk)
    cluster.start_nodes(*NODES)
    assert cluster.get_replica_status(1, accepts_minimal=True)["disk_level"] == "full"
    assert "FAILURE  disk space" in cluster.run_command("preflight").stdout


@ONLY_SHM
def test_preflight_requires_space_for_both_buffers_and_reserve(small_disk: Path,
                                                               cluster: Cluster) -> None:
    cluster.initialize(durability="disk", disk_reserve_bytes=64 << 20)
    move_to_disk(cluster, small_disk, *NODES)
    assert "FAILURE  disk space" in cluster.run_command("preflight").stdout
    cluster.set_setting("disk_reserve_bytes", 16 << 20)
    cluster.read_output("preflight")


@ONLY_SHM
def test_filling_disk_warns_then_refuses_and_loses_nothing(small_disk: Path,
                                                           cluster: Cluster) -> None:
    cluster.initialize(disk_reserve_bytes=16 << 20, disk_warning_percent=30)
    move_to_disk(cluster, small_disk, *REPLICAS)
    allocate_file(small_disk / "padding", 40 << 20)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    submitter = cluster.start_submitter(0, timeout_seconds=1)
    submitter.start_stream(payload_size=4000)
    wait_until(lambda: submitter.count_outcomes("refused") > 0
               and not cluster.get_status()["available"], "orders are refused")
    submitter.abort()
    for node in REPLICAS:
        log = cluster.nodes[node].read_stderr()
        assert log.index("the disk is filling") < log.index("the disk is full")

    cluster.stop_nodes(*reversed(NODES))
    assert not cluster.list_shared_memory_files()
    cluster.start_nodes(*NODES)
    (small_disk / "padding").unlink()
    cluster.wait_for_full_view()
    cluster.commit_orders(10, firm=1)
    cluster.check_promises()


@ONLY_SHM
@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_engines_certify_a_snapshot_on_full_disks(small_disk: Path, cluster: Cluster,
                                                  durability: str) -> None:
    cluster.initialize(disk_reserve_bytes=32 << 20, durability=durability, **RETENTION)
    move_to_disk(cluster, small_disk, *REPLICAS)
    allocate_file(small_disk / "padding", 24 << 20)
    cluster.start_nodes(*NODES)
    exchange = Exchange(cluster, "--snapshot-interval", 500)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    exchange.stop_engines(*REPLICA_IDS)
    submitter = cluster.start_submitter(0, timeout_seconds=1)
    submitter.start_stream(payload_size=4000)
    wait_until(lambda: all(replica.get("disk_level") == "full"
                           for replica in cluster.get_status()["replicas"]), "the disks are full")
    submitter.abort()

    exchange.start_engines(*REPLICA_IDS)
    wait_until(lambda: all(get_first_index(cluster, replica_id) > 1 for replica_id in REPLICA_IDS),
               "the replicas trim their logs")
    cluster.wait_for_full_view()
    cluster.commit_orders(10, firm=1)
    exchange.stop_engines(*REPLICA_IDS)


@ONLY_SHM
def test_engine_output_leaves_the_reserve_to_the_replica(small_disk: Path,
                                                         cluster: Cluster) -> None:
    reserve_bytes = 8 << 20
    cluster.initialize(disk_reserve_bytes=reserve_bytes)
    move_to_disk(cluster, small_disk, "replica-0")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    # Their answers take more than reserve_bytes.
    orders = "".join(f"{format_enter_order(token).hex()}\n" for token in range(1, 130_000))
    assert cluster.run_command("submit", "--firm", 0, "--hex", "--timeout", TIMEOUT_SECONDS,
                               stdin=orders).returncode == 0
    wait_until_durable(cluster)
    allocate_file(small_disk / "padding", shutil.disk_usage(small_disk).free - reserve_bytes)

    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    wait_until(lambda: "cannot store output" in exchange.engines[0].read_stderr(),
               "engine 0 waits for disk space")
    assert shutil.disk_usage(small_disk).free > reserve_bytes // 3
    cluster.stop_nodes("replica-0")
    cluster.start_nodes("replica-0")
    (small_disk / "padding").unlink()
    cluster.wait_until_healthy()
    exchange.stop_engines(*REPLICA_IDS)


@ONLY_SHM
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="an engine must store its output, and deletes none within its retention")
def test_engines_certify_output_that_does_not_fit(small_disk: Path, cluster: Cluster) -> None:
    cluster.start()
    for replica in REPLICAS:
        (small_disk / replica).mkdir()
        (cluster.directory / replica / "engine").symlink_to(small_disk / replica)
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    with (small_disk / "padding").open("wb", buffering=0) as padding:
        with pytest.raises(OSError, match="No space left"):
            while True:
                padding.write(bytes(4096))
    cluster.run_command("submit", "--firm", 0, "--hex", stdin=format_enter_order(1).hex())
    results = []

    def has_result() -> bool:
        results.append(cluster.run_command("snapshot", "--timeout", 1))
        return results[-1].returncode == 0 or "No space left" in results[-1].stderr

    wait_until(has_result, "`snapshot` succeeds or names the full disk")
    (small_disk / "padding").unlink()
    cluster.read_output("snapshot")
    exchange.stop_engines(*REPLICA_IDS)
    if results[-1].returncode != 0:
        pytest.fail(results[-1].stderr)


@ONLY_SHM
def test_bench_verifies_orders_that_are_trimmed_during_its_run(cluster: Cluster) -> None:
    cluster.start(**RETENTION)
    commit_until_trimmed(cluster, 1)
    first_index = cluster.get_replica_status(0)["committed_index"]
    report = json.loads(cluster.run_command("bench", "--json", "--rate", 500, "--size", 4000,
                                            "--duration", 3).stdout)
    assert [replica["verdict"] for replica in report["replicas"]] == ["verified"] * 3
    wait_until(lambda: get_first_index(cluster, 0) > first_index, "the run's start is trimmed")
