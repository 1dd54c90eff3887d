"""A start, `recover` and `--import` destroy no valid block, and prove a report of no loss."""

import json
import re
import shutil
from pathlib import Path

import pytest

from harness.cluster import MEMNODES, NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.storage import (back_up_replica, flip_bit, hash_stored_files, list_segments,
                             wait_until_durable)
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

NO_CHECKPOINTS = {"checkpoint_interval_bytes": 32 << 20, "write_ahead_buffer_bytes": 128 << 20}
NO_LOSS = "Lost: no acknowledged order"


def stop_cluster(cluster: Cluster) -> None:
    cluster.stop_nodes(*sorted(cluster.nodes, reverse=True))


def start_cluster(cluster: Cluster) -> None:
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()


def write_segments(cluster: Cluster) -> None:
    cluster.commit_orders(4000, payload_size=2000)
    wait_until_durable(cluster)


def lose_disks(cluster: Cluster, *nodes: str) -> None:
    for node in nodes:
        cluster.remove_shared_memory(node)
        shutil.rmtree(cluster.get_data_directory(node))


def damage_first_batch(segment: Path) -> tuple[int, int]:
    """Returns the number and the first index of the damaged batch."""
    flip_bit(segment, 5000)
    batch_number, index = map(int, segment.stem.split("-"))
    return batch_number, index


def confirm_recovery(cluster: Cluster, directory: Path, *arguments: object) -> str:
    result = cluster.run_command("recover", "--confirm", *arguments, directory=directory)
    assert result.returncode == 0, result.stderr
    return result.stdout


def recover_cluster(cluster: Cluster, uses_export: bool, *arguments: object) -> str:
    if not uses_export:
        return confirm_recovery(cluster, cluster.directory, *arguments)
    directory = cluster.directory.with_name("recovery")
    cluster.read_output("recover", "--export", directory)
    report = confirm_recovery(cluster, directory, *arguments)
    cluster.read_output("recover", "--import", directory)
    return report


def read_all_segments(cluster: Cluster, node: str) -> set[bytes]:
    return {path.read_bytes() for path in cluster.get_data_directory(node).rglob("*.segment")}


def check_continued_log(cluster: Cluster, first_new_index: int) -> None:
    assert cluster.read_config()["generation_first_indexes"] == [first_new_index]
    start_cluster(cluster)
    cluster.commit_orders(1000, firm=1, payload_size=2000)
    wait_until_durable(cluster)
    cluster.read_output("verify")


@pytest.mark.parametrize("uses_export", [False, True])
@pytest.mark.parametrize("starts_first", [False, True])
def test_recover_joins_logs_with_damage_in_different_segments(
        cluster: Cluster, starts_first: bool, uses_export: bool) -> None:
    cluster.start(**NO_CHECKPOINTS)
    write_segments(cluster)
    cluster.cut_power(*NODES)
    lose_disks(cluster, "replica-2")
    damage_first_batch(list_segments(cluster, "replica-0")[0])
    damage_first_batch(list_segments(cluster, "replica-1")[2])
    if starts_first:
        cluster.start_nodes(*NODES)
        wait_until(lambda: all(cluster.get_status()["replicas"][replica_id].get("state")
                               == "recovering"
                               for replica_id in REPLICA_IDS), "every replica is recovering")
        stop_cluster(cluster)
    recover_cluster(cluster, uses_export)
    start_cluster(cluster)
    assert cluster.read_config()["generation_first_indexes"][0] > 4000
    cluster.check_promises()


@pytest.mark.parametrize("uses_export", [False, True])
def test_recover_names_a_damaged_batch_after_the_newest_checkpoint(cluster: Cluster,
                                                                   uses_export: bool) -> None:
    cluster.start(**NO_CHECKPOINTS)
    write_segments(cluster)
    cluster.cut_power(*NODES)
    lose_disks(cluster, "replica-1", "replica-2")
    batch_number, index = damage_first_batch(list_segments(cluster, "replica-0")[1])
    hashes = hash_stored_files(cluster)
    result = cluster.run_command("recover", "--confirm")
    assert f"batch {batch_number} is damaged on every replica" in result.stderr
    assert result.returncode == 1 and hash_stored_files(cluster) == hashes

    segments = read_all_segments(cluster, "replica-0")
    report = recover_cluster(cluster, uses_export, "--truncate-at-damage")
    assert f"May be lost: any order acknowledged with an index above {index - 1}." in report
    assert segments <= read_all_segments(cluster, "replica-0")
    check_continued_log(cluster, index)


