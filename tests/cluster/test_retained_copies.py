"""Retained entries keep their copies, and an entry that is reported as archived is archived."""

import json
import shutil
import time
from pathlib import Path
from typing import Any

import pytest

from harness.administration import replace_node
from harness.clocks import set_clock_offset, start_with_offset_clock
from harness.cluster import MEMNODES, REPLICA_IDS, REPLICAS, Cluster
from harness.engines import start_engine
from harness.storage import flip_bit, list_segments, wait_until_durable, wait_until_verified
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])
SMALL_SEGMENTS = {"segment_bytes": 256 << 10, "checkpoint_interval_bytes": 128 << 10,
                  "write_ahead_buffer_bytes": 2 << 20}
YEAR_SECONDS = 365 * 86400


def create_archives(root: Path) -> str:
    """Returns an archive_command that relies on unique file names."""
    for replica_id in REPLICA_IDS:
        (root / f"archive-{replica_id}").mkdir()
    return (f'cp "$1" {root}/partial-$2 && '
            f'mv -n {root}/partial-$2 {root}/archive-$2/"${{1##*/}}"')


def close_day(cluster: Cluster) -> dict[str, Any]:
    """Returns the result once every replica has archived the close."""
    index = json.loads(cluster.read_output("close-day"))["index"]
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["archived_index"] >= index
                           for replica_id in REPLICA_IDS), "all replicas have archived the close")
    result: dict[str, Any] = json.loads(cluster.read_output("close-day", "--wait"))
    return result


def check_archive(cluster: Cluster, archive: Path, last_index: int) -> None:
    cluster.read_output("verify", "--archive", archive)
    lines = cluster.read_output("tail", "--archive", archive, "--json").splitlines()
    assert [json.loads(line)["index"] for line in lines[:last_index]] == [*range(1, last_index + 1)]


def list_first_indexes(cluster: Cluster) -> list[int]:
    return [cluster.get_replica_status(replica_id)["first_index"] for replica_id in REPLICA_IDS]


def commit_until_trimmed(cluster: Cluster, index: int) -> None:
    def is_trimmed() -> bool:
        cluster.commit_orders(300, payload_size=2000)
        return min(list_first_indexes(cluster)) > index

    wait_until(is_trimmed, f"all replicas have trimmed index {index}")


def replace_disk(cluster: Cluster, node: str) -> None:
    cluster.stop_nodes(node)
    shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(node)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("has_archive", [False, True])
def test_replacing_disks_in_turn_keeps_the_retained_log(cluster: Cluster, tmp_path: Path,
                                                        has_archive: bool) -> None:
    settings = {"archive_command": create_archives(tmp_path)} if has_archive else {}
    cluster.start(retention_bytes=3 << 20, **SMALL_SEGMENTS, **settings)
    commit_until_trimmed(cluster, 1)
    wait_until_durable(cluster)
    # At most half of retention_bytes, even with one block for each entry.
    retained = cluster.read_output("tail", "--quorum", "--json", "--from",
                                   cluster.get_last_acknowledged_index() - 380).splitlines()
    for node in REPLICAS:
        replace_disk(cluster, node)
    for replica_id in REPLICA_IDS:
        lines = cluster.read_output("tail", "--replica", replica_id, "--json", "--from",
                                    json.loads(retained[0])["index"]).splitlines()
        assert lines[:len(retained)] == retained
    wait_until_verified(cluster)
    if has_archive:
        close_index = close_day(cluster)["index"]
        merged = tmp_path / "merged"
        for replica_id in REPLICA_IDS:
            for path in (tmp_path / f"archive-{replica_id}").glob("*.segment"):
                (merged / str(replica_id) / path.stem).mkdir(parents=True)
                shutil.copy(path, merged / str(replica_id) / path.stem)
        indexes = {json.loads(line)["index"] for path in merged.glob("*/*") for line in
                   cluster.read_output("tail", "--archive", path, "--json").splitlines()}
        assert indexes >= set(range(1, close_index + 1))


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_replica_catches_up_if_its_former_key_signed_every_checkpoint(cluster: Cluster,
                                                                      is_trimmed: bool) -> None:
    cluster.start(retention_bytes=1 << (20 if is_trimmed else 30), **SMALL_SEGMENTS)
    cluster.stop_nodes("replica-2")
    cluster.commit_orders(1500, payload_size=2000)
    wait_until(lambda: all((cluster.get_replica_status(replica_id)["first_index"] > 1) == is_trimmed
                           for replica_id in (0, 1)), "both members have applied the retention")
    cluster.start_nodes("replica-2")
    cluster.wait_until_healthy()
    cluster.stop_nodes("replica-1")
    replace_node(cluster, "replica-1")
    assert (cluster.get_replica_status(1)["committed_index"]
            >= cluster.get_last_acknowledged_index())
    wait_until_verified(cluster)


def test_close_day_does_not_count_an_archive_that_lacks_part_of_the_day(cluster: Cluster,
                                                                        tmp_path: Path) -> None:
    cluster.start(retention_bytes=1 << 20, archive_command=create_archives(tmp_path),
                  **SMALL_SEGMENTS)
    commit_until_trimmed(cluster, 1000)
    for replica_id in (0, 1):
        replace_disk(cluster, REPLICAS[replica_id])
    result = close_day(cluster)
    assert (result["archived"], result["replicas"], len(result["pending"])) == (False, [2], 2)
    commit_until_trimmed(cluster, result["index"])
    cluster.kill_nodes("replica-0")
    cluster.start_nodes("replica-0")
    cluster.wait_for_full_view()
    result = close_day(cluster)
    assert (result["archived"], result["replicas"]) == (True, [0, 1, 2])


