"""The engines' snapshots and output in archives and standbys' copies, and at a second site."""

import json
import shutil
from pathlib import Path

import pytest

from harness.audit import SMALL_SEGMENTS, assert_failure, read_entries
from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.engines import start_engine
from harness.exchange import Exchange, read_driver_results
from harness.released_data import TWO_DAY_VERSIONS, extract_fixture
from harness.standby import (continue_at_second_site, read_report, start_standby,
                             wait_until_copied)
from harness.storage import flip_bit
from harness.waiting import wait_until

ONLY_SHM = pytest.mark.parametrize("transport", ["shm"])


def start_exchange(cluster: Cluster, archive: Path, *engine_arguments: object,
                   command_prefix: object = "", **settings: object) -> Exchange:
    """Replica N archives to archive/N, which refuses to replace a file."""
    for replica_id in REPLICA_IDS:
        (archive / str(replica_id)).mkdir(parents=True)
    command = f'test ! -e {archive}/$2/"${{1##*/}}" && cp "$1" {archive}/$2/'
    cluster.start(archive_command=f"{command_prefix}{command}", disconnect_timeout_us=0,
                  **settings)
    exchange = Exchange(cluster, *engine_arguments)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    return exchange


def commit_fills(exchange: Exchange) -> None:
    driver = exchange.start_driver("--firms", 2, "--rate", 2000, "--duration", 0.2)
    assert read_driver_results(driver)["fills"] > 0


def close_day(cluster: Cluster, *arguments: object) -> int:
    def is_finished() -> bool:
        return not json.loads(cluster.read_output("close-day", "--wait"))["pending"]

    result = json.loads(cluster.read_output("close-day", *arguments))
    assert result["archived"], result
    wait_until(is_finished, "all replicas have archived the day")
    return int(result["index"])


def fail_over(exchange: Exchange, copy: Path, *arguments: object) -> str:
    """Starts the nodes, but no engine. Returns the stderr of `init`."""
    exchange.kill_engines(*REPLICA_IDS)
    stderr = continue_at_second_site(exchange.cluster, copy, "--set", "archive_command=true",
                                     *arguments)
    exchange.cluster.start_nodes(*NODES)
    return stderr


def start_another_build(exchange: Exchange, directory: Path) -> None:
    program = Path(shutil.copy(exchange.cluster.bin_directory / "matching_engine", directory))
    with program.open("ab") as file:
        file.write(b"another build")
    for engine_id in REPLICA_IDS:
        exchange.engines[engine_id] = start_engine(exchange.cluster, engine_id, "--report-interval",
                                                   50, program=str(program))


def check_second_site(exchange: Exchange, snapshot_index: int, delivered: str) -> None:
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    # An engine may also fetch a later snapshot that a faster one has recomputed.
    assert snapshot_index == min(exchange.read_report(engine_id)["restored_index"]
                                 for engine_id in REPLICA_IDS)
    assert exchange.read_output(0) == delivered
    commit_fills(exchange)
    output = exchange.read_output(0)
    assert output.startswith(delivered) and output != delivered


def test_fills_before_and_after_the_last_snapshot_survive_a_failover(cluster: Cluster,
                                                                     tmp_path: Path) -> None:
    exchange = start_exchange(cluster, tmp_path / "archive")
    standby = start_standby(cluster, tmp_path / "copy")
    for _ in range(2):
        commit_fills(exchange)
        index = close_day(cluster)
    commit_fills(exchange)
    delivered = exchange.read_output(0)
    wait_until_copied(cluster, standby)
    wait_until(lambda: read_report(standby)["snapshot_index"] == index, "the copy has the snapshot")
    assert read_report(standby)["restorable"]
    standby.kill()
    cluster.read_output("verify", "--archive", tmp_path / "copy")
    assert "warning" not in fail_over(exchange, tmp_path / "copy")
    check_second_site(exchange, index, delivered)
    close_day(cluster)


@ONLY_SHM
def test_a_damaged_archived_file_is_reported_and_its_output_is_computed_again(
        cluster: Cluster, tmp_path: Path) -> None:
    exchange = start_exchange(cluster, tmp_path / "archive")
    indexes = []
    for _ in range(2):
        commit_fills(exchange)
        indexes.append(close_day(cluster))
    delivered = exchange.read_output(0)
    archive = tmp_path / "archive" / "0"
    path = max(archive.glob("*.output"))
    flip_bit(path, 10)
    assert_failure(cluster.run_command("verify", "--archive", archive), 1, path.name)
    path = max((tmp_path / "archive" / "1").glob("*.snapshot"))
    path.unlink()
    assert_failure(cluster.run_command("verify", "--archive", path.parent), 1, path.name)
    assert "warning" not in fail_over(exchange, archive)
    check_second_site(exchange, indexes[0], delivered)


@ONLY_SHM
def test_a_day_is_not_archived_without_the_files_of_the_engines(cluster: Cluster,
                                                                tmp_path: Path) -> None:
    marker = tmp_path / "accepts-snapshots"
    exchange = start_exchange(
        cluster, tmp_path / "archive",
        command_prefix=f'case "$1" in *.snapshot) test -e {marker} || exit 1;; esac; ')
    commit_fills(exchange)
    assert_failure(cluster.run_command("close-day", "--timeout", 3), 1, "close-day --wait")
    wait_until(lambda: ".snapshot" in cluster.get_replica_status(0)["retention_error"],
               "replica 0 reports the failure")
    cluster.stop_nodes("replica-0")
    marker.touch()
    cluster.start_nodes("replica-0")
    assert json.loads(cluster.read_output("close-day", "--wait"))["archived"]
    wait_until(lambda: list((tmp_path / "archive" / "0").glob("*.snapshot")),
               "replica 0 has archived the snapshot")


