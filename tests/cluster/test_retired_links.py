"""The nodes close the membership links of a retired key, which then blocks no successor."""

import pytest

from harness.administration import copy_credentials, replace_node
from harness.cluster import MEMNODES, REPLICAS, Cluster
from harness.process import Process
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])


def start_holders(cluster: Cluster, identity: str, nodes: tuple[str, ...],
                  link_count: int) -> list[Process]:
    directory = copy_credentials(cluster, f"holder-{identity}")
    program = cluster.bin_directory / "hold_membership_links"
    holders = [cluster.start_process("holder", [program, directory, identity, node, link_count])
               for node in nodes]
    wait_until(lambda: all("open" in holder.read_stdout() for holder in holders),
               f"{identity} has {link_count} links to each node")
    return holders


def test_rotated_and_revoked_keys_lose_their_links(cluster: Cluster) -> None:
    cluster.start()
    holders = [*start_holders(cluster, "firm-0", REPLICAS, 64),
               *start_holders(cluster, "firm-1", REPLICAS[:1], 1),
               *start_holders(cluster, "operator-0", (REPLICAS[0], MEMNODES[0]), 1)]
    for command in [("rotate-key", "firm-0"), ("revoke-firm", "--firm=1"),
                    ("rotate-key", "operator-0")]:
        cluster.read_output(*command)
    assert [holder.wait_for_exit() for holder in holders] == [0] * len(holders)
    cluster.commit_orders(1, firm=0)


def test_replaced_replica_loses_its_links(cluster: Cluster) -> None:
    cluster.start()
    cluster.stop_nodes("replica-2")
    holders = start_holders(cluster, "replica-2", MEMNODES, 64)
    replace_node(cluster, "replica-2")
    assert [holder.wait_for_exit() for holder in holders] == [0] * len(holders)