def test_replica_that_lost_its_disk_confirms_the_latest_whole_day(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    cluster.start(retention_bytes=1 << 20, archive_command=create_archives(tmp_path),
                  **SMALL_SEGMENTS)
    commit_until_trimmed(cluster, 1000)
    first_index = close_day(cluster)["index"] + 1
    cluster.commit_orders(10)
    close_day(cluster)
    replace_disk(cluster, "replica-0")
    wait_until(lambda: cluster.get_replica_status(0)["closed_day_first_index"] == first_index,
               "replica 0 knows where the day began")
    wait_until(lambda: 0 in close_day(cluster)["replicas"], "it confirms the day")


def test_close_day_waits_for_an_engine_that_one_of_two_replicas_reports(cluster: Cluster) -> None:
    cluster.start()
    start_engine(cluster, 0)
    wait_until(lambda: cluster.get_status()["engines"], "replica-0 reports its engine")
    assert json.loads(cluster.read_output("close-day"))["engines"] == []
    cluster.stop_nodes("replica-2")
    result = cluster.run_command("close-day", "--wait", "--timeout", 3)
    assert result.returncode == 1, result.stdout


@pytest.mark.parametrize("is_wrong_at_start", [False, True])
def test_clock_that_is_ahead_trims_nothing(cluster: Cluster, is_wrong_at_start: bool) -> None:
    cluster.initialize(retention_seconds=86400, **SMALL_SEGMENTS)
    set_clock_offset(cluster, 0, 0)
    start_with_offset_clock(cluster, 0)
    cluster.start_nodes(*MEMNODES, *REPLICAS[1:])
    cluster.wait_for_full_view()
    cluster.commit_orders(600, payload_size=2000)
    wait_until(lambda: cluster.get_replica_status(0)["certified_index"] > 500,
               "replica-0 has certified most of the log")
    if is_wrong_at_start:
        cluster.stop_nodes("replica-0")
    set_clock_offset(cluster, YEAR_SECONDS, 0)
    if is_wrong_at_start:
        start_with_offset_clock(cluster, 0)
    wait_until(lambda: cluster.get_replica_status(0)["clock_warning"], "replica-0 sees the offset")
    # Ten checks of retention.
    time.sleep(1)
    assert cluster.get_replica_status(0)["first_index"] == 1


def test_age_limit_trims_across_a_restart(cluster: Cluster) -> None:
    cluster.start(retention_seconds=2, **SMALL_SEGMENTS)
    cluster.commit_orders(800, payload_size=2000)
    cluster.stop_nodes("replica-0")
    cluster.start_nodes("replica-0")
    wait_until(lambda: min(list_first_indexes(cluster)) > 300, "the old segments are trimmed")


@pytest.mark.parametrize("damage", ["header", "records", "missing", "missing oldest"])
def test_damaged_segment_is_repaired_and_archived(cluster: Cluster, tmp_path: Path,
                                                  damage: str) -> None:
    cluster.start(retention_seconds=86400, archive_command=create_archives(tmp_path),
                  **SMALL_SEGMENTS)
    cluster.commit_orders(200, payload_size=2000)
    if damage != "missing oldest":
        close_day(cluster)
    path = list_segments(cluster, "replica-0")[0 if damage == "missing oldest" else -1]
    cluster.commit_orders(600, payload_size=2000)
    wait_until(lambda: cluster.get_replica_status(0)["certified_index"] > 700,
               "replica-0 has certified most of the log")
    if damage == "missing oldest":
        cluster.stop_nodes("replica-0")
        path.unlink()
        cluster.start_nodes("replica-0")
        cluster.wait_for_full_view()
    elif damage == "missing":
        path.unlink()
    else:
        flip_bit(path, 0 if damage == "header" else 5000)
    result = close_day(cluster)
    assert result["replicas"] == [0, 1, 2] and list_first_indexes(cluster) == [1, 1, 1]
    check_archive(cluster, tmp_path / "archive-0", result["index"])


def is_process_running(pid: str) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.mark.parametrize("prefix", ["", "setsid --wait"])
def test_archive_command_of_a_killed_replica_does_not_overlap_the_next(
        cluster: Cluster, tmp_path: Path, prefix: str) -> None:
    pids, blocker = tmp_path / "pids", tmp_path / "blocker"
    pids.touch()
    blocker.touch()
    script = tmp_path / "wait.sh"
    script.write_text(f"echo $$ >> {pids}; while test -e {blocker}; do sleep 0.05; done")
    cluster.start(archive_command=f"test $2 != 0 || {prefix} sh {script}; "
                                  f"{create_archives(tmp_path)}")
    try:
        cluster.commit_orders(10)
        index = json.loads(cluster.read_output("close-day"))["index"]
        wait_until(pids.read_text, "the command of replica-0 runs")
        first_pid = pids.read_text().strip()
        cluster.kill_nodes("replica-0")
        cluster.start_nodes("replica-0")
        if prefix:
            cluster.wait_for_full_view()
            time.sleep(0.5)
            assert pids.read_text().split() == [first_pid]
        else:
            wait_until(lambda: len(pids.read_text().split()) == 2, "the command is repeated")
            assert not is_process_running(first_pid)
    finally:
        blocker.unlink()
    wait_until(lambda: cluster.get_replica_status(0)["archived_index"] >= index,
               "replica-0 has archived the day")
    check_archive(cluster, tmp_path / "archive-0", index)
