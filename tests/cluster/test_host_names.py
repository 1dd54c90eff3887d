"""Clusters whose hosts are names, with a private /etc/hosts and name server for each host."""

from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.network import ALL_HOSTS, CLIENT_HOST, NODE_HOSTS, Network, get_address
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])

SILENT_NAME_SERVER = """
import signal, socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
print("ready", flush=True)
signal.pause()
"""
MOUNT_FILES = ('mount --bind "$0" /etc/hosts && mount --bind "$1" /etc/resolv.conf && shift && '
               'exec "$@"')


class NamedHosts:
    """The lookup of a name that is not in a host's file lasts longer than any test."""

    def __init__(self, cluster: Cluster, network: Network, directory: Path) -> None:
        self._cluster, self._network, self._directory = cluster, network, directory
        (directory / "resolv.conf").write_text(
            "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
        for host in ALL_HOSTS:
            self.write_names(host, {other: get_address(other) for other in NODE_HOSTS})
            self.enter_host(host)
            server = cluster.start_process("names", ["/usr/bin/python3", "-c", SILENT_NAME_SERVER])
            wait_until(server.read_stdout, "the name server listens")

    def write_names(self, host: int, addresses: dict[int, str]) -> None:
        (self._directory / f"hosts-{host}").write_text(
            "".join(f"{address} host{other}\n" for other, address in addresses.items()))

    def enter_host(self, host: int) -> None:
        self._cluster.command_prefix = [
            *self._network.get_command_prefix(host), "unshare", "--mount", "sh", "-c",
            MOUNT_FILES, str(self._directory / f"hosts-{host}"),
            str(self._directory / "resolv.conf")]

    def start_nodes(self, *nodes: str) -> None:
        for node in nodes:
            self.enter_host(int(node[-1]))
            self._cluster.start_nodes(node)
        self.enter_host(CLIENT_HOST)


@pytest.fixture
def hosts(cluster: Cluster, network: Network, tmp_path: Path) -> NamedHosts:
    cluster.initialize("--hosts", "host0,host1,host2", "--colocate-memnodes", "--base-port", 7400,
                       operator_transport="shm", subscriber_transport="shm")
    return NamedHosts(cluster, network, tmp_path)


def test_hosts_that_map_their_own_name_to_loopback(cluster: Cluster, hosts: NamedHosts) -> None:
    for host in NODE_HOSTS:
        hosts.write_names(host, {other: "127.0.1.1" if other == host else get_address(other)
                                 for other in NODE_HOSTS})
    hosts.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(5000)


def test_a_name_that_does_not_resolve_delays_no_other(cluster: Cluster, hosts: NamedHosts) -> None:
    for host in (1, 2, CLIENT_HOST):
        hosts.write_names(host, {other: get_address(other) for other in (1, 2)})
    hosts.start_nodes(*(node for node in NODES if not node.endswith("0")))
    cluster.commit_orders(10)


def test_links_return_while_no_name_resolves(cluster: Cluster, hosts: NamedHosts) -> None:
    hosts.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for host in (1, 2):
        hosts.write_names(host, {})
    cluster.kill_nodes("replica-0")
    hosts.start_nodes("replica-0")
    cluster.wait_for_full_view()


@pytest.mark.parametrize("first_address", ["::1", "127.0.0.2", get_address(CLIENT_HOST)])
def test_nodes_listen_on_every_local_address_of_their_name(
        cluster: Cluster, hosts: NamedHosts, tmp_path: Path, first_address: str) -> None:
    """Only a node's own host knows `first_address`. The last one is not local there."""
    for host in NODE_HOSTS:
        path = tmp_path / f"hosts-{host}"
        path.write_text(f"{first_address} host{host}\n{path.read_text()}")
    hosts.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(100)
