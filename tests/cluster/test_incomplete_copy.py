"""A standby's copy that has lost a file."""

import shutil
from pathlib import Path

import pytest

from harness.audit import SMALL_SEGMENTS, assert_failure, commit_mixed_orders
from harness.cluster import REPLICA_IDS, Cluster
from harness.standby import (copy_client_files, create_copy, promote_site, read_report,
                             start_standby, wait_until_copied)
from harness.storage import flip_bit
from harness.waiting import wait_until
from test_engine_copies import (close_day, commit_fills, fail_over, start_another_build,
                                start_exchange)

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.parametrize("segment_index", [0, -1])
def test_missing_segment_of_a_copy_is_refused(cluster: Cluster, tmp_path: Path,
                                              segment_index: int) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 6)
    site = copy_client_files(cluster.directory, tmp_path / "second-site")
    copy = create_copy(cluster, tmp_path / "copy")
    cluster.cut_power(*cluster.nodes)
    sorted((copy / "segments").glob("*.segment"))[segment_index].unlink()
    assert_failure(cluster.run_command("promote", "--standby", copy, directory=site), 2,
                   "but its manifest lists 1 to")
    assert_failure(cluster.run_command("init", "--from-cluster", site, "--from-archive", copy,
                                       directory=tmp_path / "third-site"), 2,
                   "but its manifest lists 1 to")
    if segment_index == 0:
        (copy / "copy.manifest").unlink()
        promote_site(cluster, site, copy)
        return
    for command in (["tail"], ["export", "--firm", 0, "--output", tmp_path / "extract"]):
        assert_failure(cluster.run_command(*command, "--archive", copy), 1, "its manifest lists")


def test_verify_fails_for_a_copy_that_cannot_start(cluster: Cluster, tmp_path: Path) -> None:
    def is_trimmed() -> bool:
        cluster.commit_orders(200, firm=3, payload_size=2000)
        cluster.read_output("snapshot")
        return all(cluster.get_replica_status(replica_id)["first_index"] > 1
                   for replica_id in REPLICA_IDS)

    start_exchange(cluster, tmp_path / "archive", retention_bytes=512 << 10, **SMALL_SEGMENTS)
    wait_until(is_trimmed, "all replicas have trimmed their logs")
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    wait_until_copied(cluster, standby)
    cluster.read_output("snapshot")
    wait_until(lambda: read_report(standby)["restorable"], "the copy is restorable")
    assert standby.terminate() == 0
    cluster.read_output("verify", "--archive", copy)
    for number, (pattern, text) in enumerate([("checkpoints/*.table", "no session table"),
                                              ("engine/snapshots/*.snapshot", "it is missing"),
                                              ("engine/manifest", "there is no snapshot")]):
        incomplete = Path(shutil.copytree(copy, tmp_path / f"copy-{number}"))
        for path in incomplete.glob(pattern):
            path.unlink()
        assert_failure(cluster.run_command("verify", "--archive", incomplete), 1, text)
    flip_bit(max(copy.glob("checkpoints/*.table")), 100)
    assert_failure(cluster.run_command("verify", "--archive", copy), 1, "checksum mismatch")


def test_no_fallback_replays_the_entries_of_a_former_build(cluster: Cluster,
                                                           tmp_path: Path) -> None:
    exchange, copy = start_exchange(cluster, tmp_path / "archive"), tmp_path / "copy"
    standby = start_standby(cluster, copy)
    for _ in range(2):
        commit_fills(exchange)
        index = close_day(cluster)
        wait_until(lambda: read_report(standby).get("snapshot_index") == index,
                   "the copy has the snapshot")
    exchange.stop_engines(*REPLICA_IDS)
    last_index = cluster.get_replica_status(1)["committed_index"]
    start_another_build(exchange, tmp_path)
    wait_until(lambda: cluster.get_replica_status(1)["committed_index"] >= last_index + 3,
               "the engines have declared their build")
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    max(copy.glob("engine/output/*.output")).unlink()
    stderr = fail_over(exchange, copy)
    cluster.wait_for_full_view()
    assert f"start from snapshot {index}." in stderr and "lacks some output" in stderr
