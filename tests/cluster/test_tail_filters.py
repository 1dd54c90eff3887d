"""The filters of `tail`, on replicas and on archives, and `verify` of archives."""

import json
import os
import shutil
from pathlib import Path

import pytest

from harness.audit import (SMALL_SEGMENTS, assert_failure, commit_mixed_orders, format_range,
                           format_time, parse_entries, read_entries, select_entries,
                           start_archiving_cluster, wait_until_trimmed)
from harness.checker import Entry
from harness.cluster import NODES, Cluster
from harness.storage import flip_bit, list_segments
from harness.waiting import wait_until

ONLY_SHM = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.smoke
def test_filters_select_what_a_scan_would(cluster: Cluster) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster)
    cluster.read_output("halt")
    log = cluster.read_log(0)
    first, middle, late, last = (log[index]["timestamp_ns"] for index in (0, 500, 1000, -1))
    wait_until(lambda: read_entries(cluster, "--archive", cluster.directory / "replica-1") == log,
               "replica 1 has the log on disk")
    for source in (["--replica=0"], ["--quorum"], [f"--archive={cluster.directory}/replica-1"]):
        assert read_entries(cluster, *source, "--firm", 0) == select_entries(log, 0)
        for since, until in ((middle, late), (middle + 1, late - 1), (middle, middle), (0, first),
                             (0, first - 1), (late, last + 1), (last + 1, last + 2)):
            assert (read_entries(cluster, *source, "--firm", 1, *format_range(since, until))
                    == select_entries(log, 1, since, until))
        assert read_entries(cluster, *source, "--since", format_time(first), "--from", 9) == log[8:]


@ONLY_SHM
def test_following_ends_after_until(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(5)
    log = cluster.read_log(0)
    tail = cluster.start_command("tail", "--replica", 0, "--follow", "--json", "--until",
                                 format_time(log[-1]["timestamp_ns"]))
    cluster.commit_orders(5)
    assert tail.wait_for_exit() == 0
    assert parse_entries(tail.read_stdout())[:len(log)] == log


@ONLY_SHM
def test_since_reads_no_earlier_segment(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 20)
    log = cluster.read_log(0)
    arguments = ["--firm", 2, "--since", format_time(log[-200]["timestamp_ns"])]
    expected_entries = select_entries(log, 2, log[-200]["timestamp_ns"])
    # Without peers the damage stays, and a scan would wait at it.
    cluster.stop_nodes(*reversed(NODES))
    flip_bit(list_segments(cluster, "replica-0")[1], 5000)
    cluster.start_nodes("replica-0")
    assert read_entries(cluster, "--replica", 0, *arguments) == expected_entries
    assert cluster.run_command("tail", "--replica", 0, "--timeout", 1).returncode == 1
    archive = cluster.directory / "replica-0"
    assert read_entries(cluster, "--archive", archive, *arguments) == expected_entries
    assert_failure(cluster.run_command("tail", "--archive", archive), 1, "is damaged")


@ONLY_SHM
def test_a_hanging_read_of_old_entries_delays_no_live_stream(cluster: Cluster) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 20)
    # Opening a named pipe blocks like a read of a hanging disk.
    segment = list_segments(cluster, "replica-0")[0]
    segment.unlink()
    os.mkfifo(segment)
    assert_failure(cluster.run_command("tail", "--replica", 0, "--timeout", 1), 1, "index 1")
    cluster.commit_orders(1)
    index = cluster.get_last_acknowledged_index()
    wait_until(lambda: read_entries(cluster, "--replica", 0, "--from", index),
               "replica 0 sends the new entry")
    cluster.kill_nodes("replica-0")


@ONLY_SHM
@pytest.mark.parametrize("arguments, message", [
    (["--since", "10:00:00"], "RFC 3339"),
    (["--since", "2027-01-08T10:00:00"], "with an offset"),
    (["--until", "2027-02-30T10:00:00Z"], "invalid time"),
    (["--since", "2027-01-08T10:00:00-05:00", "--until", "2027-01-08T14:59:59Z"], "is after"),
    (["--archive", "/nonexistent"], "is not a directory"),
    (["--archive", ".", "--follow"], "excludes"),
])
def test_bad_filters(cluster: Cluster, arguments: list[str], message: str) -> None:
    cluster.initialize()
    assert_failure(cluster.run_command("tail", "--replica", 0, *arguments), 2, message)


