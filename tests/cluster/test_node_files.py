"""The files of nodes and operators across failed starts, interruptions and power losses."""

import errno
import os
import shutil
import signal
import socket
from pathlib import Path

import pytest

from harness.audit import SMALL_SEGMENTS, commit_mixed_orders, read_entries
from harness.cluster import MEMNODES, NODES, REPLICAS, Cluster
from harness.storage import (block_epoch_sync, flip_bit, list_segments, make_fault_prefix,
                             read_manifest, wait_until_durable, wait_until_joining_thread)
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])

# From src/storage/format/manifest.h.
INCOMPLETE_IMPORT_SECTION = 3


def test_init_syncs_the_key_directory(cluster: Cluster) -> None:
    cluster.command_prefix = make_fault_prefix(cluster, "SLOTLOG_COPIED_SYNCS=*/keys")
    assert cluster.start_command("init").wait_for_exit() == 0
    synced_names = {path.name for path in cluster.directory.glob("keys.synced/*")}
    assert synced_names == set(os.listdir(cluster.directory / "keys"))


def test_rejoined_memnode_keeps_its_state_in_a_power_loss(cluster: Cluster) -> None:
    cluster.start(durability="disk")
    cluster.commit_orders(10)
    live_path = cluster.get_data_directory("memnode-0") / "live-state"
    wait_until(lambda: int.from_bytes(live_path.read_bytes()[:8], "little") > 1,
               "memnode-0 has saved twice")
    cluster.kill_nodes(*REPLICAS, "memnode-0")
    for slot_offset in (4096 + 2048, 8192 + 2048):
        flip_bit(live_path, slot_offset + 100)
    cluster.start_preloaded_node("memnode-0", "file_faults", SLOTLOG_COPIED_SYNCS="*/live-state")
    cluster.wait_for_memnodes()
    cluster.kill_nodes(*MEMNODES)
    live_path.with_suffix(".synced").replace(live_path)
    cluster.start_nodes("memnode-0")
    wait_until(lambda: cluster.get_status()["memnodes"][0]["reachable"], "memnode-0 answers")
    assert cluster.get_status()["memnodes"][0]["ready"]


def test_failed_memnode_start_keeps_the_shutdown_record(cluster: Cluster) -> None:
    cluster.start()
    cluster.stop_nodes(*REPLICAS, *MEMNODES)
    record_path = cluster.get_data_directory("memnode-0") / "shutdown-record"
    record = record_path.read_bytes()
    host, port = cluster.read_config()["memnode_addresses"][0].split(":")
    with socket.create_server((host, int(port))):
        assert cluster.run_command("memnode", "--id", 0).returncode != 0
    assert not cluster.list_shared_memory_files("memnode-0")
    assert record_path.read_bytes() == record


def test_replica_starts_with_a_full_disk_and_an_uncommitted_batch(cluster: Cluster) -> None:
    cluster.start()
    for _ in range(6):
        # A batch is in flight at most of these shutdowns.
        start_index = cluster.get_replica_status(0)["committed_index"]
        load = cluster.start_command("bench", "--rate", 100_000, "--duration", 600)
        wait_until(lambda: cluster.get_replica_status(0)["committed_index"] > start_index + 1000,
                   "the load is committing")
        cluster.stop_nodes("replica-0")
        load.kill()
        cluster.set_setting("disk_reserve_bytes", 1 << 40)
        cluster.start_nodes("replica-0")
        assert cluster.get_replica_status(0, accepts_minimal=True)["disk_level"] == "full"
        cluster.stop_nodes("replica-0")
        cluster.set_setting("disk_reserve_bytes", 1 << 20)
        cluster.start_nodes("replica-0")
        cluster.wait_for_full_view()


@pytest.mark.parametrize("failed_nodes", [(), MEMNODES[:2]])
def test_shutdown_during_start_moves_the_buffer_to_disk(cluster: Cluster,
                                                        failed_nodes: tuple[str, ...]) -> None:
    cluster.initialize()
    block_path = block_epoch_sync(cluster, "replica-0")
    cluster.kill_nodes(*failed_nodes)
    replica = cluster.nodes.pop("replica-0")
    replica.send_signal(signal.SIGTERM)
    wait_until_joining_thread(replica)
    block_path.unlink()
    assert replica.wait_for_exit() == 0
    assert not cluster.list_shared_memory_files("replica-0")
    cluster.start_nodes(*failed_nodes, *REPLICAS[:2])
    cluster.commit_orders(1)


def start_with_unreadable_file(cluster: Cluster, node: str, pattern: str,
                               error_number: int = errno.EIO) -> None:
    path = max(cluster.get_data_directory(node).glob(pattern))
    os.link(path, cluster.directory.parent / f"{node}-{path.name}")
    cluster.start_preloaded_node(node, "file_faults", SLOTLOG_UNREADABLE_FILES=path,
                                 SLOTLOG_READ_ERRNO=error_number)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EUCLEAN, errno.EBADMSG])
