"""A file or a disk that fails neither costs a running node its seat, nor keeps a spare from one."""

import errno
import os
import shutil
import time

import pytest

from harness.cluster import NODES, Cluster
from harness.hosts import SETTINGS, SPARE_TIMEOUT_SECONDS, Hosts, wait_for_promotion, wait_for_spare
from harness.storage import make_fault_prefix, start_with_blockable_syncs
from harness.waiting import wait_until

on_network = pytest.mark.parametrize("transport", ["network"])
on_shared_memory = pytest.mark.parametrize("transport", ["shm"])


def make_read_faults(cluster: Cluster) -> list[str]:
    """Reads of cluster.toml then fail while it has a second link."""
    return make_fault_prefix(cluster, "SLOTLOG_UNREADABLE_FILES=*/cluster.toml",
                             f"SLOTLOG_READ_ERRNO={errno.EIO}")


@on_shared_memory
def test_node_with_a_hung_disk_keeps_its_seat(cluster: Cluster) -> None:
    cluster.initialize("--spares", 1, **SETTINGS)
    block_path = start_with_blockable_syncs(cluster, "replica-1", "*/membership*")
    cluster.start_nodes(*(node for node in NODES if node != "replica-1"), "spare-0")
    wait_for_spare(cluster, 0, reachable=True)
    block_path.touch()
    # The nodes share the directory, so one may find the file of another instead of writing it.
    wait_until(lambda: cluster.read_output("end-maintenance")
               and "a sync is blocked" in cluster.nodes["replica-1"].read_stderr(),
               "replica-1 is storing a change")
    time.sleep(2 * SPARE_TIMEOUT_SECONDS)
    seats = cluster.get_status()["spares"][0]["seats"]
    block_path.unlink()
    assert not seats


@on_shared_memory
def test_replica_that_cannot_read_its_config_follows_a_promotion(cluster: Cluster) -> None:
    cluster.initialize("--spares", 1, **SETTINGS)
    cluster.command_prefix = make_read_faults(cluster)
    cluster.start_nodes("replica-1")
    cluster.command_prefix = []
    cluster.start_nodes(*(node for node in NODES if node != "replica-1"), "spare-0")
    cluster.wait_until_healthy()
    os.link(cluster.directory / "cluster.toml", cluster.directory / "link")
    cluster.kill_nodes("replica-2")
    wait_for_spare(cluster, 0, seats=["replica-2"])
    cluster.wait_for_full_view()


@on_shared_memory
def test_read_error_of_the_config_is_not_bad_input(cluster: Cluster) -> None:
    cluster.initialize()
    os.link(cluster.directory / "cluster.toml", cluster.directory / "link")
    cluster.command_prefix = make_read_faults(cluster)
    process = cluster.start_command("replica", "--id", 0)
    assert process.wait_for_exit() == 1 and "cluster.toml" in process.read_stderr()


@on_network
def test_engine_of_a_replaced_host_is_not_restarted(cluster: Cluster) -> None:
    hosts = Hosts(cluster, spare_count=1)
    cluster.kill_nodes(*hosts.list_nodes(1))
    wait_for_promotion(cluster, 0, 1)
    directory = hosts.get_directory(1)
    shutil.copytree(hosts.get_directory(0) / "membership", directory / "membership")
    engine = cluster.start_process(
        "engine", [cluster.bin_directory / "matching_engine", directory, "--replica", 1])
    assert engine.wait_for_exit() == 2 and "has been replaced" in engine.read_stderr()


@on_shared_memory
def test_fail_back_finds_the_files_of_a_seat_that_a_spare_held(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(1)
    cluster.stop_nodes(*reversed(NODES))
    (cluster.directory / "spare-3").mkdir()
    shutil.move(cluster.directory / "replica-0", cluster.directory / "spare-3")
    result = cluster.run_command("standby", "--from-replica", 0, "--output",
                                 cluster.directory.parent / "copy")
    assert "spare-3/replica-0/data is of generation 1" in result.stderr, result