@ONLY_SHM
def test_a_copy_without_a_certified_snapshot_is_not_restorable(cluster: Cluster,
                                                               tmp_path: Path) -> None:
    exchange = start_exchange(cluster, tmp_path / "archive")
    commit_fills(exchange)
    close_day(cluster)
    exchange.stop_engines(*REPLICA_IDS)
    standby = start_standby(cluster, tmp_path / "copy")
    wait_until_copied(cluster, standby)
    assert not read_report(standby)["restorable"]
    result = cluster.run_command("init", "--from-cluster", cluster.directory, "--from-archive",
                                 tmp_path / "copy", "--ignore-running-site",
                                 directory=tmp_path / "replaying")
    assert_failure(result, 0, "the copy has no certified snapshot")
    # One source suffices.
    exchange.start_engines(2)
    wait_until(lambda: read_report(standby)["restorable"], "the copy is restorable")
    assert standby.terminate() == 0
    cluster.run_command("init", "--from-cluster", cluster.directory, "--from-archive",
                        tmp_path / "copy", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3",
                        "--colocate-memnodes", "--ignore-running-site",
                        directory=tmp_path / "hosts")
    assert len(list(tmp_path.glob("hosts/bundles/*/replica-*/engine/output/*.output"))) == 3


@ONLY_SHM
def test_a_copy_needs_the_snapshot_from_which_the_current_build_runs(cluster: Cluster,
                                                                     tmp_path: Path) -> None:
    exchange = start_exchange(cluster, tmp_path / "archive")
    standby = start_standby(cluster, tmp_path / "copy")
    commit_fills(exchange)
    index = close_day(cluster)
    wait_until(lambda: read_report(standby)["snapshot_index"] == index, "the copy has the snapshot")
    assert standby.terminate() == 0
    commit_fills(exchange)
    close_day(cluster)
    for is_upgraded in (False, True):
        if is_upgraded:
            last_index = cluster.get_replica_status(1)["committed_index"]
            start_another_build(exchange, tmp_path)
            wait_until(lambda: cluster.get_replica_status(1)["committed_index"] >= last_index + 3,
                       "the engines have declared their build")
        exchange.stop_engines(*REPLICA_IDS)
        standby = start_standby(cluster, tmp_path / "copy")
        wait_until_copied(cluster, standby)
        report = read_report(standby)
        assert (report["snapshot_index"], report["restorable"]) == (index, not is_upgraded)
        assert standby.terminate() == 0


def test_engines_continue_from_a_copy_of_a_trimmed_log(cluster: Cluster, tmp_path: Path) -> None:
    exchange = start_exchange(cluster, tmp_path / "archive", "--snapshot-interval", 200,
                              retention_bytes=1, **SMALL_SEGMENTS | {"segment_bytes": 32 << 10})

    def is_trimmed() -> bool:
        commit_fills(exchange)
        return all(cluster.get_replica_status(replica_id)["first_index"] > 1
                   for replica_id in REPLICA_IDS)

    wait_until(is_trimmed, "every replica has trimmed its log")
    delivered = exchange.read_output(0)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    standby = start_standby(cluster, tmp_path / "copy")
    wait_until_copied(cluster, standby)
    wait_until(lambda: read_report(standby)["restorable"], "the copy is restorable")
    assert standby.terminate() == 0
    assert read_entries(cluster, "--archive", tmp_path / "copy")[0]["index"] > 1
    stderr = fail_over(exchange, tmp_path / "copy")
    assert "warning" not in stderr
    check_second_site(exchange, int(stderr.split("from snapshot ")[1].split(".")[0]), delivered)


@ONLY_SHM
@pytest.mark.parametrize("version", [*TWO_DAY_VERSIONS, "0.4.0"])
@pytest.mark.parametrize("source", ["standby", "archive/0"])
def test_copies_of_an_earlier_release_are_continued(cluster: Cluster, version: str,
                                                    source: str) -> None:
    extract_fixture(cluster, f"exchange/{version}-two-days.tar.xz")
    copy = cluster.directory / source
    assert ("unknown" in cluster.read_output("verify", "--archive", copy)) == (version < "0.4")
    entries = read_entries(cluster, "--archive", copy)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    assert entries and cluster.read_log(0)[:len(entries)] == entries
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    standby = start_standby(cluster, cluster.directory / "standby")
    close_day(cluster, "--day", 2)
    index = close_day(cluster, "--day", 3)
    wait_until(lambda: read_report(standby).get("snapshot_index", 0) >= index,
               "the copy has the snapshot")
    assert standby.terminate() == 0
    assert "unknown" not in cluster.read_output("verify", "--archive", copy)
    delivered = (cluster.directory / "delivered.txt").read_text()
    assert "warning" not in fail_over(exchange, copy)
    exchange.start_engines(*REPLICA_IDS)
    assert exchange.wait_for_equal_states(*REPLICA_IDS)["restored_index"] == index
    assert exchange.read_output(0).startswith(delivered)
