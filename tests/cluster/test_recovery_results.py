"""What `recover` writes to cluster.toml and the archives, and which logs it keeps."""

import json
import shutil
import tomllib
from pathlib import Path

import pytest

from harness.audit import assert_failure, parse_entries, start_archiving_cluster
from harness.cluster import MEMNODES, NODES, REPLICAS, Cluster
from harness.standby import copy_client_files
from harness.storage import wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])
KEY_LISTS = ("firm_keys", "added_firms", "operator_keys", "subscriber_keys")


def recover_cluster(cluster: Cluster, excerpt_directory: Path | None) -> None:
    if not excerpt_directory:
        cluster.read_output("recover", "--confirm")
        return
    cluster.read_output("recover", "--export", excerpt_directory)
    result = cluster.run_command("recover", "--confirm", directory=excerpt_directory)
    assert result.returncode == 0, result
    cluster.read_output("recover", "--import", excerpt_directory)


def forge_suffix(cluster: Cluster, tmp_path: Path, durability: str) -> None:
    """Cuts the power, and leaves replica 2 with orders that no other node has seen."""
    # The certificate of a view change would show that the other two are old copies.
    cluster.start(durability=durability, minimum_failure_timeout_us=1_000_000)
    cluster.commit_orders(5)
    wait_until_durable(cluster)
    shutil.copytree(cluster.directory, tmp_path / "correct", ignore=shutil.ignore_patterns("run"))
    cluster.commit_orders(5, firm=1)
    wait_until_durable(cluster)
    cluster.cut_power(*NODES)
    for node in MEMNODES + REPLICAS[:2]:
        shutil.rmtree(cluster.directory / node)
        shutil.copytree(tmp_path / "correct" / node, cluster.directory / node)


@pytest.mark.parametrize("uses_excerpts", [False, True])
def test_an_outdated_configuration_gets_the_keys_of_the_log(cluster: Cluster, tmp_path: Path,
                                                            uses_excerpts: bool) -> None:
    cluster.start()
    host, operator = cluster.directory, copy_client_files(cluster.directory, tmp_path / "operator")
    (operator / "run").symlink_to(host / "run")
    for command in (("add-firm",), ("add-subscriber",), ("rotate-key", "firm-0"),
                    ("rotate-key", "operator-0")):
        result = cluster.run_command(*command, directory=operator)
        assert result.returncode == 0, result
    expected = tomllib.loads((operator / "cluster.toml").read_text())
    cluster.cut_power(*NODES)
    excerpt_directory = tmp_path / "recovery" if uses_excerpts else None
    recover_cluster(cluster, excerpt_directory)
    for directory in {host, excerpt_directory or host}:
        config = tomllib.loads((directory / "cluster.toml").read_text())
        assert {key: config.get(key) for key in KEY_LISTS} == {key: expected[key]
                                                               for key in KEY_LISTS}


@pytest.mark.parametrize("uses_excerpts", [False, True])
def test_an_archive_knows_a_recovery_before_its_replica_starts(cluster: Cluster, tmp_path: Path,
                                                               uses_excerpts: bool) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    auditor = copy_client_files(cluster.directory, tmp_path / "auditor")
    cluster.commit_orders(5)
    wait_until_durable(cluster)
    cluster.stop_nodes("replica-0")
    cluster.commit_orders(5, firm=1)
    cluster.read_output("close-day")
    cluster.stop_nodes(*reversed(list(cluster.nodes)))
    for node in REPLICAS[1:]:
        shutil.rmtree(cluster.get_data_directory(node))
    recover_cluster(cluster, tmp_path / "recovery" if uses_excerpts else None)
    result = cluster.run_command("tail", "--archive", tmp_path / "archive/replica-1", "--json",
                                 directory=auditor)
    assert_failure(result, 1, "a recovery replaced")
    assert {entry["firm"] for entry in parse_entries(result.stdout)} == {0}


