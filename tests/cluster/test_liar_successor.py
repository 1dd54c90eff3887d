"""A correct replica follows a liar that has misused its register on one memory node."""

import signal

import pytest

from harness.adversary import start_with_adversary
from harness.cluster import Cluster
from harness.waiting import wait_until


def count_refusals(cluster: Cluster) -> int:
    return int(cluster.get_status()["memnodes"][0]["requests"]["replica-0"]["refused"])


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_memory_node_that_a_liar_raised_answers_its_successor(cluster: Cluster,
                                                              durability: str) -> None:
    cluster.initialize(durability=durability)
    liar = start_with_adversary(cluster, 0, "raise-one-epoch", 0)
    liar.send_signal(signal.SIGUSR1)
    wait_until(lambda: count_refusals(cluster) > 0, "the liar has exceeded its rate of raises")
    cluster.stop_nodes("replica-0", "memnode-0")
    cluster.start_nodes("replica-0")
    cluster.wait_for_full_view()

    cluster.start_nodes("memnode-0")
    wait_until(lambda: "because a memory node refused" in cluster.nodes["replica-0"].read_stderr(),
               "the replica takes a new epoch")
    cluster.read_output("wait-healthy")
    # The pair and the restart both need the answers of memnode-0.
    cluster.kill_nodes("memnode-1", "replica-2")
    cluster.commit_orders(10)
    cluster.kill_nodes("replica-0")
    cluster.start_nodes("replica-0")
    cluster.commit_orders(10)
