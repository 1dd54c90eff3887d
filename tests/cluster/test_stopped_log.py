"""What `status` says while the log has stopped, and what does not stop it."""

import json
import time

import pytest

from harness.cluster import MEMNODES, REPLICAS, Cluster
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def test_status_reports_the_end_of_a_view_change_while_it_waits_for_a_hung_node(
        cluster: Cluster) -> None:
    cluster.start()

    def has_reported_the_next_view() -> bool:
        """A stalled host can delay the view change beyond the command's end."""
        cluster.wait_for_full_view()
        for node in (*MEMNODES[:2], REPLICAS[0]):
            cluster.nodes[node].pause()
        wait_until(lambda: not cluster.get_replica_status(1)["live"], "the view has stalled")
        status = cluster.start_command("status", "--json")
        time.sleep(0.3)
        for node in MEMNODES[:2]:
            cluster.nodes[node].resume()
        assert status.wait_for_exit() == 0
        cluster.nodes[REPLICAS[0]].resume()
        return bool(json.loads(status.read_stdout())["available"])

    wait_until(has_reported_the_next_view, "status reports the view that began during its query")


def test_full_view_without_two_memory_nodes_commits_after_a_pause(cluster: Cluster) -> None:
    """The long timeout keeps the host's own pauses from ending the view beforehand."""
    cluster.start(minimum_failure_timeout_us=500_000)
    leader = cluster.find_leader()
    for node in MEMNODES[:2]:
        cluster.nodes[node].pause()
    cluster.nodes[REPLICAS[(leader + 1) % 3]].pause()
    wait_until(lambda: "two memory nodes" in cluster.get_replica_status(leader)["reason"],
               "the leader names the cause")
    cluster.nodes[REPLICAS[(leader + 1) % 3]].resume()
    wait_until(lambda: cluster.get_status()["available"], "the view continues")
    cluster.commit_orders(3)
    for node in MEMNODES[:2]:
        cluster.nodes[node].resume()
    cluster.check_promises()
