"""A replica serves a firm that was added beyond the room of its own cluster.toml."""

import shutil
import signal

import pytest

from harness.cluster import FIRM_COUNT, NODES, Cluster
from harness.waiting import wait_until

SMALL_REPLICA = "replica-2"


def start_with_initial_config(cluster: Cluster) -> None:
    """Starts SMALL_REPLICA with the firms of `init` and no spare room."""
    path = cluster.directory / "cluster.toml"
    shutil.copy(path, path.with_suffix(".current"))
    shutil.copy(path.with_suffix(".initial"), path.with_suffix(".next")).replace(path)
    cluster.start_nodes(SMALL_REPLICA)

    def has_started() -> bool:
        cluster.check_nodes_are_running()
        return "started" in cluster.nodes[SMALL_REPLICA].read_stderr()

    wait_until(has_started, f"{SMALL_REPLICA} has started")
    path.with_suffix(".current").replace(path)
    cluster.wait_for_full_view()


def start_cluster(cluster: Cluster) -> None:
    cluster.initialize(spare_firm_count=0)
    shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "cluster.initial")
    cluster.set_setting("spare_firm_count", 64)
    cluster.start_nodes(*(node for node in NODES if node != SMALL_REPLICA))
    wait_until(lambda: cluster.get_status()["available"], "two replicas have read cluster.toml")
    start_with_initial_config(cluster)


def check_small_replica_serves_added_firm(cluster: Cluster) -> None:
    cluster.check_promises()
    cluster.wait_for_full_view()
    cluster.stop_nodes("replica-0")
    wait_until(lambda: cluster.run_command("submit", "--firm", FIRM_COUNT,
                                           stdin="order\n").returncode == 0,
               f"firm {FIRM_COUNT} commits through {SMALL_REPLICA}")
    cluster.check_nodes_are_running()


def test_running_replica_makes_room_for_an_added_firm(cluster: Cluster) -> None:
    start_cluster(cluster)
    # `add-firm` refuses if this replica is among the first two that answer.
    cluster.nodes[SMALL_REPLICA].send_signal(signal.SIGSTOP)
    cluster.read_output("add-firm")
    cluster.nodes[SMALL_REPLICA].send_signal(signal.SIGCONT)
    cluster.commit_orders(20, firm=FIRM_COUNT)
    check_small_replica_serves_added_firm(cluster)


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("stop_method", ["stop_nodes", "kill_nodes"])
def test_replica_with_an_outdated_config_makes_room(cluster: Cluster, stop_method: str) -> None:
    """The first start fetches the firm's entries. The second finds them in its own files."""
    start_cluster(cluster)
    cluster.stop_nodes(SMALL_REPLICA)
    cluster.read_output("add-firm")
    cluster.commit_orders(20, firm=FIRM_COUNT)
    start_with_initial_config(cluster)
    getattr(cluster, stop_method)(SMALL_REPLICA)
    start_with_initial_config(cluster)
    check_small_replica_serves_added_firm(cluster)
