"""`wait-healthy` passes only if any one node may fail without a refusal."""

import re
import resource
import shutil

import pytest

from harness.cluster import MEMNODES, NODES, Cluster
from harness.load import run_checked_load
from harness.tracing import freeze_thread
from harness.waiting import wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])


def wait_for_problem(cluster: Cluster, condition: str, text: str) -> None:
    """Requires that `status` and `wait-healthy` name the problem, and that it is the only kind."""
    def has_only_problem() -> bool:
        status = cluster.get_status()
        return (not status["healthy"] and status["available"]
                and {problem["condition"] for problem in status["problems"]} == {condition}
                and any(text in problem["message"] for problem in status["problems"]))

    wait_until(has_only_problem, f"the only problem is [{condition}] {text}")
    wait_until(lambda: text in cluster.read_output("status"), "the table names it")
    assert cluster.run_command("wait-healthy", "--timeout", 0.2).returncode == 1
    cluster.wait_until_healthy("--ignore", condition)


def test_outdated_memory_node_rejoins(cluster: Cluster) -> None:
    cluster.start()
    data_directory = cluster.get_data_directory("memnode-1")
    cluster.stop_nodes("memnode-1")
    volume = data_directory.rename(cluster.directory.parent / "volume")
    cluster.start_nodes("memnode-1")
    cluster.wait_until_healthy()
    cluster.stop_nodes("memnode-1")
    shutil.rmtree(data_directory)
    volume.rename(data_directory)

    with run_checked_load(cluster, replica_ids=(0, 1)):
        cluster.start_nodes("memnode-1")
        cluster.wait_until_healthy()
        assert cluster.get_status()["memnodes"][1]["node_epoch"] == 2
        cluster.kill_nodes("replica-2", "memnode-2")
        cluster.commit_orders(10, firm=7)


@on_shared_memory
@pytest.mark.parametrize("node, key, value", [
    ("replica-1", "pair_path", "signed"),
    ("replica-2", "checkpoint_interval_bytes", 65536),
    ("memnode-0", "durability", "disk"),
])
def test_different_setting_is_named(cluster: Cluster, node: str, key: str, value: object) -> None:
    cluster.start()
    cluster.stop_nodes(node)
    cluster.set_setting(key, value)
    cluster.start_nodes(node)
    wait_for_problem(cluster, "settings", f"{value} on {node}")


@pytest.mark.parametrize("transport", ["network"])
def test_memory_node_with_outdated_replica_keys_fetches_the_change(cluster: Cluster) -> None:
    cluster.initialize()
    directory = shutil.copytree(cluster.directory, cluster.directory.with_name("outdated"))
    shutil.rmtree(directory / "memnode-2")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.stop_nodes("replica-1")
    cluster.read_output("replace-node", "replica-1")
    cluster.stop_nodes("memnode-2")
    cluster.start_nodes("memnode-2", directory=directory)
    cluster.wait_for_memnodes()
    assert (directory / "membership" / "1-2.change").exists()
    cluster.start_nodes("replica-1")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("transport", ["network"])
def test_memory_node_does_not_rejoin_without_a_replica_key(cluster: Cluster) -> None:
    """No change of the membership supplies the key, so only cluster.toml can."""
    cluster.initialize()
    directory = shutil.copytree(cluster.directory, cluster.directory.with_name("outdated"))
    shutil.rmtree(directory / "memnode-2")
    config_path = directory / "cluster.toml"
    config_path.write_text(re.sub(r'(replica_keys = \[\s*")\w{8}', r"\g<1>00000000",
                                  config_path.read_text()))
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.stop_nodes("memnode-2")
    cluster.start_nodes("memnode-2", directory=directory)
    wait_until(lambda: cluster.nodes["memnode-2"].read_stderr().count("cluster.toml lacks") == 2
               or cluster.get_status()["memnodes"][2].get("ready"), "both peers have answered")
    assert not cluster.get_status()["memnodes"][2].get("ready")
    wait_until(lambda: "replica_keys must be equal" in cluster.read_output("status"),
               "the table names the difference")
    cluster.stop_nodes("memnode-2")
    shutil.copy(cluster.directory / "cluster.toml", directory)
    cluster.start_nodes("memnode-2", directory=directory)
    cluster.wait_until_healthy()


@on_shared_memory
def test_replica_does_not_return_to_the_keys_before_a_replacement(cluster: Cluster) -> None:
    cluster.start()
    config_path = cluster.directory / "cluster.toml"
    outdated_config = config_path.read_text()
    cluster.stop_nodes("replica-1")
    cluster.read_output("replace-node", "replica-1")
    cluster.start_nodes("replica-1")
    cluster.wait_for_full_view()
    current_config = config_path.read_text()
    cluster.stop_nodes(*reversed(NODES))
    config_path.write_text(outdated_config)
    shutil.rmtree(cluster.directory / "membership")
    cluster.start_nodes("replica-0")
    replica = cluster.nodes.pop("replica-0")
    assert replica.wait_for_exit() == 2
    assert "replica-1 from before `replace-node`" in replica.read_stderr()
    config_path.write_text(current_config)
    cluster.start_nodes(*NODES)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("transport", ["network"])