def test_replicas_start_intact_with_unreadable_files(cluster: Cluster, error_number: int) -> None:
    cluster.start()
    cluster.commit_orders(400, payload_size=4000)
    wait_until(lambda: all(any(cluster.get_data_directory(node).glob("checkpoints/*.table"))
                           for node in REPLICAS), "each replica has a table")
    cluster.stop_nodes(*REPLICAS, "memnode-0")
    for node, pattern in [("replica-0", "checkpoints/*.table"), ("replica-1", "*/journal"),
                          ("replica-2", "segments/start"), ("memnode-0", "shutdown-record")]:
        start_with_unreadable_file(cluster, node, pattern, error_number)
    cluster.wait_until_healthy()
    assert not any("recovering, because" in cluster.nodes[node].read_stderr() for node in REPLICAS)
    cluster.check_promises()


@pytest.mark.parametrize("node, name", [("replica-0", "state"), ("replica-0", "live-state"),
                                        ("memnode-0", "live-state")])
def test_node_recovers_from_unreadable_state(cluster: Cluster, node: str, name: str) -> None:
    cluster.start(durability="disk")
    cluster.commit_orders(10)
    cluster.kill_nodes(node)
    start_with_unreadable_file(cluster, node, name)
    cluster.wait_for_full_view()
    cluster.wait_for_memnodes()
    assert cluster.get_status()["memnodes"][0]["node_epoch"] == (node == "memnode-0")
    cluster.check_promises()


def prepare_unreadable_sector(cluster: Cluster, block_index: int) -> list[str]:
    """Leaves three blocks of orders in a stopped cluster. Returns the prefix of a command for
    which the last sector of one of them is unreadable on replica-0."""
    cluster.start()
    end_offsets = []
    for _ in range(3):
        cluster.commit_orders(10)
        wait_until_durable(cluster)
        path = max(cluster.get_data_directory("replica-0").glob("segments/*.segment"))
        end_offsets.append(path.stat().st_size)
    cluster.stop_nodes(*reversed(NODES))
    os.link(path, cluster.directory.parent / path.name)
    return make_fault_prefix(cluster, f"SLOTLOG_UNREADABLE_FILES={path}",
                             f"SLOTLOG_READ_ERRNO={errno.EIO}",
                             f"SLOTLOG_UNREADABLE_OFFSET={end_offsets[block_index] - 1}")


@pytest.mark.parametrize("command", ["replica", "export", "recover"])
def test_unreadable_newest_segment_counts_as_damage(cluster: Cluster, command: str) -> None:
    cluster.command_prefix = prepare_unreadable_sector(cluster, 0)
    if command == "replica":
        cluster.start_nodes("replica-0")
    else:
        process = cluster.start_command("recover", *(
            ["--confirm"] if command == "recover" else
            ["--export", str(cluster.directory.parent / "excerpt")]))
        assert process.wait_for_exit() == 0, process.read_stderr()
    cluster.command_prefix = []
    cluster.start_nodes(*(node for node in NODES if node not in cluster.nodes))
    cluster.wait_for_full_view()
    cluster.check_promises()


def run_recover_with_unreadable_file(cluster: Cluster, path: Path, option: str,
                                     directory: Path, fault: list[str]) -> None:
    os.link(path, cluster.directory.parent / path.name)
    cluster.command_prefix = make_fault_prefix(
        cluster, f"SLOTLOG_UNREADABLE_FILES={path}", f"SLOTLOG_READ_ERRNO={errno.EIO}", *fault)
    process = cluster.start_command("recover", option, directory)
    assert process.wait_for_exit() == 1 and "Input/output error" in process.read_stderr()
    cluster.command_prefix = []


@pytest.mark.parametrize("option, pattern, fault", [
    ("--export", "checkpoints/*.table", []), ("--export", "segments/*.segment", []),
    ("--export", "segments/*.segment", ["SLOTLOG_READABLE_SIZE=4096"]),
    ("--import", "checkpoints/*.table", [])])
def test_read_outage_fails_a_copy_for_a_recovery(cluster: Cluster, option: str, pattern: str,
                                                 fault: list[str]) -> None:
    cluster.start(checkpoint_interval_bytes=128 << 10)
    cluster.commit_orders(300, payload_size=2000)
    wait_until_durable(cluster)
    pattern = f"replica-0/data/{pattern}"
    wait_until(lambda: any(cluster.directory.glob(pattern)), "the file exists")
    cluster.stop_nodes(*reversed(NODES))
    directory = cluster.directory.parent / "recovery"
    if option == "--export":
        run_recover_with_unreadable_file(cluster, max(cluster.directory.glob(pattern)), option,
                                         directory, fault)
    cluster.read_output("recover", "--export", directory)
    assert cluster.run_command("recover", "--confirm", directory=directory).returncode == 0
    if option == "--import":
        run_recover_with_unreadable_file(cluster, min(directory.glob(pattern)), option,
                                         directory, fault)
    cluster.read_output("recover", "--import", directory)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.check_promises()