def archive_log(cluster: Cluster, directory: Path) -> list[Entry]:
    """Leaves the cluster stopped, and returns a log that contains the archives."""
    start_archiving_cluster(cluster, directory)
    tail = cluster.start_command("tail", "--quorum", "--from", 1, "--follow", "--json")
    cluster.commit_orders(1)
    wait_until(tail.read_stdout, "tail has started")
    wait_until_trimmed(cluster, 1500)
    last_index = cluster.get_replica_status(0)["committed_index"]
    wait_until(lambda: tail.read_stdout().count("\n") >= last_index, "tail has the whole log")
    assert_failure(cluster.run_command("tail", "--replica", 0, "--since", format_time(1)), 1,
                   "with --archive")
    tail.kill()
    cluster.stop_nodes(*reversed(NODES))
    return parse_entries(tail.read_stdout())


@ONLY_SHM
def test_archives_are_read_and_verified_offline(cluster: Cluster, tmp_path: Path) -> None:
    log = archive_log(cluster, tmp_path / "archive")
    shutil.rmtree(cluster.directory / "keys")
    archive = tmp_path / "archive" / "replica-0"
    entries = read_entries(cluster, "--archive", archive)
    assert len(entries) >= 1500 and entries == log[:len(entries)]
    assert read_entries(cluster, "--archive", archive.parent, "--replica", 0) == entries
    report = json.loads(cluster.read_output("verify", "--archive", archive, "--json"))
    assert (report["first_index"], report["last_index"]) == (1, len(entries))
    assert {"replica": 0, "last_index": len(entries), "equal": True} in report["comparisons"]
    assert cluster.run_command("verify", "--partial", directory=archive).returncode == 0

    # The replicas' segments have different boundaries.
    shared_archive = tmp_path / "shared"
    for replica_archive in sorted(archive.parent.iterdir()):
        shutil.copytree(replica_archive, shared_archive, dirs_exist_ok=True)
    for path in list_segments(cluster, "replica-2"):
        shutil.copy(path, shared_archive)
    assert read_entries(cluster, "--archive", shared_archive) == log
    cluster.read_output("verify", "--archive", shared_archive)

    min(archive.iterdir()).unlink()
    later_entries = read_entries(cluster, "--archive", archive)
    assert later_entries == entries[later_entries[0]["index"] - 1:] != entries
    assert_failure(cluster.run_command("verify", "--archive", archive), 1, "it is missing")


@ONLY_SHM
def test_damage_and_gaps_in_an_archive_are_errors(cluster: Cluster, tmp_path: Path) -> None:
    log = archive_log(cluster, tmp_path / "archive")
    original = tmp_path / "archive" / "replica-0"
    for segment_index, damage in ((2, "remove"), (2, "flip"), (2, "cut"), (0, "header"),
                                  (-1, "flip"), (-1, "cut"), (-1, "end")):
        archive = shutil.copytree(original, tmp_path / f"{damage}{segment_index}")
        path = sorted(archive.glob("*.segment"))[segment_index]
        if damage == "remove":
            path.unlink()
        elif damage == "cut":
            path.write_bytes(path.read_bytes()[:-100])
        else:
            flip_bit(path, {"flip": 5000, "header": 40, "end": path.stat().st_size - 1}[damage])
        assert_failure(cluster.run_command("verify", "--archive", archive), 1, "DAMAGED")
        result = cluster.run_command("tail", "--archive", archive, "--json")
        entries = parse_entries(result.stdout)
        assert entries == log[:len(entries)]
        # The first block of a segment has no entry.
        assert result.returncode == (0 if damage == "header" else 1), (damage, result.stderr)


@ONLY_SHM
def test_an_archive_with_another_valid_chain_differs(cluster: Cluster, fork: Cluster) -> None:
    commit_mixed_orders(cluster, 2)
    commit_mixed_orders(fork, 2)
    assert_failure(cluster.run_command("verify", "--archive", fork.directory / "replica-0"), 1,
                   "DIFFERS from replica-0")
    other_cluster = fork.directory.parent / "other"
    assert fork.run_command("init", "--firms", 1, directory=other_cluster).returncode == 0
    for command in ("tail", "verify"):
        assert_failure(cluster.run_command(command, "--archive", fork.directory / "replica-0",
                                           directory=other_cluster), 2, "another cluster")
