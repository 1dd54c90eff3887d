"""A frozen replica is replaced under load, while its process and its connections still exist."""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness.cluster import MEMNODES, NODES, Cluster
from harness.load import run_checked_load
from harness.storage import block_epoch_sync, start_with_blockable_syncs
from harness.waiting import wait_until

REPLICA_ID = 1
REPLICA = f"replica-{REPLICA_ID}"
HOST_NAME = "replica-host.test"


def use_hosts_file(cluster: Cluster, hosts_path: Path) -> None:
    """Makes later processes resolve names with `hosts_path`, in a private mount namespace."""
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    cluster.command_prefix = ["unshare", "--mount", "sh", "-c", script, str(hosts_path)]
    if subprocess.run([*cluster.command_prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs the privilege to use mount namespaces")


def address_replica_by_name(cluster: Cluster) -> None:
    config_path = cluster.directory / "cluster.toml"
    address = cluster.read_config()["replica_addresses"][REPLICA_ID]
    named_address = address.replace("127.0.0.1", HOST_NAME)
    config_path.write_text(config_path.read_text().replace(address, named_address))


def remove_lock_and_socket(cluster: Cluster) -> None:
    for path in (cluster.directory / "run").glob(f"{REPLICA}.*"):
        path.unlink()


def start_replacement(cluster: Cluster) -> None:
    """The new process has the same key and no state, and takes over the socket file."""
    new_directory = cluster.directory.parent / "new-host"
    shutil.copytree(cluster.directory, new_directory, ignore=shutil.ignore_patterns("data", "run"))
    (new_directory / "run").symlink_to(cluster.directory / "run")
    remove_lock_and_socket(cluster)
    cluster.start_nodes(REPLICA, directory=new_directory)


def test_frozen_replica_is_fenced_by_its_replacement(cluster: Cluster, tmp_path: Path) -> None:
    cluster.initialize(operator_transport="shm", subscriber_transport="shm")
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text(f"127.0.0.1 {HOST_NAME}\n")
    if cluster.transport == "network":
        use_hosts_file(cluster, hosts_path)
        address_replica_by_name(cluster)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()

    with run_checked_load(cluster) as load:
        old_replica = cluster.nodes.pop(REPLICA)
        old_replica.pause()
        hosts_path.write_text(f"127.0.0.2 {HOST_NAME}\n")
        start_replacement(cluster)
        cluster.wait_for_full_view()
        load.wait_for_commits()

        old_replica.resume()
        assert old_replica.wait_for_exit() == 2
        assert "another process has started as this replica" in old_replica.read_stderr()
        # A supervisor that restarts it regardless, or a reboot, must not fence the replacement.
        restart = cluster.run_command("replica", "--id", REPLICA_ID)
        assert restart.returncode == 2 and "data/fenced" in restart.stderr
        cluster.wait_for_full_view()

        # The firms now need the replacement's acknowledgments.
        cluster.kill_nodes("replica-2")
        load.wait_for_commits()
        cluster.start_nodes("replica-2")
        cluster.wait_for_full_view()


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("start_count", [1, 2])
def test_replica_whose_disk_hung_in_its_start_is_fenced(cluster: Cluster, start_count: int) -> None:
    cluster.initialize()
    block_path = block_epoch_sync(cluster, REPLICA)
    old_replica = cluster.nodes.pop(REPLICA)
    old_replica.pause()
    start_replacement(cluster)
    cluster.start_nodes("replica-0", "replica-2")
    cluster.wait_for_full_view()
    if start_count == 2:
        cluster.stop_nodes(REPLICA)
        cluster.start_nodes(REPLICA, directory=cluster.directory.parent / "new-host")
        cluster.wait_for_full_view()
    block_path.unlink()
    old_replica.resume()
    assert old_replica.wait_for_exit() == 2
    cluster.wait_for_full_view()

    cluster.stop_nodes(REPLICA)
    (cluster.get_data_directory(REPLICA) / "fenced").unlink()
    cluster.start_nodes(REPLICA)
    wait_until(lambda: "recovering, because" in cluster.nodes[REPLICA].read_stderr(),
               "the old replica finds its state outdated")


@pytest.mark.parametrize("transport", ["shm"])
def test_replica_whose_disk_hung_before_an_installation_is_fenced(cluster: Cluster) -> None:
    cluster.initialize(retention_bytes=1 << 20, segment_bytes=256 << 10,
                       checkpoint_interval_bytes=128 << 10, write_ahead_buffer_bytes=2 << 20)
    cluster.start_nodes(*MEMNODES, "replica-0", "replica-2")
    cluster.commit_orders(4000, payload_size=2000)
    wait_until(lambda: all(cluster.get_replica_status(peer)["first_index"] > 1 for peer in (0, 2)),
               "both peers have trimmed their logs")
    (cluster.directory.parent / "block").touch()
    block_path = start_with_blockable_syncs(cluster, REPLICA, "*/table.tmp")
    old_replica = cluster.nodes.pop(REPLICA)
    wait_until(lambda: "a sync is blocked" in old_replica.read_stderr(), "the installation hangs")
    old_replica.pause()
    start_replacement(cluster)
    cluster.wait_for_full_view()
    remove_lock_and_socket(cluster)
    block_path.unlink()
    old_replica.resume()
    assert old_replica.wait_for_exit() == 2
    assert "installed a peer's checkpoint" in old_replica.read_stderr()


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("restarted_nodes", [(), MEMNODES])
def test_replica_that_was_paused_before_its_first_read_is_fenced(
        cluster: Cluster, restarted_nodes: tuple[str, ...]) -> None:
    cluster.initialize()
    cluster.start_nodes(REPLICA)
    old_replica = cluster.nodes.pop(REPLICA)
    wait_until(lambda: f"{REPLICA} started" in old_replica.read_stderr(), "its threads run")
    old_replica.pause()
    start_replacement(cluster)
    cluster.start_nodes(*MEMNODES, "replica-0", "replica-2")
    cluster.wait_for_full_view()
    cluster.stop_nodes(*restarted_nodes)
    cluster.start_nodes(*restarted_nodes)
    old_replica.resume()
    wait_until(lambda: not (old_replica.is_running() and cluster.nodes[REPLICA].is_running()),
               "one process exits")
    assert cluster.nodes[REPLICA].is_running(), "the older process has fenced the newer"
    assert old_replica.wait_for_exit() == 2
    cluster.wait_for_full_view()
    cluster.commit_orders(1)


@pytest.mark.parametrize("transport", ["shm"])
def test_one_of_two_simultaneous_starts_is_fenced(cluster: Cluster) -> None:
    cluster.initialize()
    cluster.start_nodes(REPLICA)
    first = cluster.nodes.pop(REPLICA)
    wait_until(lambda: f"{REPLICA} started" in first.read_stderr(), "its threads run")
    start_replacement(cluster)
    second = cluster.nodes.pop(REPLICA)
    wait_until(lambda: f"{REPLICA} started" in second.read_stderr(), "its threads run")
    cluster.start_nodes(*MEMNODES)
    wait_until(lambda: not (first.is_running() and second.is_running()), "one process exits")
    fenced, survivor = (second, first) if first.is_running() else (first, second)
    assert fenced.wait_for_exit() == 2
    assert survivor.terminate() == 0