@pytest.mark.parametrize("uses_excerpts", [False, True])
def test_a_recovery_of_a_copy_voids_nothing_in_the_originals_archive(
        cluster: Cluster, tmp_path: Path, uses_excerpts: bool) -> None:
    archive, copy, excerpts = tmp_path / "archive", tmp_path / "copy", tmp_path / "recovery"
    start_archiving_cluster(cluster, archive)
    cluster.commit_orders(5)
    cluster.stop_nodes(*reversed(NODES))
    shutil.copytree(cluster.directory, copy, ignore=shutil.ignore_patterns("run"))
    cluster.start_nodes(*NODES)
    cluster.commit_orders(5, firm=1)
    cluster.read_output("close-day")
    cluster.stop_nodes(*reversed(NODES))
    arguments: tuple[object, ...] = ("--confirm",)
    if uses_excerpts:
        assert cluster.run_command("recover", "--export", excerpts, directory=copy).returncode == 0
        assert cluster.run_command("recover", "--confirm", directory=excerpts).returncode == 0
        arguments = ("--import", excerpts)
    result = cluster.run_command("recover", *arguments, directory=copy)
    entries = parse_entries(cluster.read_output("tail", "--archive", archive / "replica-0",
                                                "--json"))
    assert {entry["firm"] for entry in entries if entry["type"] == "order"} == {0, 1}
    assert_failure(result, 2, "was copied or moved")

    # A rehearsal, with an archive of its own.
    rehearsal = Path(shutil.copytree(copy, tmp_path / "rehearsal"))
    config_path = rehearsal / "cluster.toml"
    config_path.write_text(config_path.read_text().replace(str(archive), str(tmp_path / "other")))
    assert cluster.run_command("recover", *arguments, directory=rehearsal).returncode == 0
    assert not list(archive.glob("*/part-2-*"))

    assert cluster.run_command("recover", *arguments, "--relocated", directory=copy).returncode == 0
    assert len(list(archive.glob("*/part-2-*"))) == len(REPLICAS)


def test_a_recovery_at_the_former_path_of_a_moved_directory_needs_relocated(
        cluster: Cluster, tmp_path: Path) -> None:
    archive, former_path = tmp_path / "archive", cluster.directory
    start_archiving_cluster(cluster, archive)
    cluster.commit_orders(5)
    cluster.stop_nodes(*reversed(NODES))
    cluster.directory = former_path.rename(tmp_path / "moved")
    cluster.start_nodes(*NODES)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*reversed(NODES))
    shutil.copytree(cluster.directory, former_path, ignore=shutil.ignore_patterns("run"))
    result = cluster.run_command("recover", "--confirm", directory=former_path)
    assert_failure(result, 2, "was copied or moved")
    assert not list(archive.glob("*/part-2-*"))

    cluster.read_output("recover", "--confirm", "--relocated")
    shutil.rmtree(former_path)
    shutil.copytree(cluster.directory, former_path, ignore=shutil.ignore_patterns("run"))
    result = cluster.run_command("recover", "--confirm", directory=former_path)
    assert_failure(result, 2, "was copied or moved")
    cluster.read_output("recover", "--confirm")


def test_a_failed_recovery_with_relocated_keeps_the_recorded_location(cluster: Cluster,
                                                                      tmp_path: Path) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    cluster.stop_nodes(*reversed(NODES))
    copy = Path(shutil.copytree(cluster.directory, tmp_path / "copy",
                                ignore=shutil.ignore_patterns("run")))
    result = cluster.run_command("recover", "--import", tmp_path / "missing", "--relocated",
                                 directory=copy)
    assert result.returncode != 0, result
    assert_failure(cluster.run_command("recover", "--confirm", directory=copy), 2,
                   "was copied or moved")


def test_a_started_copy_writes_nothing_to_the_originals_archive(cluster: Cluster,
                                                                tmp_path: Path) -> None:
    archive, original = tmp_path / "archive", cluster.directory
    start_archiving_cluster(cluster, archive)
    cluster.stop_nodes(*reversed(NODES))
    cluster.directory = Path(shutil.copytree(original, tmp_path / "copy",
                                             ignore=shutil.ignore_patterns("run")))
    cluster.start_nodes(*NODES)
    cluster.commit_orders(5)

    def has_refused() -> bool:
        assert cluster.run_command("close-day", "--day", 1, "--timeout", 2).returncode == 1
        return all("is a copy of" in cluster.nodes[node].read_stderr() for node in REPLICAS)

    wait_until(has_refused, "each replica names the original")
    assert not list(archive.glob("*/*"))

    # That completes a move to another file system.
    shutil.rmtree(original)
    assert json.loads(cluster.read_output("close-day", "--day", 1))["archived"]


def test_data_that_has_moved_behind_a_link_is_archived(cluster: Cluster, tmp_path: Path) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    cluster.stop_nodes(*reversed(NODES))
    for node in REPLICAS:
        directory = cluster.get_data_directory(node)
        shutil.copytree(directory, tmp_path / node)
        shutil.rmtree(directory)
        directory.symlink_to(tmp_path / node)
    cluster.start_nodes(*NODES)
    cluster.commit_orders(5)
    assert json.loads(cluster.read_output("close-day"))["archived"]


@pytest.mark.xfail(reason="a copy at the original's host name and path equals a restored backup",
                   raises=pytest.fail.Exception, strict=True)