def test_advice_of_recover_keeps_a_trimmed_log_up_to_the_damage(cluster: Cluster) -> None:
    cluster.start(retention_bytes=1 << 20, **NO_CHECKPOINTS)
    for _ in range(2):
        write_segments(cluster)
        cluster.read_output("close-day")
    wait_until(lambda: cluster.get_replica_status(0)["first_index"] > 1, "the log is trimmed")
    stop_cluster(cluster)
    lose_disks(cluster, "replica-1", "replica-2")
    _, index = damage_first_batch(list_segments(cluster, "replica-0")[-3])
    advice = re.search(r"or add (--[a-z-]+)", cluster.run_command("recover", "--confirm").stderr)
    assert advice
    assert f"Kept: {index - 1} entries" in recover_cluster(cluster, False, advice[1])
    check_continued_log(cluster, index)


def test_import_of_an_outdated_export_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(10)
    stop_cluster(cluster)
    cluster.read_output("recover", "--export", tmp_path / "outdated")
    start_cluster(cluster)
    cluster.commit_orders(10)
    stop_cluster(cluster)
    confirm_recovery(cluster, tmp_path / "outdated")
    hashes = hash_stored_files(cluster)
    result = cluster.run_command("recover", "--import", tmp_path / "outdated")
    assert result.returncode == 2 and "has changed since it was exported" in result.stderr
    assert hash_stored_files(cluster) == hashes
    assert NO_LOSS in recover_cluster(cluster, uses_export=True)
    start_cluster(cluster)
    cluster.check_promises()


def test_import_of_an_incomplete_copy_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(10)
    stop_cluster(cluster)
    cluster.read_output("recover", "--export", tmp_path / "recovery")
    confirm_recovery(cluster, tmp_path / "recovery")
    min((tmp_path / "recovery").glob("replica-2/data/segments/*.segment")).unlink()
    hashes = hash_stored_files(cluster)
    result = cluster.run_command("recover", "--import", tmp_path / "recovery")
    assert result.returncode == 2 and "not a complete copy of replica 2" in result.stderr
    assert hash_stored_files(cluster) == hashes


