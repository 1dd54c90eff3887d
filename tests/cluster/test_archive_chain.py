"""Only the chain decides which files of an archive, a copy or a restored replica form the log."""

import errno
import itertools
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.audit import (SMALL_SEGMENTS, assert_failure, commit_mixed_orders, format_range,
                           format_time, parse_entries, read_entries, start_archiving_cluster,
                           wait_until_trimmed)
from harness.checker import Entry
from harness.cluster import NODES, REPLICAS, Cluster
from harness.standby import read_report, start_standby, wait_until_copied
from harness.storage import (flip_bit, hash_stored_files, list_segments, make_fault_prefix,
                             wait_until_durable)
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def parse_first_index(segment: Path) -> int:
    return int(segment.stem.split("-")[1])


def copy_with_unique_names(segments: list[Path], directory: Path, salt: int = 0) -> None:
    """Copies all but the last segment, as a replica that has lost state archives them."""
    directory.mkdir(exist_ok=True)
    for segment, successor in zip(segments, segments[1:]):
        last_index = parse_first_index(successor) - 1
        shutil.copy(segment, directory / f"{segment.stem}-{last_index:020}-{salt:08x}.segment")


def restore_archive(cluster: Cluster, archive: Path) -> subprocess.CompletedProcess[str]:
    """Requires that replica 0 is stopped."""
    return cluster.run_command("restore", "--replica", 0, "--archive", archive)


def run_without_cluster(cluster: Cluster, *arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([cluster.program, *map(str, arguments)], capture_output=True, text=True,
                          check=False)


def assert_successor_ends_at(cluster: Cluster, copy: Path, index: int) -> None:
    result = cluster.run_command("init", "--from-cluster", cluster.directory, "--from-archive",
                                 copy, "--ignore-running-site", directory=copy.parent / "successor")
    assert result.returncode == 0 and f"through index {index}" in result.stderr, result


def test_a_segment_within_the_last_one_does_not_end_the_copy(cluster: Cluster,
                                                             tmp_path: Path) -> None:
    cluster.start()
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    for segment_count in (2, 3):
        cluster.commit_orders(20)
        cluster.read_output("close-day")
        wait_until(lambda: len(list_segments(cluster, "replica-0")) == segment_count,
                   "replica 0 has closed its segment")
    cluster.commit_orders(20)
    wait_until_durable(cluster)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    log = cluster.read_log(0)
    shutil.copy(list_segments(cluster, "replica-0")[1], copy / "segments")
    assert read_entries(cluster, "--archive", copy) == log
    assert_successor_ends_at(cluster, copy, len(log))

    standby = start_standby(cluster, copy)
    commit_mixed_orders(cluster, 1)
    wait_until_copied(cluster, standby)
    assert read_report(standby)["restorable"]
    assert read_entries(cluster, "--archive", copy) == cluster.read_log(0)


@pytest.mark.parametrize("round_count, offset", [(1, 20), (4, 20), (4, 4096 + 200)])
def test_a_standby_keeps_a_damaged_segment(cluster: Cluster, tmp_path: Path, round_count: int,
                                           offset: int) -> None:
    cluster.start(**SMALL_SEGMENTS)
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    commit_mixed_orders(cluster, round_count)

    def append_to_last_segment() -> bool:
        """Returns whether that segment then has valid blocks after its first one with entries."""
        wait_until_copied(cluster, standby)
        last_segment = max((copy / "segments").iterdir())
        cluster.commit_orders(1)
        wait_until_durable(cluster)
        wait_until_copied(cluster, standby)
        return max((copy / "segments").iterdir()) == last_segment

    wait_until(append_to_last_segment, "the last segment has two blocks with entries")
    log = cluster.read_log(0)
    assert standby.terminate() == 0
    cluster.stop_nodes(*reversed(NODES))
    segment = max((copy / "segments").iterdir())
    flip_bit(segment, offset)
    contents = segment.read_bytes()

    for _ in range(2):
        standby = start_standby(cluster, copy)
        wait_until(lambda: read_report(standby), "the standby reports")
        assert not read_report(standby)["restorable"] and standby.terminate() == 0
    if offset < 4096:  # The first block has no entry.
        assert_successor_ends_at(cluster, copy, len(log))

    cluster.start_nodes(*NODES)
    standby = start_standby(cluster, copy)
    wait_until(lambda: read_report(standby).get("restorable"), "the copy is restorable")
    wait_until_copied(cluster, standby)
    cluster.read_output("verify", "--archive", copy)
    assert read_entries(cluster, "--archive", copy) == log
    assert [path.read_bytes() for path in copy.glob("segments/*.damaged")] == [contents]


def test_a_destroyed_first_or_last_file_is_an_error(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster)
    for position, damage in ((0, "empty"), (0, "zeros"), (-1, "empty"), (-1, "zeros"),
                             (-1, "first_block_only")):
        archive = tmp_path / f"{damage}{position}"
        copy_with_unique_names(list_segments(cluster, "replica-0"), archive)
        cluster.read_output("verify", "--archive", archive)
        path = sorted(archive.iterdir())[position]
        path.write_bytes({"empty": b"", "zeros": bytes(path.stat().st_size),
                          "first_block_only": path.read_bytes()[:4096]}[damage])
        for command in ("verify", "tail"):
            assert_failure(cluster.run_command(command, "--archive", archive), 1, path.name)


def commit_unbatched_orders(cluster: Cluster, order_count: int, payload_size: int) -> None:
    submitter = cluster.start_submitter(0)
    for _ in range(order_count):
        submitter.send_orders(1, payload_size)
        submitter.wait_for_outcomes()
    assert submitter.finish() == 0


def archive_void_orders(cluster: Cluster, archive: Path, checkpoint_copy: Path | None = None,
                        unbatched_order_count: int = 0) -> list[Entry]:
    """Archives replica 0's log, recovers from a shorter one and returns the void entries."""
    cluster.start(archive_command="true", **SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 3)
    valid_count = len(cluster.read_log(2))
    cluster.stop_nodes("replica-2")
    cluster.commit_orders(1000, firm=3, payload_size=1000)
    if unbatched_order_count:
        commit_unbatched_orders(cluster, unbatched_order_count, 4000)
    cluster.wait_for_entry(cluster.get_last_acknowledged_index())
    void_entries = cluster.read_log(0)[valid_count:]
    cluster.stop_nodes(*reversed(list(cluster.nodes)))
    copy_with_unique_names(list_segments(cluster, "replica-0"), archive)
    if checkpoint_copy:
        shutil.copytree(cluster.get_data_directory("replica-0") / "checkpoints", checkpoint_copy)
    for node in ("replica-0", "replica-1"):
        shutil.rmtree(cluster.get_data_directory(node))
    # The segments of generation 2 then start within those of generation 1.
    cluster.set_setting("segment_bytes", 64 << 10)
    cluster.read_output("recover", "--confirm")
    return void_entries


def mark_recovery_disputed(cluster: Cluster, first_void_index: int) -> None:
    """`recover` writes this if a lost replica had a log that diverged from the kept one."""
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace(f"indexes = [{first_void_index}]",
                                             "indexes = [2]\ndisputed_generations = [2]"))


