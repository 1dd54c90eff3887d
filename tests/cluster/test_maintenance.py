"""Handover, rolling restart and the replacement of nodes, under load."""

import shutil

import pytest

from harness.administration import replace_node
from harness.cluster import MEMNODES, NODES, REPLICA_IDS, Cluster
from harness.load import run_checked_load

# A refusal then means an outage, and not a slow machine.
LONG_GRACE_PERIOD = {"client_grace_period_us": 30_000_000}


def test_leadership_moves_by_command(cluster: Cluster) -> None:
    cluster.start(**LONG_GRACE_PERIOD)
    with run_checked_load(cluster) as load:
        for leader in (2, 0, 1):
            cluster.read_output("hand-over", "--replica", leader)
            assert f"(leader {leader}, all replicas)" in cluster.nodes["replica-0"].read_stderr()
            load.wait_for_commits()
    assert load.count_outcomes("refused") == 0
    assert any(entry.get("action") == "hand_over" for entry in cluster.read_log(0))

    cluster.stop_nodes("replica-2")
    result = cluster.run_command("hand-over", "--replica", 2, "--timeout", 0.3)
    assert result.returncode == 1 and "not in one full view" in result.stderr


def check_rolling_restart(cluster: Cluster) -> None:
    with run_checked_load(cluster) as load:
        for node in NODES:
            cluster.stop_nodes(node)
            load.wait_for_commits()
            cluster.start_nodes(node)
            cluster.read_output("wait-healthy", "--timeout", 55)
    assert load.count_outcomes("refused") == 0


def test_rolling_restart_refuses_nothing(cluster: Cluster) -> None:
    cluster.start(**LONG_GRACE_PERIOD)
    check_rolling_restart(cluster)


def test_every_replica_is_replaced_while_the_same_clients_run(cluster: Cluster) -> None:
    """The last replica catches up on checkpoints that only former keys have signed."""
    cluster.start(**LONG_GRACE_PERIOD)
    cluster.commit_orders(500, payload_size=4096)
    with run_checked_load(cluster) as load:
        for replica_id in REPLICA_IDS:
            cluster.kill_nodes(f"replica-{replica_id}")
            replace_node(cluster, f"replica-{replica_id}")
            load.wait_for_commits()
    assert load.count_outcomes("refused") == 0
    for replica in cluster.get_status()["replicas"]:
        assert not any(counts.get("invalid") for counts in replica["refused_messages"].values())

    cluster.stop_nodes(*NODES)
    cluster.read_output("verify")
    cluster.start_nodes(*NODES)
    cluster.commit_orders(10)


def test_every_memory_node_is_replaced(cluster: Cluster) -> None:
    cluster.start(**LONG_GRACE_PERIOD)
    with run_checked_load(cluster, replica_ids=(1, 2)) as load:
        for node in MEMNODES:
            cluster.kill_nodes(node)
            replace_node(cluster, node)
        # A pair commits through the memory nodes.
        cluster.kill_nodes("replica-0")
    assert load.count_outcomes("refused") == 0


@pytest.mark.parametrize("transport", ["network"])
def test_old_host_cannot_return(cluster: Cluster) -> None:
    """The old host's directory has neither the new cluster.toml nor the change."""
    cluster.start()
    cluster.stop_nodes("replica-1")
    old_host = shutil.copytree(cluster.directory, cluster.directory.parent / "old",
                               ignore=shutil.ignore_patterns("run", "memnode-?", "replica-[02]"))
    office = cluster.directory.parent / "office"
    shutil.copytree(cluster.directory / "keys", office / "keys")
    shutil.copy(cluster.directory / "cluster.toml", office)
    assert cluster.run_command("replace-node", "replica-1", directory=office).returncode == 0

    cluster.commit_orders(200)
    result = cluster.run_command("replica", "--id", 1, directory=old_host)
    assert result.returncode == 2 and "has been replaced" in result.stderr
    assert "shut down at index 0" in result.stderr
    assert cluster.get_replica_status(0)["members"] == [0, 2]

    shutil.copy(office / "keys" / "replica-1.key", cluster.directory / "keys")
    cluster.start_nodes("replica-1")
    cluster.wait_for_full_view()
    cluster.check_promises()