def test_replica_that_was_declared_lost_imports_and_rejoins(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(10)
    cluster.read_output("close-day")
    wait_until_durable(cluster)
    cluster.stop_nodes("replica-0")
    cluster.commit_orders(2000, payload_size=2000)
    cluster.read_output("close-day")
    stop_cluster(cluster)
    lose_disks(cluster, "replica-1")
    cluster.read_output("recover", "--export", tmp_path / "recovery")
    shutil.rmtree(tmp_path / "recovery" / "replica-2" / "data")
    report = confirm_recovery(cluster, tmp_path / "recovery")
    segments = read_all_segments(cluster, "replica-2")
    cluster.read_output("recover", "--import", tmp_path / "recovery")
    assert segments <= read_all_segments(cluster, "replica-2")
    check_continued_log(cluster, int(re.findall(r"starts at index (\d+)", report)[0]))


def fork_last_replica(cluster: Cluster, tmp_path: Path) -> None:
    """Gives replica 2 a longer log of another history, with certified checkpoints."""
    cluster.start()
    cluster.commit_orders(10)
    stop_cluster(cluster)
    shutil.copytree(cluster.directory, tmp_path / "common")
    start_cluster(cluster)
    write_segments(cluster)
    cluster.read_output("close-day")
    stop_cluster(cluster)
    cluster.directory.rename(tmp_path / "fork")
    (tmp_path / "common").rename(cluster.directory)
    start_cluster(cluster)
    cluster.commit_orders(10, firm=1)
    stop_cluster(cluster)
    lose_disks(cluster, "replica-2")
    (tmp_path / "fork/replica-2/data").rename(cluster.get_data_directory("replica-2"))


def check_fork_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    cluster.read_output("recover", "--export", tmp_path / "recovery")
    result = cluster.run_command("recover", "--confirm", directory=tmp_path / "recovery")
    assert result.returncode == 1 and "--source" in result.stderr
    assert NO_LOSS not in result.stdout and "proved" not in result.stdout


def test_recover_refuses_a_trimmed_fork_without_a_certificate(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    fork_last_replica(cluster, tmp_path)
    (cluster.get_data_directory("replica-2") / "checkpoints/journal").unlink()
    check_fork_is_refused(cluster, tmp_path)


def test_former_key_proves_no_checkpoint_of_one_replica(cluster: Cluster, tmp_path: Path) -> None:
    fork_last_replica(cluster, tmp_path)
    path = cluster.directory / "cluster.toml"
    for replica_id, key in enumerate(cluster.read_config()["replica_keys"][:2]):
        output = cluster.run_command("generate-key", directory=tmp_path / str(replica_id)).stdout
        path.write_text(path.read_text().replace(key, re.findall("[0-9a-f]{64}", output)[0])
                        + f'[[former_replica_keys]]\nreplica = {replica_id}\nkey = "{key}"\n'
                        "last_view = 1000\nlast_batch = 100000\n")
    report = json.loads(cluster.run_command("verify", "--json").stdout)
    assert report["replicas"][2]["signed_index"] == 0 and not report["replicas"][2]["damage"]
    check_fork_is_refused(cluster, tmp_path)


def test_recover_refuses_the_directory_in_which_init_wrote_the_bundles(cluster: Cluster) -> None:
    cluster.read_output("init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--colocate-memnodes")
    for arguments in (["--confirm"], ["--confirm", "--source=0"]):
        result = cluster.run_command("recover", *arguments)
        assert result.returncode == 1 and "add it with --export" in result.stderr
        assert NO_LOSS not in result.stdout


@pytest.mark.parametrize("uses_export, has_memnodes", [(False, True), (True, True), (False, False)])
def test_restored_backup_does_not_prove_that_nothing_is_lost(cluster: Cluster, uses_export: bool,
                                                             has_memnodes: bool) -> None:
    cluster.start()
    cluster.commit_orders(10)
    cluster.stop_nodes("replica-2")
    backup_directory = back_up_replica(cluster, "replica-0")
    cluster.commit_orders(10)
    stop_cluster(cluster)
    lose_disks(cluster, *REPLICAS[:2], *(() if has_memnodes else MEMNODES))
    backup_directory.rename(cluster.get_data_directory("replica-0"))
    report = recover_cluster(cluster, uses_export)
    assert "May be lost: any order" in report
    assert ("it is an old copy, of epoch" in report) == has_memnodes


@pytest.mark.parametrize("uses_export", [False, True])
def test_recovery_resets_a_void_retention_limit(cluster: Cluster, uses_export: bool) -> None:
    cluster.start()
    cluster.commit_orders(10)
    wait_until_durable(cluster)
    last_index = cluster.get_replica_status(0)["committed_index"]
    stop_cluster(cluster)
    paths = [cluster.directory / node / "engine" / "retain-from-index" for node in REPLICAS[:2]]
    for path, snapshot_index in zip(paths, (last_index, last_index + 1), strict=True):
        path.parent.mkdir()
        path.write_text(f"{snapshot_index}\n")
    recover_cluster(cluster, uses_export)
    assert cluster.read_config()["generation_first_indexes"] == [last_index + 1]
    assert [int(path.read_text()) for path in paths] == [last_index, 1]


def test_excerpt_has_the_entries_that_the_engine_needs(cluster: Cluster) -> None:
    cluster.start()
    write_segments(cluster)
    stop_cluster(cluster)
    lose_disks(cluster, "replica-1", "replica-2")
    limit_path = cluster.directory / "replica-0" / "engine" / "retain-from-index"
    limit_path.parent.mkdir(exist_ok=True)
    limit_path.write_text("1500\n")
    recover_cluster(cluster, uses_export=True)
    start_cluster(cluster)
    assert cluster.get_replica_status(1)["first_index"] <= 1500


def test_recover_does_not_ignore_segments_with_archive_names(cluster: Cluster) -> None:
    cluster.start(**NO_CHECKPOINTS)
    write_segments(cluster)
    cluster.cut_power(*NODES)
    lose_disks(cluster, "replica-1", "replica-2")
    (cluster.get_data_directory("replica-0") / "state").unlink()
    for path in list_segments(cluster, "replica-0"):
        path.rename(path.with_stem(f"{path.stem}-{0:020}-0000abcd"))
    result = cluster.run_command("recover", "--confirm")
    assert result.returncode == 2 and "slotlog restore" in result.stderr
    archive = (cluster.get_data_directory("replica-0") / "segments").rename(
        cluster.directory.parent / "archive")
    cluster.read_output("restore", "--replica", 0, "--archive", archive)
    recover_cluster(cluster, uses_export=False)
    start_cluster(cluster)
    cluster.check_promises()


def test_damaged_state_file_does_not_hide_a_recovered_log(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(10)
    stop_cluster(cluster)
    recover_cluster(cluster, uses_export=False)
    start_cluster(cluster)
    cluster.commit_orders(10)
    wait_until_durable(cluster)
    cluster.cut_power(*NODES)
    lose_disks(cluster, "replica-0", "replica-1")
    flip_bit(cluster.get_data_directory("replica-2") / "state", 20)
    assert "Kept: 0 entries" not in recover_cluster(cluster, uses_export=False)
    start_cluster(cluster)
    cluster.check_promises()


def test_recover_refuses_an_outdated_config_once_the_next_generation_ran(cluster: Cluster) -> None:
    cluster.initialize()
    config_path = cluster.directory / "cluster.toml"
    outdated_config = config_path.read_text()
    recover_cluster(cluster, uses_export=False)
    start_cluster(cluster)
    cluster.commit_orders(10)
    stop_cluster(cluster)
    config_path.write_text(outdated_config)
    hashes = hash_stored_files(cluster)
    result = cluster.run_command("recover", "--confirm")
    assert result.returncode == 2 and "generation 2" in result.stderr
    assert hash_stored_files(cluster) == hashes


def export_two_recoveries(cluster: Cluster, tmp_path: Path) -> tuple[Path, Path]:
    """Returns two recoveries of generation 1. Only the second has replica 2's longer log."""
    cluster.start()
    cluster.commit_orders(10)
    cluster.stop_nodes("replica-0")
    cluster.commit_orders(10)
    cluster.wait_for_entry(cluster.get_last_acknowledged_index(), 2)
    stop_cluster(cluster)
    lose_disks(cluster, "replica-1")
    first, second, unimported = tmp_path / "first", tmp_path / "second", tmp_path / "unimported"
    cluster.read_output("recover", "--export", first)
    shutil.copytree(first, unimported)
    shutil.rmtree(first / "replica-2")
    confirm_recovery(cluster, first)
    cluster.read_output("recover", "--import", first)
    cluster.read_output("recover", "--export", second)
    shutil.rmtree(second / "replica-2")
    for name in ("replica-2", "cluster.toml"):
        (unimported / name).rename(second / name)
    confirm_recovery(cluster, second)
    return first, second


@pytest.mark.parametrize("replaces_config", [False, True])
def test_repeated_recovery_replaces_an_import(cluster: Cluster, tmp_path: Path,
                                              replaces_config: bool) -> None:
    first, second = export_two_recoveries(cluster, tmp_path)
    if replaces_config:
        shutil.copy(second / "cluster.toml", cluster.directory)
        replica = cluster.start_command("replica", "--id", 0)
        assert replica.wait_for_exit() == 2 and "two recoveries" in replica.read_stderr()
    cluster.read_output("recover", "--import", second)
    assert "has changed" in cluster.run_command("recover", "--import", first).stderr
    assert "already imported" in cluster.run_command("recover", "--import", second).stderr
    start_cluster(cluster)
    cluster.check_promises()


def test_links_refuse_the_config_of_a_replaced_recovery(cluster: Cluster, tmp_path: Path) -> None:
    _, second = export_two_recoveries(cluster, tmp_path)
    outdated_directory = shutil.copytree(cluster.directory, tmp_path / "outdated",
                                         ignore=shutil.ignore_patterns("run"))
    (outdated_directory / "run").symlink_to(cluster.directory / "run")
    cluster.read_output("recover", "--import", second)
    cluster.start_nodes(*MEMNODES, *REPLICAS[1:])
    replica = cluster.start_command("replica", "--id", 0, directory=outdated_directory)
    cluster.commit_orders(10)
    result = cluster.run_command("tail", "--replica", 1, directory=outdated_directory)
    assert result.returncode == 1 and "two different recoveries" in result.stderr
    replica.kill()


def test_import_does_not_replace_a_generation_that_ran(cluster: Cluster, tmp_path: Path) -> None:
    _, second = export_two_recoveries(cluster, tmp_path)
    start_cluster(cluster)
    stop_cluster(cluster)
    hashes = hash_stored_files(cluster)
    result = cluster.run_command("recover", "--import", second)
    assert result.returncode == 2 and "no host may use it" in result.stderr
    assert hash_stored_files(cluster) == hashes


def test_interrupted_import_must_be_completed(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(10)
    stop_cluster(cluster)
    directory = tmp_path / "recovery"
    cluster.read_output("recover", "--export", directory)
    for node in REPLICAS:
        shutil.rmtree(directory / node)
    confirm_recovery(cluster, directory)
    # The import then fails to create this directory for the void entries.
    blocking_link = cluster.get_data_directory("replica-2") / "detached-1-1"
    blocking_link.symlink_to("missing")
    assert cluster.run_command("recover", "--import", directory).returncode == 1
    blocking_link.unlink(missing_ok=True)
    shutil.copy(directory / "cluster.toml", cluster.directory)
    for command in (["recover"], ["recover", f"--export={tmp_path}/second"], ["replica", "--id=2"]):
        result = cluster.run_command(*command)
        assert result.returncode == 2 and "--import` was interrupted" in result.stderr
    cluster.read_output("recover", "--import", directory)
    check_continued_log(cluster, 1)


@pytest.mark.parametrize("has_wiped_replica", [False, True])
def test_damage_in_a_segment_that_others_trimmed_loses_no_later_order(
        cluster: Cluster, has_wiped_replica: bool) -> None:
    cluster.initialize(retention_bytes=1 << 20, archive_command='test "$2" != 0')
    start_cluster(cluster)
    write_segments(cluster)
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["first_index"] > 1
                           for replica_id in (1, 2)), "replicas 1 and 2 have trimmed")
    stop_cluster(cluster)
    damage_first_batch(list_segments(cluster, "replica-0")[0])
    if has_wiped_replica:
        lose_disks(cluster, "replica-2")
    assert NO_LOSS in recover_cluster(cluster, uses_export=False)
    start_cluster(cluster)
    for replica_id in REPLICA_IDS:
        assert (cluster.get_replica_status(replica_id)["committed_index"]
                >= cluster.get_last_acknowledged_index())


@pytest.mark.parametrize("damaged_offset", [20, 5000])
def test_log_before_the_excerpt_repairs_the_kept_log(cluster: Cluster, damaged_offset: int) -> None:
    cluster.start()
    write_segments(cluster)
    cluster.stop_nodes("replica-2")
    for _ in range(3):
        cluster.commit_orders(1000, payload_size=2000)
    stop_cluster(cluster)
    lose_disks(cluster, "replica-1")
    flip_bit(list_segments(cluster, "replica-0")[0], damaged_offset)
    recover_cluster(cluster, uses_export=True)
    start_cluster(cluster)
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["first_index"] == 1
                           for replica_id in REPLICA_IDS), "the older segments are fetched")
    cluster.check_promises()