@pytest.mark.parametrize("node", ["replica-0", "memnode-0"])
def test_node_with_a_file_of_former_keys_has_the_current_ones(cluster: Cluster, node: str) -> None:
    cluster.initialize()
    directory = shutil.copytree(cluster.directory, cluster.directory.with_name("outdated"))
    config_path = directory / "cluster.toml"
    outdated_config = config_path.read_text()
    cluster.start_nodes(*(name for name in NODES if name != node))
    cluster.start_nodes(node, directory=directory)
    cluster.wait_for_full_view()
    cluster.stop_nodes("replica-1")
    cluster.read_output("replace-node", "replica-1")
    shutil.copy(cluster.directory / "cluster.toml", config_path)
    cluster.start_nodes("replica-1")
    cluster.wait_until_healthy()
    config_path.write_text(outdated_config)
    cluster.wait_until_healthy()
    cluster.stop_nodes(node)
    cluster.start_nodes(node, directory=directory)
    cluster.wait_until_healthy()


@on_shared_memory
def test_local_setting_may_differ(cluster: Cluster) -> None:
    cluster.start()
    cluster.stop_nodes("replica-1")
    cluster.set_setting("retention_seconds", 1000)
    cluster.start_nodes("replica-1")
    cluster.wait_until_healthy()


@on_shared_memory
def test_failing_or_hanging_disk_is_named(cluster: Cluster) -> None:
    cluster.start()
    cluster.wait_until_healthy()
    replica = cluster.nodes["replica-1"]
    submitter = cluster.start_submitter(0)
    submitter.send_orders(1)
    wait_until(lambda: submitter.count_outcomes("committed"), "the firm has connected")
    wait_until(lambda: cluster.get_replica_status(1)["session_count"], "it has its rings")
    limits = resource.prlimit(replica.pid, resource.RLIMIT_FSIZE)
    # The limit also applies to the rings of an operator's link, so it exceeds their size.
    resource.prlimit(replica.pid, resource.RLIMIT_FSIZE, (768 << 10, limits[1]))
    submitter.send_orders(400, 4000)
    assert submitter.finish() == 0
    wait_for_problem(cluster, "disks", "replica-1 cannot write its log")
    resource.prlimit(replica.pid, resource.RLIMIT_FSIZE, limits)
    cluster.wait_until_healthy()

    with freeze_thread(replica, "writer"):
        cluster.commit_orders(1)
        wait_for_problem(cluster, "disks", "replica-1 has stopped syncing")
    cluster.wait_until_healthy()


@on_shared_memory
def test_replaced_buffer_is_named_until_a_clean_restart(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(10)
    [path] = cluster.list_shared_memory_files("replica-0")
    path.with_suffix(".new").touch()
    path.with_suffix(".new").replace(path)
    wait_for_problem(cluster, "files", f"{path} was removed")
    cluster.stop_nodes("replica-0")
    cluster.start_nodes("replica-0")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("transport", ["network"])
@pytest.mark.parametrize("name", ["keys/memnode-2.key", "memnode-2/data", "run/replica-1.sock"])
def test_removed_file_is_named(cluster: Cluster, name: str) -> None:
    cluster.start()
    path = cluster.directory / name
    moved_path = path.rename(cluster.directory / "moved")
    wait_for_problem(cluster, "files", f"{name} was removed")
    moved_path.rename(path)
    cluster.wait_until_healthy()


@on_shared_memory
def test_memory_nodes_restore_their_removed_state(cluster: Cluster) -> None:
    cluster.start()
    cluster.remove_shared_memory("memnode")
    cluster.wait_until_healthy()
    cluster.kill_nodes(*MEMNODES)
    cluster.start_nodes(*MEMNODES)
    cluster.wait_until_healthy()
    assert [node["node_epoch"] for node in cluster.get_status()["memnodes"]] == [0, 0, 0]


@pytest.mark.parametrize("transport", ["network"])
def test_replica_that_cannot_reach_a_memory_node_is_named(cluster: Cluster) -> None:
    cluster.initialize()
    host = cluster.directory.parent / "host"
    shutil.copytree(cluster.directory, host)
    addresses = cluster.read_config()["memnode_addresses"]
    config_path = host / "cluster.toml"
    config_path.write_text(config_path.read_text().replace(
        addresses[2], addresses[2].replace("127.0.0.1", "127.0.0.2")))
    cluster.start_nodes("replica-0", directory=host)
    cluster.start_nodes(*(node for node in NODES if node != "replica-0"))
    expected = [{"condition": "memnodes",
                 "message": "replica-0 has no current answer from memnode-2"},
                {"condition": "links", "message": "replica-0 has no link to memnode-2"}]
    wait_until(lambda: cluster.get_status()["problems"] == expected, "only that link is missing")


@on_shared_memory
def test_firm_that_has_not_reconnected_is_named(cluster: Cluster) -> None:
    cluster.start(disconnect_timeout_us=600_000_000)
    submitter = cluster.start_submitter(3)
    submitter.send_orders(1)
    wait_until(lambda: all(replica.get("session_count") for replica
                           in cluster.get_status()["replicas"]), "the firm has attached")
    submitter.process.pause()
    cluster.stop_nodes("replica-1")
    cluster.start_nodes("replica-1")
    wait_for_problem(cluster, "firms", "replica-1 lacks a session of firm 3")
    submitter.process.resume()
    cluster.wait_until_healthy()
    assert submitter.finish() == 0


@on_shared_memory
def test_firm_that_is_silent_everywhere_blocks_no_restart(cluster: Cluster) -> None:
    cluster.start(disconnect_timeout_us=500_000)
    submitter = cluster.start_submitter(3)
    submitter.send_orders(1)
    wait_until(lambda: submitter.count_outcomes("committed"), "the firm has attached")
    submitter.process.pause()
    cluster.stop_nodes("replica-1")
    cluster.start_nodes("replica-1")
    cluster.wait_until_healthy()
