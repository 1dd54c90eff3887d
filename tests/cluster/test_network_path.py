"""The `network_path` setting."""

import subprocess

import pytest

from harness.cluster import Cluster
from harness.waiting import wait_until


@pytest.mark.parametrize("transport", ["network"])
def test_memnode_dials_without_udp_although_its_peer_offers_it(cluster: Cluster) -> None:
    cluster.initialize()
    cluster.start_nodes("memnode-1")
    wait_until(lambda: cluster.get_status()["memnodes"][1].get("ready"), "memnode-1 is ready")
    cluster.set_setting("network_path", "tcp")
    cluster.start_nodes("memnode-0")

    def has_udp_socket(node: str) -> bool:
        sockets = subprocess.check_output(["ss", "--udp", "--all", "--numeric", "--processes"])
        return f"pid={cluster.nodes[node].pid}," in sockets.decode()

    def is_link_established() -> bool:
        return bool(cluster.get_status()["memnodes"][0].get("awaited_memnodes") == [2])

    wait_until(is_link_established, "memnode-0 has an answer on the link that it dialed")
    assert has_udp_socket("memnode-1")
    assert not has_udp_socket("memnode-0")