def test_report_of_no_loss_states_that_memnodes_must_be_current(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(10)
    stop_cluster(cluster)
    # Equal files remain if hosts 0 and 2 commit further orders, and host 0 is then restored.
    lose_disks(cluster, "replica-2", "memnode-2")
    assert "assumes that no memory node was restored" in recover_cluster(cluster, uses_export=False)


def test_import_of_the_running_generation_is_refused_after_a_loss_of_disks(
        cluster: Cluster) -> None:
    cluster.initialize()
    recover_cluster(cluster, uses_export=True)
    start_cluster(cluster)
    cluster.commit_orders(10)
    stop_cluster(cluster)
    lose_disks(cluster, *NODES)
    result = cluster.run_command("recover", "--import", cluster.directory.with_name("recovery"))
    assert result.returncode == 2 and not hash_stored_files(cluster)


def test_import_with_the_new_config_resets_outdated_memnodes(cluster: Cluster,
                                                             tmp_path: Path) -> None:
    cluster.start()
    stop_cluster(cluster)
    shutil.copytree(cluster.directory, tmp_path / "old", ignore=shutil.ignore_patterns("run"))
    recover_cluster(cluster, uses_export=True)
    for node in MEMNODES:
        shutil.copytree(tmp_path / "old" / node, cluster.directory / node, dirs_exist_ok=True)
    cluster.read_output("recover", "--import", cluster.directory.with_name("recovery"))
    start_cluster(cluster)


def test_import_with_the_previous_config_resets_no_memnode_that_has_run(cluster: Cluster) -> None:
    cluster.initialize()
    config_path = cluster.directory / "cluster.toml"
    previous_config = config_path.read_text()
    recover_cluster(cluster, uses_export=True)
    start_cluster(cluster)
    stop_cluster(cluster)
    lose_disks(cluster, *(node for node in NODES if node not in MEMNODES))
    config_path.write_text(previous_config)
    result = cluster.run_command("recover", "--import", cluster.directory.with_name("recovery"))
    assert result.returncode == 2 and "has run in generation 2" in result.stderr