def test_void_entries_do_not_hide_a_gap_from_a_search(cluster: Cluster, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    # A void batch then starts at the first index after the gap.
    first_void_index = archive_void_orders(cluster, archive, unbatched_order_count=150)[0]["index"]
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    # The gap has more batches than the void entries, so no position contradicts those.
    cluster.commit_orders(720)
    commit_unbatched_orders(cluster, 300, 1000)
    commit_mixed_orders(cluster, 6)
    log = cluster.read_log(0)
    segments = [path for path in list_segments(cluster, "replica-0")
                if parse_first_index(path) > first_void_index + 1005]
    copy_with_unique_names(segments, archive, salt=1)
    since = ["--archive", archive,
             "--since", format_time(log[first_void_index - 1]["timestamp_ns"])]
    assert_failure(cluster.run_command("tail", *since), 1, str(archive))
    assert_failure(cluster.run_command("export", *since, "--firm", 0, "--output",
                                       tmp_path / "extract.jsonl"), 1, str(archive))
    assert_failure(run_without_cluster(cluster, "tail", *since, "--ignore-later-recoveries"), 1,
                   str(archive))
    index = parse_first_index(segments[0])
    assert read_entries(cluster, *since, "--from", index)[0] == log[index - 1]


@pytest.mark.parametrize("round_count", [2, 12])
def test_an_archive_yields_no_void_entry(cluster: Cluster, tmp_path: Path,
                                         round_count: int) -> None:
    archive = tmp_path / "archive"
    void_entries = archive_void_orders(cluster, archive)
    result = cluster.run_command("tail", "--archive", archive, "--json")
    assert_failure(result, 1, "a recovery replaced")
    assert len(parse_entries(result.stdout)) == void_entries[0]["index"] - 1
    assert_failure(cluster.run_command("verify", "--archive", archive), 1, "a recovery replaced")

    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    commit_mixed_orders(cluster, round_count)
    for segment in list_segments(cluster, "replica-0"):
        shutil.copy(segment, archive)
    assert read_entries(cluster, "--archive", archive) == cluster.read_log(0)
    cluster.read_output("verify", "--archive", archive)
    extract = tmp_path / "extract.jsonl"
    cluster.read_output(
        "export", "--archive", archive, "--firm", 3, "--output", extract,
        *format_range(void_entries[0]["timestamp_ns"], void_entries[-1]["timestamp_ns"]))
    assert json.loads(cluster.read_output("verify-export", extract))["order_count"] == 0


def test_export_reads_the_valid_start_of_an_archive_that_ends_void(cluster: Cluster,
                                                                   tmp_path: Path) -> None:
    archive, extract = tmp_path / "archive", tmp_path / "extract.jsonl"
    void_entries = archive_void_orders(cluster, archive)
    entries = parse_entries(cluster.run_command("tail", "--archive", archive, "--json").stdout)
    order = next(entry for entry in entries if entry["type"] == "order")
    export = ["export", "--archive", archive, "--firm", order["firm"], "--output", extract]
    cluster.read_output(*export, "--until", format_time(order["timestamp_ns"]))
    assert json.loads(cluster.read_output("verify-export", extract))["order_count"] > 0
    for arguments in ([], ["--until", format_time(void_entries[0]["timestamp_ns"])],
                      ["--since", format_time(void_entries[-1]["timestamp_ns"] + 1)]):
        result = cluster.run_command(*export, *arguments)
        assert result.returncode != 0 and "a recovery replaced" in result.stderr, result


def test_readers_skip_void_files_that_have_more_batches(cluster: Cluster, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    archive_void_orders(cluster, archive, unbatched_order_count=150)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    # The new generation then ends within the file in which the void entries begin.
    cluster.read_output("close-day")
    copy_with_unique_names(list_segments(cluster, "replica-0"), archive, salt=1)
    assert read_entries(cluster, "--archive", archive) == cluster.read_log(0)
    cluster.read_output("verify", "--archive", archive)


@pytest.mark.parametrize("round_count, is_disputed",
                         [(0, False), (2, False), (12, False), (0, True)])
def test_a_restored_replica_serves_no_void_entry(cluster: Cluster, tmp_path: Path,
                                                 round_count: int, is_disputed: bool) -> None:
    first_void_index = archive_void_orders(cluster, tmp_path / "archive")[0]["index"]
    if is_disputed:
        mark_recovery_disputed(cluster, first_void_index)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    if round_count > 0:
        commit_mixed_orders(cluster, round_count)
    log = cluster.read_log(0)
    cluster.stop_nodes(*reversed(NODES))
    # Only the archive then has the start of the log.
    for segment in [path for path in list_segments(cluster, "replica-0")
                    if parse_first_index(path) < first_void_index][:-1]:
        segment.unlink()
    assert restore_archive(cluster, tmp_path / "archive").returncode == 0
    assert json.loads(cluster.read_output("verify", "--json"))["replicas"][0][
        "last_index"] == len(log)
    cluster.start_nodes("replica-0")
    assert cluster.read_log(0) == log


@pytest.mark.parametrize("defect", ["none", "damaged_end", "damaged_void_index", "overlap"])
def test_valid_entries_of_an_unlinked_void_file_stay_readable(cluster: Cluster, tmp_path: Path,
                                                              defect: str) -> None:
    archive = tmp_path / "archive"
    archive.mkdir()
    cluster.start(segment_bytes=64 << 20)
    # Only replica 1 closes segments, so they start within the first one of replica 0.
    cluster.stop_nodes("replica-1")
    cluster.set_setting("segment_bytes", 16 << 10)
    cluster.start_nodes("replica-1")
    cluster.wait_for_full_view()
    cluster.set_setting("segment_bytes", 64 << 20)
    while len(list_segments(cluster, "replica-1")) < 4:
        cluster.commit_orders(5, payload_size=4000)
        wait_until_durable(cluster)
    if defect == "overlap":
        shutil.copy(list_segments(cluster, "replica-1")[1], archive)
    valid_entries = cluster.read_log(2)
    valid_size = list_segments(cluster, "replica-0")[0].stat().st_size
    cluster.stop_nodes("replica-2")
    commit_unbatched_orders(cluster, 50, 100)
    cluster.wait_for_entry(cluster.get_last_acknowledged_index())
    cluster.stop_nodes(*reversed(list(cluster.nodes)))
    void_path = Path(shutil.copy(list_segments(cluster, "replica-0")[0], archive))
    if defect == "damaged_end":
        os.truncate(void_path, void_path.stat().st_size - 100)
    elif defect == "damaged_void_index":
        flip_bit(void_path, valid_size + 200)
    for node in ("replica-0", "replica-1"):
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for segment_count in (2, 3):
        cluster.commit_orders(1, firm=1)
        cluster.read_output("close-day")
        wait_until(lambda: len(list_segments(cluster, "replica-0")) == segment_count,
                   "replica 0 has closed its segment")
    cluster.stop_nodes(*reversed(NODES))
    # The first entries of generation 2 are then in no file.
    shutil.copy(list_segments(cluster, "replica-0")[1], archive)
    result = cluster.run_command("tail", "--archive", archive, "--json")
    assert_failure(result, 1, f"lacks index {len(valid_entries) + 1}")
    assert parse_entries(result.stdout) == valid_entries
    result = cluster.run_command("verify", "--archive", archive)
    assert_failure(result, 1, void_path.name if defect.startswith("damaged")
                   else f"indexes {len(valid_entries) + 1} to ")


def test_a_damaged_void_file_hides_no_entry_of_an_overlapping_file(cluster: Cluster,
                                                                   tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    archive.mkdir()
    cluster.start(segment_bytes=64 << 20)
    # Only replica 0 closes a segment, so its second one overlaps the first of replica 1.
    cluster.stop_nodes("replica-0")
    cluster.set_setting("segment_bytes", 400 << 10)
    cluster.start_nodes("replica-0")
    cluster.wait_for_full_view()
    cluster.set_setting("segment_bytes", 64 << 20)
    while len(list_segments(cluster, "replica-0")) < 2:
        cluster.commit_orders(5, payload_size=4000)
        wait_until_durable(cluster)
    cluster.commit_orders(2)
    wait_until_durable(cluster)
    intact_entries = cluster.read_log(1)
    shutil.copy(list_segments(cluster, "replica-1")[0], archive)
    cluster.commit_orders(2)
    wait_until_durable(cluster)
    valid_entries = cluster.read_log(2)
    cluster.stop_nodes("replica-2")
    commit_unbatched_orders(cluster, 5, 100)
    cluster.wait_for_entry(cluster.get_last_acknowledged_index())
    cluster.stop_nodes(*reversed(list(cluster.nodes)))
    _, void_segment = list_segments(cluster, "replica-0")
    assert parse_first_index(void_segment) < len(intact_entries)
    flip_bit(Path(shutil.copy(void_segment, archive)), 4096 + 20)
    for node in ("replica-0", "replica-1"):
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for segment_count in (2, 3):
        cluster.commit_orders(1, firm=1)
        cluster.read_output("close-day")
        wait_until(lambda: len(list_segments(cluster, "replica-0")) == segment_count,
                   "replica 0 has closed its segment")
    cluster.stop_nodes(*reversed(NODES))
    # The first entries of generation 2 are then in no file.
    shutil.copy(list_segments(cluster, "replica-0")[1], archive)
    result = cluster.run_command("tail", "--archive", archive, "--json")
    assert_failure(result, 1, f"lacks index {len(valid_entries) + 1}")
    assert parse_entries(result.stdout) == valid_entries


def test_a_read_error_does_not_damage_a_segment_with_void_entries(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    cluster.start(segment_bytes=64 << 20)
    # The unreadable page is several frames before the first void entry.
    cluster.commit_orders(1000, payload_size=4000)
    wait_until_durable(cluster)
    cluster.stop_nodes("replica-2")
    cluster.commit_orders(10, firm=3)
    cluster.wait_for_entry(cluster.get_last_acknowledged_index())
    cluster.stop_nodes(*reversed(list(cluster.nodes)))
    contents = list_segments(cluster, "replica-0")[0].read_bytes()
    for node in ("replica-0", "replica-1"):
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.read_output("recover", "--confirm")
    # Generation 2 then starts a segment of its own.
    cluster.set_setting("segment_bytes", 1 << 20)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(10, firm=1)
    wait_until_durable(cluster)
    log = cluster.read_log(0)
    cluster.stop_nodes(*reversed(NODES))
    path = list_segments(cluster, "replica-0")[0]
    (tmp_path / "archive").mkdir()
    path = path.rename(tmp_path / "archive" / path.name)
    path.write_bytes(contents)
    os.link(path, tmp_path / "link")
    hashes = hash_stored_files(cluster)
    cluster.command_prefix = make_fault_prefix(
        cluster, f"SLOTLOG_UNREADABLE_FILES={path}", f"SLOTLOG_READ_ERRNO={errno.EIO}",
        "SLOTLOG_UNREADABLE_OFFSET=5000")
    process = cluster.start_command("restore", "--replica", 0, "--archive", path.parent)
    assert process.wait_for_exit() == 1 and "were not restored" in process.read_stderr()
    cluster.command_prefix = []
    assert hash_stored_files(cluster) == hashes
    assert restore_archive(cluster, path.parent).returncode == 0
    cluster.start_nodes("replica-0")
    assert cluster.read_log(0) == log


@pytest.mark.parametrize("is_disputed", [False, True])
def test_a_standby_ignores_void_checkpoints(cluster: Cluster, tmp_path: Path,
                                            is_disputed: bool) -> None:
    copy = tmp_path / "copy"
    void_entries = archive_void_orders(cluster, tmp_path / "archive", copy / "checkpoints")
    if is_disputed:
        mark_recovery_disputed(cluster, void_entries[0]["index"])
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(2000)
    wait_until_durable(cluster)
    standby = start_standby(cluster, copy)
    wait_until_copied(cluster, standby)
    assert read_report(standby)["restorable"] and standby.terminate() == 0
    assert list(copy.glob("checkpoints/*.void"))
    assert_successor_ends_at(cluster, copy, len(read_entries(cluster, "--archive", copy)))
    assert cluster.run_command("verify", directory=tmp_path / "successor").returncode == 0


@pytest.mark.parametrize("removes_start", [False, True])
def test_a_replica_refuses_the_archive_of_another_cluster(cluster: Cluster, tmp_path: Path,
                                                          removes_start: bool) -> None:
    def write_log() -> None:
        cluster.start(**SMALL_SEGMENTS)
        commit_mixed_orders(cluster, 6)
        cluster.stop_nodes(*reversed(NODES))

    write_log()
    foreign_segment = shutil.copy(list_segments(cluster, "replica-0")[0], tmp_path)
    shutil.rmtree(cluster.directory)
    write_log()
    directory = cluster.get_data_directory("replica-0") / "segments"
    hashes = hash_stored_files(cluster)
    assert_failure(restore_archive(cluster, tmp_path), 2, "another cluster")
    assert hash_stored_files(cluster) == hashes
    shutil.copy(foreign_segment, directory)
    if removes_start:
        (directory / "start").unlink()
    hashes = hash_stored_files(cluster)
    replica = cluster.start_command("replica", "--id", 0)
    assert replica.wait_for_exit() == 2 and "another cluster" in replica.read_stderr()
    assert hash_stored_files(cluster) == hashes


def test_a_start_checks_a_segment_that_was_copied_with_the_clock_set_back(cluster: Cluster) -> None:
    def write_first_segment() -> Path:
        cluster.start(**SMALL_SEGMENTS)
        for _ in range(2):
            commit_mixed_orders(cluster, 6)
        cluster.stop_nodes(*reversed(NODES))
        return list_segments(cluster, "replica-0")[0]

    foreign_contents = write_first_segment().read_bytes()
    shutil.rmtree(cluster.directory)
    path = write_first_segment()
    status = path.stat()
    path.write_bytes(foreign_contents)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert_failure(cluster.run_command("replica", "--id", 0), 2, "another cluster")


@pytest.mark.parametrize("missing_position", [0, 1])
def test_a_restored_log_starts_after_the_last_missing_segment(cluster: Cluster, tmp_path: Path,
                                                              missing_position: int) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    wait_until_trimmed(cluster, 1500)
    cluster.stop_nodes("replica-0")
    archive = tmp_path / "archive" / "replica-0"
    segments = sorted(archive.glob("*.segment"))
    segments[missing_position].unlink()
    assert restore_archive(cluster, archive).returncode == missing_position
    cluster.set_setting("retention_bytes", 0)
    cluster.start_nodes("replica-0")
    first_index = parse_first_index(segments[missing_position + 1])
    assert cluster.get_replica_status(0)["first_index"] == first_index
    assert cluster.read_log(0)[0]["index"] == first_index
    cluster.wait_until_healthy()


@pytest.mark.parametrize("cut_size", [0, 4096, 100_000])
def test_a_cut_file_does_not_hide_a_missing_segment(cluster: Cluster, tmp_path: Path,
                                                    cut_size: int) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    wait_until_trimmed(cluster, 1500)
    cluster.stop_nodes("replica-0")
    archive = tmp_path / "archive" / "replica-0"
    segments = sorted(archive.glob("*.segment"))
    os.truncate(segments[0], cut_size)
    segments[1].unlink()
    assert_failure(restore_archive(cluster, archive), 1,
                   f"to {parse_first_index(segments[2]) - 1} were not restored")
    cluster.set_setting("retention_bytes", 0)
    cluster.start_nodes("replica-0")
    assert cluster.get_replica_status(0)["first_index"] == parse_first_index(segments[2])
    cluster.wait_until_healthy()


def test_a_restored_copy_repairs_the_live_segment(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 6)
    log = cluster.read_log(0)
    cluster.stop_nodes(*reversed(NODES))
    segments = list_segments(cluster, "replica-0")
    copy_with_unique_names(segments, tmp_path / "archive")
    # Neither copy is whole.
    flip_bit(segments[0], 4096 + 200)
    flip_bit(min((tmp_path / "archive").iterdir()), segments[0].stat().st_size - 100)
    contents = segments[0].read_bytes()
    for segment_count in (1, 0):
        assert json.loads(restore_archive(cluster, tmp_path / "archive").stdout) == {
            "first_index": 1, "last_index": len(log), "segment_count": segment_count}
    assert [path.read_bytes() for path in segments[0].parent.glob("*.replaced")] == [contents]
    cluster.start_nodes("replica-0")
    cluster.get_replica_status(0, accepts_minimal=True)
    assert read_entries(cluster, "--archive", segments[0].parent) == log


def test_verify_fails_for_a_cut_log_without_checkpoints(cluster: Cluster) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster)
    cluster.stop_nodes(*reversed(NODES))
    cluster.read_output("verify")
    for replica_id in range(3):
        directory = cluster.get_data_directory(f"replica-{replica_id}")
        for path in (*list_segments(cluster, f"replica-{replica_id}")[3:], directory / "shutdown"):
            path.unlink()
        shutil.rmtree(directory / "checkpoints")
    assert_failure(cluster.run_command("verify"), 1, "no replica has one")


def cut_logs_to_first_block(cluster: Cluster) -> None:
    for node in REPLICAS:
        first_path, *later_paths = list_segments(cluster, node)
        os.truncate(first_path, 4096)
        for path in later_paths:
            path.unlink()
        shutil.rmtree(cluster.get_data_directory(node) / "checkpoints")


def test_verify_fails_for_a_log_that_is_cut_before_its_first_checkpoint(cluster: Cluster) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster)
    cluster.stop_nodes(*reversed(NODES))
    cut_logs_to_first_block(cluster)
    for node in REPLICAS:
        (cluster.get_data_directory(node) / "shutdown").unlink()
    text = "unknown whether later entries are missing"
    assert_failure(cluster.run_command("verify"), 1, text)
    assert_failure(cluster.run_command("verify", "--partial"), 0, text)


def test_verify_on_one_host_fails_for_a_cut_log(cluster: Cluster) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster)
    cluster.stop_nodes(*reversed(NODES))
    host = cluster.directory.parent / "host-0"
    shutil.copytree(cluster.directory, host, ignore=shutil.ignore_patterns("run", *REPLICAS[1:]))
    assert_failure(cluster.run_command("verify", directory=host), 0, "verified only replica-0")
    cluster.directory = host
    for number, path in enumerate(list_segments(cluster, "replica-0")):
        if number == 0:
            os.truncate(path, 4096)
        else:
            path.unlink()
    shutil.rmtree(cluster.get_data_directory("replica-0") / "checkpoints", ignore_errors=True)
    (cluster.get_data_directory("replica-0") / "shutdown").unlink()
    assert_failure(cluster.run_command("verify"), 1, "unknown whether later entries are missing")


def test_verify_fails_for_a_cut_log_of_killed_replicas(cluster: Cluster) -> None:
    cluster.start(**SMALL_SEGMENTS)
    # More than the buffers hold.
    cluster.commit_orders(1500, payload_size=4000)
    cluster.wait_until_healthy()
    cluster.kill_nodes(*NODES)
    cluster.read_output("verify")
    cut_logs_to_first_block(cluster)
    assert_failure(cluster.run_command("verify"), 1, "unknown whether later entries are missing")


def test_verify_fails_if_only_one_replica_has_a_shutdown_record(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(5)
    cluster.stop_nodes("replica-2")
    cluster.commit_orders(5)
    cluster.cut_power(*list(cluster.nodes))
    for node in ("replica-0", "replica-1"):
        for path in list_segments(cluster, node):
            os.truncate(path, 4096)
    text = "unknown whether later entries are missing"
    assert_failure(cluster.run_command("verify"), 1, text)
    assert_failure(cluster.run_command("verify", "--partial"), 0, text)


def test_verify_fails_for_an_archive_that_is_cut_between_blocks(cluster: Cluster,
                                                                tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 6)
    (tmp_path / "archive").mkdir()
    for segment, size in zip(list_segments(cluster, "replica-0"), (None, 4096)):
        (tmp_path / "archive" / segment.name).write_bytes(segment.read_bytes()[:size])
    assert_failure(cluster.run_command("verify", "--archive", tmp_path / "archive"), 1,
                   "the file ends before index")


def archive_trading_day(cluster: Cluster, archive: Path) -> list[Entry]:
    """Returns the log, all of which replica 0 has archived and retained. The nodes are stopped."""
    archive.mkdir()
    cluster.start(archive_command=f'test "$2" != 0 || cp "$1" {archive}/', **SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 6)
    cluster.read_output("close-day")
    wait_until_durable(cluster)
    log = cluster.read_log(0)
    wait_until(lambda: cluster.get_replica_status(0)["archived_index"] == len(log),
               "replica 0 has archived the day")
    cluster.stop_nodes(*reversed(NODES))
    return log


@pytest.mark.parametrize("position", [0, -1])
def test_verify_fails_for_a_missing_first_or_last_file(cluster: Cluster, tmp_path: Path,
                                                       position: int) -> None:
    archive = tmp_path / "archive"
    archive_trading_day(cluster, archive)
    assert "lacks" not in cluster.read_output("verify", "--archive", archive)
    path = sorted(archive.glob("*.segment"))[position]
    path.unlink()
    assert_failure(run_without_cluster(cluster, "verify", archive), 1, path.name)
    result = run_without_cluster(cluster, "tail", "--archive", archive, "--ignore-later-recoveries")
    assert_failure(result, -position, "which its manifest lists")

    sorted(archive.glob("*.manifest"))[position].unlink()
    _, first_index, last_index, _ = path.stem.split("-")
    assert_failure(cluster.run_command("verify", "--archive", archive), 1,
                   f"lacks the archived indexes {int(first_index)} to {int(last_index)}")
    cluster.read_output("verify", "--archive", archive, "--partial")


def test_verify_does_not_pass_an_archive_whose_end_is_unknown(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    archive_trading_day(cluster, archive)
    assert json.loads(cluster.read_output("verify", "--archive", archive,
                                          "--json"))["unknown"] == []
    result = run_without_cluster(cluster, "verify", archive, "--json")
    assert result.returncode == 0, result
    assert json.loads(result.stdout)["unknown"] == ["later_days", "void_entries"]

    for pattern in ("*.segment", "*.manifest"):
        max(archive.glob(pattern)).unlink()
    text = "unknown whether its last files are missing"
    assert_failure(run_without_cluster(cluster, "verify", archive), 1, text)
    assert_failure(run_without_cluster(cluster, "verify", archive, "--partial"), 0, text)
    # On another host, DIR lacks the record of the archive's replica.
    shutil.rmtree(cluster.get_data_directory("replica-0"))
    assert_failure(cluster.run_command("verify", "--archive", archive), 1, text)


def test_readers_without_a_cluster_do_not_claim_that_entries_are_valid(cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    log = archive_trading_day(cluster, archive)
    text = "unknown whether a recovery has replaced"
    assert text not in cluster.run_command("tail", "--archive", archive).stderr
    # The manifest cannot name this recovery, because the archive is unreachable.
    cluster.set_setting("archive_command", "false")
    for node in REPLICAS[:2]:
        shutil.rmtree(cluster.get_data_directory(node))
    for segment in list_segments(cluster, "replica-2")[1:]:
        segment.unlink()
    shutil.rmtree(cluster.get_data_directory("replica-2") / "checkpoints")
    assert_failure(cluster.run_command("recover", "--confirm"), 0, "lacks this recovery")
    assert_failure(cluster.run_command("tail", "--archive", archive), 1, "a recovery replaced")
    result = run_without_cluster(cluster, "tail", "--archive", archive)
    assert_failure(result, 2, text)
    assert result.stdout == ""
    result = run_without_cluster(cluster, "tail", "--archive", archive, "--json",
                                 "--ignore-later-recoveries")
    assert result.returncode == 0 and parse_entries(result.stdout) == log
    assert_failure(cluster.run_command("tail", "--archive", archive, "--ignore-later-recoveries"),
                   2, "excludes DIR")
    assert text in run_without_cluster(cluster, "verify", archive).stdout


def test_verify_accepts_an_archive_that_is_split_by_day(cluster: Cluster, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    archive_trading_day(cluster, archive)
    first_day = archive.rename(tmp_path / "first-day")
    archive.mkdir()
    cluster.start_nodes(*NODES)
    commit_mixed_orders(cluster, 4)
    index = json.loads(cluster.read_output("close-day"))["index"]
    wait_until(lambda: cluster.get_replica_status(0)["archived_index"] >= index,
               "replica 0 has archived the day")
    for path in (first_day, archive):
        assert "unknown" not in cluster.read_output("verify", "--archive", path)
    flip_bit(min(archive.glob("*.manifest")), 30)
    assert_failure(cluster.run_command("verify", "--archive", archive), 1, "checksum mismatch")
    assert_failure(cluster.run_command("tail", "--archive", archive), 1, "may lack later entries")
    for path in archive.glob("*.manifest"):
        path.unlink()
    assert "unknown" in cluster.read_output("verify", "--archive", archive)
    assert read_entries(cluster, "--archive", archive)[-1]["index"] >= index


def test_tail_without_a_cluster_prints_no_void_entry(cluster: Cluster, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    void_entries = archive_void_orders(cluster, archive)
    cluster.set_setting("archive_command", f'test "$2" != 0 || cp "$1" {archive}/')
    cluster.start_nodes(*NODES)
    wait_until(lambda: "void_ranges" in run_without_cluster(
        cluster, "verify", archive, "--json").stdout, "replica 0 has archived the recovery")
    result = run_without_cluster(cluster, "tail", "--archive", archive, "--json",
                                 "--ignore-later-recoveries")
    assert_failure(result, 1, "a recovery replaced")
    assert len(parse_entries(result.stdout)) == void_entries[0]["index"] - 1
    assert_failure(run_without_cluster(cluster, "verify", archive), 1, "a recovery replaced")


@pytest.mark.parametrize("has_ordinary_name", [False, True])
def test_restoring_an_interrupted_copy_keeps_the_live_segment(
        cluster: Cluster, tmp_path: Path, has_ordinary_name: bool) -> None:
    archive = tmp_path / "archive"
    archive_trading_day(cluster, archive)
    segment, copy = list_segments(cluster, "replica-0")[0], min(archive.glob("*.segment"))
    copy.write_bytes(copy.read_bytes()[:128 << 10])
    if has_ordinary_name:
        copy.rename(copy.with_name(segment.name))
    hashes = hash_stored_files(cluster)
    assert restore_archive(cluster, archive).returncode == 0
    assert hash_stored_files(cluster) == hashes


@pytest.mark.parametrize("loss", ["last_segments", "disk"])
def test_restore_returns_the_end_of_the_log_to_the_only_replica(cluster: Cluster, tmp_path: Path,
                                                                loss: str) -> None:
    log = archive_trading_day(cluster, tmp_path / "archive")
    for path in list_segments(cluster, "replica-0")[-3:]:
        path.unlink()
    for node in REPLICAS[loss != "disk":]:
        shutil.rmtree(cluster.get_data_directory(node))
        cluster.get_data_directory(node).mkdir()
    assert restore_archive(cluster, tmp_path / "archive").returncode == 0
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    assert_failure(restore_archive(cluster, tmp_path / "archive"), 1, "running")
    assert cluster.read_log(1)[:len(log)] == log


def test_restore_survives_a_kill_at_each_file_operation(cluster: Cluster, tmp_path: Path) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    wait_until_trimmed(cluster, 1)
    cluster.stop_nodes(*reversed(NODES))
    directory = cluster.get_data_directory("replica-0")
    archive = tmp_path / "archive" / "replica-0"
    retained_entries = read_entries(cluster, "--archive", directory)
    copy_with_unique_names(list_segments(cluster, "replica-0"), archive)
    flip_bit(list_segments(cluster, "replica-0")[0], 4096 + 200)
    backup = shutil.copytree(directory, tmp_path / "backup")
    for fatal_operation in itertools.count(1):
        cluster.command_prefix = ["env", f"LD_PRELOAD={cluster.bin_directory}/kill_at_operation.so",
                                  f"SLOTLOG_FATAL_OPERATION={fatal_operation}"]
        process = cluster.start_command("restore", "--replica", 0, "--archive", archive)
        cluster.command_prefix = []
        if process.wait_for_exit() == 0:
            break
        assert json.loads(restore_archive(cluster, archive).stdout)["first_index"] == 1
        report = json.loads(cluster.run_command("verify", "--json").stdout)["replicas"][0]
        assert not report["damage"] and report["last_index"] == retained_entries[-1]["index"]
        shutil.rmtree(directory)
        shutil.copytree(backup, directory)
    assert fatal_operation > 5


def test_a_start_refuses_a_copied_archive_file(cluster: Cluster, tmp_path: Path) -> None:
    archive_trading_day(cluster, tmp_path / "archive")
    shutil.copy(min((tmp_path / "archive").glob("*.segment")),
                cluster.get_data_directory("replica-0") / "segments")
    assert_failure(cluster.run_command("replica", "--id", 0), 2, "slotlog restore")


@pytest.mark.parametrize("segment_index", [0, -1])
def test_segment_that_a_restored_copy_replaced_is_fetched_again(
        cluster: Cluster, segment_index: int) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster)
    wait_until_durable(cluster)
    log = cluster.read_log(0)
    cluster.stop_nodes("replica-0")
    # 0.3.0 archived under this name, also before it reopened and extended a segment.
    segment = [path for path in list_segments(cluster, "replica-0")
               if path.stat().st_size > 4096][segment_index]
    segment.write_bytes(segment.read_bytes()[:segment.stat().st_size // 2])
    (segment.parent / "start").unlink()
    cluster.start_nodes("replica-0")
    cluster.wait_for_full_view()
    assert cluster.read_log(0)[:len(log)] == log
    wait_until(lambda: cluster.run_command("verify").returncode == 0, "the segment is repaired")


def test_quorum_readers_start_on_a_trimmed_log_with_one_replica_down(cluster: Cluster,
                                                                     tmp_path: Path) -> None:
    cluster.start(retention_bytes=1 << 30, **SMALL_SEGMENTS)
    commit_mixed_orders(cluster)
    cluster.stop_nodes("replica-0")
    cluster.set_setting("retention_bytes", 512 << 10)
    cluster.start_nodes("replica-0")
    wait_until(lambda: cluster.get_replica_status(0)["first_index"] > 1, "replica 0 has trimmed")
    last_entry = cluster.read_log(1)[-1]
    cluster.kill_nodes("replica-2")
    assert read_entries(cluster, "--quorum")[-1] == last_entry
    cluster.read_output("export", "--firm", 0, "--output", tmp_path / "extract.jsonl")
    wait_until_copied(cluster, start_standby(cluster, tmp_path / "copy"))


def test_quorum_tail_does_not_end_at_a_lagging_replica(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(10)
    wait_until_durable(cluster)
    cluster.cut_power("replica-2")
    cluster.commit_orders(10)
    cluster.stop_nodes("replica-1")
    cluster.start_nodes("replica-2")
    result = cluster.run_command("tail", "--quorum", "--json", "--timeout", 3)
    assert (result.returncode == 1
            or len(parse_entries(result.stdout)) >= cluster.get_last_acknowledged_index())
