"""What an archive holds of the engines' files, and what `close-day`, `verify` and the readers say
about it."""

import json
import os
import shutil
from pathlib import Path
from typing import Any

import pytest

from harness.audit import SMALL_SEGMENTS, assert_failure
from harness.cluster import REPLICA_IDS, Cluster
from harness.exchange import Exchange
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_engine_copies import close_day, commit_fills, start_exchange

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def verify_archive(cluster: Cluster, archive: Path) -> dict[str, Any]:
    result = cluster.run_command("verify", "--archive", archive, "--json")
    report: dict[str, Any] = json.loads(result.stdout)
    assert result.returncode == (0 if report["verified"] else 1)
    return report


def list_names(directory: Path, pattern: str) -> list[str]:
    return sorted(path.name for path in directory.glob(pattern))


def wait_for_file_count(exchange: Exchange, pattern: str, file_count: int) -> None:
    wait_until(lambda: all(len(list_names(exchange.get_directory(engine_id), pattern)) == file_count
                           for engine_id in REPLICA_IDS), f"each engine has {file_count} {pattern}")


def commit_segments(exchange: Exchange, segment_count: int) -> None:
    for _ in range(segment_count):
        commit_fills(exchange)
        exchange.cluster.read_output("snapshot")


def test_output_is_archived_before_it_is_deleted_and_can_be_read(cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    exchange = start_exchange(cluster, archive, "--output-retention", 1)
    commit_segments(exchange, 3)
    wait_for_file_count(exchange, "output/*.output", 1)
    close_day(cluster)
    for replica_id in REPLICA_IDS:
        # The close publishes a message too.
        assert len(list_names(archive / str(replica_id), "*.output")) == 4
        assert verify_archive(cluster, archive / str(replica_id))["verified"]
    tail = ["tail", "--output", "--firm", 0, "--from", 1]
    assert cluster.read_output(*tail, "--archive", archive / "0") == cluster.read_output(*tail)
    replay = cluster.start_process("replay", [cluster.bin_directory / "matching_engine", "--replay",
                                              archive / "0"])
    assert replay.wait_for_exit() == 0, replay.read_stderr()
    assert '"unchecked_messages":0' in replay.read_stdout()
    sorted((archive / "0").glob("*.output"))[2].unlink()
    assert_failure(cluster.run_command(*tail, "--archive", archive / "0"), 1, "lacks output")


def test_archiving_allocates_no_file_on_the_disk_of_the_engine(cluster: Cluster,
                                                               tmp_path: Path) -> None:
    """That disk may be full, and only the archive lets the engine free it."""
    exchange = start_exchange(cluster, tmp_path / "archive")
    paths = [exchange.get_directory(0) / name for name in ("archive-from-index", "archiving")]
    wait_until(lambda: all(path.exists() for path in paths), "replica 0 has created its files")
    # An open descriptor keeps the number of an inode from being used again.
    descriptors = [os.open(path, os.O_RDONLY) for path in paths]
    commit_fills(exchange)
    index = close_day(cluster)
    wait_until(lambda: int(paths[0].read_text()) == index and not any(paths[1].iterdir()),
               "replica 0 has raised the limit and removed its links")
    for path, descriptor in zip(paths, descriptors, strict=True):
        assert os.path.samestat(path.stat(), os.fstat(descriptor))
        os.close(descriptor)


def test_each_close_of_an_outage_gets_its_snapshot(cluster: Cluster, tmp_path: Path) -> None:
    archive, outage = tmp_path / "archive", tmp_path / "outage"
    outage.touch()
    exchange = start_exchange(cluster, archive, command_prefix=f"test ! -e {outage} && ")
    for day in (1, 2, 3):
        commit_fills(exchange)
        assert cluster.run_command("close-day", "--day", day, "--timeout", 1).returncode == 1
        wait_for_file_count(exchange, "archiving/*.close", day)
    cluster.stop_nodes("replica-0")
    outage.unlink()
    cluster.start_nodes("replica-0")
    close_day(cluster, "--day", 3)
    close_day(cluster, "--day", 1)
    for replica_id in REPLICA_IDS:
        assert len(list_names(archive / str(replica_id), "*.snapshot")) == 3


def test_returning_engine_archives_all_output_and_reports_a_missed_snapshot(cluster: Cluster,
                                                                            tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    exchange = start_exchange(cluster, archive)
    commit_fills(exchange)
    close_day(cluster)
    exchange.stop_engines(0)
    commit_segments(exchange, 3)
    missed_index = json.loads(cluster.read_output("close-day"))["index"]
    commit_fills(exchange)
    cluster.read_output("close-day")
    exchange.start_engines(0)
    close_day(cluster, "--day", 3)
    assert list_names(archive / "0", "*.output") == list_names(archive / "1", "*.output")
    result = json.loads(cluster.read_output("close-day", "--day", 2))
    assert (result["archived"], result["replicas"]) == (True, [1, 2])
    report = verify_archive(cluster, archive / "0")
    assert (report["verified"], report["missing_snapshots"], report["missing_output"]) == (
        False, [missed_index], [])
    for path in (archive / "1").glob("*.snapshot"):
        shutil.copy(path, archive / "0")
    assert verify_archive(cluster, archive / "0")["verified"]


def test_dead_peer_does_not_keep_a_returning_engine_from_archiving(cluster: Cluster,
                                                                   tmp_path: Path) -> None:
    exchange = start_exchange(cluster, tmp_path / "archive", "--output-retention", 1)
    exchange.stop_engines(2)
    commit_segments(exchange, 3)
    wait_until(lambda: len(list_names(exchange.get_directory(0), "output/*.output")) == 1,
               "engine 0 has deleted its older output")
    exchange.kill_engines(1)
    exchange.start_engines(2)
    result = json.loads(cluster.read_output("close-day", "--timeout", TIMEOUT_SECONDS))
    assert result["engines"] == [0, 2]
    assert not result["archived"] and "replica-2 can confirm" in result["pending"][-1]


def test_output_that_was_deleted_before_the_archive_existed_is_reported(cluster: Cluster,
                                                                        tmp_path: Path) -> None:
    cluster.start(disconnect_timeout_us=0)
    exchange = Exchange(cluster, "--output-retention", 1)
    exchange.start_engines(*REPLICA_IDS)
    commit_segments(exchange, 2)
    wait_for_file_count(exchange, "output/*.output", 1)
    exchange.stop_engines(*REPLICA_IDS)
    cluster.set_setting("archive_command", f'mkdir -p {tmp_path}/$2 && cp "$1" {tmp_path}/$2/')
    for replica_id in REPLICA_IDS:
        cluster.stop_nodes(f"replica-{replica_id}")
        cluster.start_nodes(f"replica-{replica_id}")
        cluster.wait_for_full_view()
    exchange.start_engines(*REPLICA_IDS)
    result = json.loads(cluster.read_output("close-day"))
    assert not result["archived"] and "engine's output" in result["pending"][-1]
    wait_until(lambda: cluster.get_replica_status(0)["archived_snapshot_index"] >= result["index"],
               "replica 0 has archived what it has")
    report = verify_archive(cluster, tmp_path / "0")
    assert not report["verified"] and report["missing_output"][0]["first_index"] == 1
    commit_fills(exchange)
    close_day(cluster)


def test_export_fails_at_the_missing_end_of_an_archive(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(archive_command=f'test $2 != 0 || cp "$1" {tmp_path}/', **SMALL_SEGMENTS)
    cluster.commit_orders(600, payload_size=2000)
    close_day(cluster)
    max(tmp_path.glob("*.segment")).unlink()
    assert_failure(cluster.run_command("export", "--archive", tmp_path, "--firm", 0, "--output",
                                       tmp_path / "extract"), 1, "which its manifest lists")


def test_log_with_engines_is_neither_healthy_nor_archived_without_them(cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    exchange = start_exchange(cluster, tmp_path / "archive")
    commit_fills(exchange)
    exchange.stop_engines(*REPLICA_IDS)
    for engine_id in REPLICA_IDS:
        exchange.cluster.remove_engine_directory(engine_id)
    wait_until(lambda: not cluster.get_status()["engines"], "no replica reports an engine")
    assert_failure(cluster.run_command("wait-healthy", "--timeout", 1), 1, "the log has engines")
    cluster.read_output("wait-healthy", "--ignore", "engines")
    result = json.loads(cluster.read_output("close-day"))
    assert not result["archived"] and "the log has engines" in result["pending"][-1]