@pytest.mark.parametrize("has_other_boundaries", [False, True])
@pytest.mark.parametrize("fault", ["kill", "read error"])
def test_failed_import_removes_no_entry(cluster: Cluster, fault: str,
                                        has_other_boundaries: bool) -> None:
    cluster.start(**(SMALL_SEGMENTS | {"checkpoint_interval_bytes": 32 << 20,
                                       "write_ahead_buffer_bytes": 128 << 20}))
    commit_mixed_orders(cluster)
    log = cluster.read_log(0)
    cluster.stop_nodes(*reversed(NODES))
    directory = cluster.directory.parent / "recovery"
    if has_other_boundaries:
        cluster.set_setting("segment_bytes", 64 << 10)
    cluster.read_output("recover", "--export", directory)
    if has_other_boundaries:
        shutil.rmtree(directory / "replica-0/data")
        (directory / "replica-0/data").mkdir()
    assert cluster.run_command("recover", "--confirm", directory=directory).returncode == 0
    paths = sorted(directory.glob("replica-0/data/segments/*.segment"))
    data_directory = cluster.get_data_directory("replica-0")
    if fault == "kill":
        cluster.command_prefix = make_fault_prefix(cluster, "SLOTLOG_KILL_AT_WRITE=*/copy.tmp")
        assert cluster.start_command("recover", "--import", directory).wait_for_exit() < 0
        cluster.command_prefix = []
    else:
        # Each attempt has one more valid read, until the checks pass and the copy fails.
        os.link(paths[1], directory / "link")
        backup_directory = shutil.copytree(data_directory, directory.with_name("backup"))
        for read_count in range(100):
            cluster.command_prefix = make_fault_prefix(
                cluster, f"SLOTLOG_UNREADABLE_FILES={paths[1]}", f"SLOTLOG_READ_ERRNO={errno.EIO}",
                "SLOTLOG_UNREADABLE_OFFSET=5000", f"SLOTLOG_VALID_READ_COUNT={read_count}")
            assert cluster.start_command("recover", "--import", directory).wait_for_exit() != 0
            if any(data_directory.glob("detached-*")):  # The check for redundancy failed.
                shutil.rmtree(data_directory)
                shutil.copytree(backup_directory, data_directory)
            elif INCOMPLETE_IMPORT_SECTION in read_manifest(data_directory):
                break
        cluster.command_prefix = []
    assert INCOMPLETE_IMPORT_SECTION in read_manifest(data_directory)
    assert read_entries(cluster, "--archive", data_directory) == log
    cluster.read_output("recover", "--import", directory)
    assert [path.name for path in list_segments(cluster, "replica-0")] == [
        path.name for path in paths]
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.check_promises()


@pytest.mark.parametrize("repeats_export", [True, False])
def test_page_that_is_unreadable_only_during_an_export(cluster: Cluster,
                                                       repeats_export: bool) -> None:
    cluster.command_prefix = prepare_unreadable_sector(cluster, 0)
    for node in REPLICAS[1:]:
        shutil.rmtree(cluster.get_data_directory(node))
    directory = cluster.directory.parent / "recovery"
    process = cluster.start_command("recover", "--export", directory)
    assert process.wait_for_exit() == 0 and "export again" in process.read_stderr()
    cluster.command_prefix = []
    result = cluster.run_command("recover", "--confirm", directory=directory)
    assert result.returncode == 1 and "replica-0 could not read some pages" in result.stderr
    assert "damaged on every replica" not in result.stderr
    if repeats_export:
        shutil.rmtree(directory)
        cluster.read_output("recover", "--export", directory)
    result = cluster.run_command("recover", "--confirm", directory=directory,
                                 *([] if repeats_export else ["--truncate-at-damage"]))
    assert result.returncode == 0 and ("Discarded" in result.stdout) != repeats_export, result


def test_unreadable_sector_hides_no_earlier_block(cluster: Cluster) -> None:
    cluster.command_prefix = prepare_unreadable_sector(cluster, 2)
    process = cluster.start_command("tail", "--json", "--archive",
                                    cluster.get_data_directory("replica-0"))
    assert process.wait_for_exit() != 0 and process.read_stdout().count('"order"') >= 20


def test_rotation_is_repeatable_after_a_kill_during_key_generation(cluster: Cluster) -> None:
    cluster.start()
    cluster.command_prefix = make_fault_prefix(cluster, "SLOTLOG_KILL_AT_WRITE=*.key.new")
    assert cluster.start_command("rotate-key", "firm-1").wait_for_exit() < 0
    cluster.read_output("rotate-key", "firm-1")
    cluster.commit_orders(1, firm=1)


def test_rotation_updates_the_target_of_a_linked_config(cluster: Cluster) -> None:
    cluster.initialize()
    link_path = cluster.directory / "cluster.toml"
    target_path = link_path.rename(cluster.directory.parent / "master.toml")
    link_path.symlink_to(target_path)
    old_text = target_path.read_text()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.read_output("rotate-key", "firm-1")
    assert link_path.is_symlink() and target_path.read_text() != old_text


def test_replica_archives_if_its_parent_ignores_sigchld(cluster: Cluster) -> None:
    cluster.command_prefix = ["env", "--ignore-signal=CHLD"]
    cluster.start(archive_command="true")
    cluster.commit_orders(10)
    cluster.read_output("close-day", "--timeout", 20)