def test_a_recovery_of_a_copy_at_the_originals_path_voids_nothing(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    start_archiving_cluster(cluster, archive)
    cluster.commit_orders(5)
    cluster.stop_nodes(*reversed(NODES))
    original = cluster.directory.rename(tmp_path / "original")
    shutil.copytree(original, cluster.directory, ignore=shutil.ignore_patterns("run"))
    cluster.run_command("recover", "--confirm")
    if list(archive.glob("*/part-2-*")):
        pytest.fail("the original's archive lists a recovery of the copy")


def test_an_export_does_not_overwrite_that_of_another_partition(cluster: Cluster,
                                                                tmp_path: Path) -> None:
    cluster.initialize("--partitions", 2)
    excerpts = tmp_path / "recovery"
    cluster.read_output("recover", "--partition", 0, "--export", excerpts)
    # As if this host had other nodes in partition 1 than in partition 0.
    for node in NODES:
        shutil.rmtree(excerpts / node)
    config_text = (excerpts / "cluster.toml").read_text()
    result = cluster.run_command("recover", "--partition", 1, "--export", excerpts)
    assert (excerpts / "cluster.toml").read_text() == config_text
    assert_failure(result, 2, "another cluster or partition")
    cluster.read_output("recover", "--partition", 1, "--export", excerpts / "partition-1")


def test_an_export_has_the_orders_in_the_buffer_of_a_killed_replica(cluster: Cluster,
                                                                    tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(100)
    cluster.kill_nodes(*NODES)
    cluster.read_output("recover", "--export", tmp_path / "recovery")
    result = cluster.run_command("recover", "--confirm", directory=tmp_path / "recovery")
    assert "Lost: no acknowledged order" in result.stdout, result
    cluster.read_output("recover", "--import", tmp_path / "recovery")
    cluster.start_nodes(*NODES)
    cluster.check_promises()


def test_an_export_without_the_data_volume_keeps_the_buffer(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(5)
    cluster.kill_nodes(*NODES)
    [buffer_path] = cluster.list_shared_memory_files("replica-0")
    contents = buffer_path.read_bytes()
    cluster.get_data_directory("replica-0").rename(tmp_path / "volume")
    cluster.get_data_directory("replica-0").mkdir()
    assert_failure(cluster.run_command("recover", "--export", tmp_path / "recovery"), 1,
                   "missing volume")
    assert buffer_path.read_bytes() == contents


def test_an_interrupted_addition_keeps_its_id_across_a_recovery(cluster: Cluster) -> None:
    cluster.start()
    config = (cluster.directory / "cluster.toml").read_bytes()
    firm = json.loads(cluster.read_output("add-firm"))["firm"]
    # The files of a run that ended directly after its commit.
    (cluster.directory / "cluster.toml").write_bytes(config)
    key_path = cluster.directory / f"keys/firm-{firm}.key"
    key_path.rename(f"{key_path}.new")
    cluster.cut_power(*NODES)
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    assert json.loads(cluster.read_output("add-firm"))["firm"] == firm
    cluster.commit_orders(1, firm=firm)


def test_a_superseded_log_leaves_its_volumes_in_place(cluster: Cluster, tmp_path: Path) -> None:
    forge_suffix(cluster, tmp_path, "disk")
    checkpoints = cluster.get_data_directory("replica-2") / "checkpoints"
    shutil.rmtree(checkpoints, ignore_errors=True)
    (tmp_path / "volume").mkdir()
    checkpoints.symlink_to(tmp_path / "volume")
    (checkpoints / "file").touch()
    cluster.read_output("recover", "--confirm", "--source", 0)
    assert checkpoints.is_symlink() and (checkpoints / "superseded-1" / "file").exists()


def test_entries_that_no_intact_peer_voted_for_need_a_decision(cluster: Cluster,
                                                               tmp_path: Path) -> None:
    forge_suffix(cluster, tmp_path, "disk")
    assert_failure(cluster.run_command("recover", "--confirm"), 1, "neither intact peer voted for")
    cluster.read_output("recover", "--confirm", "--source", 0)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    assert {entry["firm"] for entry in cluster.read_log(2)} == {0}


@pytest.mark.xfail(reason="orders are unsigned, and a power loss erases the peers' votes",
                   raises=pytest.fail.Exception, strict=True)
def test_a_forged_suffix_is_dropped_after_a_power_loss(cluster: Cluster, tmp_path: Path) -> None:
    forge_suffix(cluster, tmp_path, "memory")
    if cluster.run_command("recover", "--confirm").returncode != 0:
        return
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    if 1 in {entry["firm"] for entry in cluster.read_log(0)}:
        pytest.fail("the log has the orders that only replica 2 had")
