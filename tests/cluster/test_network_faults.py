"""Partitions and packet loss between hosts in network namespaces."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import NODES, Cluster
from harness.load import run_checked_load
from harness.network import ALL_HOSTS, CLIENT_HOST, NODE_HOSTS, Network, get_address
from harness.rejoining import start_nodes
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network", "xdp"])


def start_cluster(cluster: Cluster, network: Network, **settings: object) -> None:
    """`status` and `tail` use shared memory, so they see every host during a partition.

    The firms share a host, whose device only one of them could have for XDP.
    """
    cluster.initialize("--hosts", ",".join(map(get_address, NODE_HOSTS)), "--base-port", 7400,
                       "--colocate-memnodes", operator_transport="shm",
                       subscriber_transport="shm", firm_transport="network", **settings)
    start_nodes(cluster, network, *NODES)
    cluster.wait_for_full_view()


def count_connections(network: Network, host: int, peer: int) -> int:
    command = ["ss", "-Htn", "state", "established", "dst", get_address(peer)]
    return len(subprocess.check_output(network.get_command_prefix(host) + command).splitlines())


def test_isolated_leader_is_replaced_and_returns(cluster: Cluster, network: Network) -> None:
    start_cluster(cluster, network)
    with run_checked_load(cluster) as load:
        leader = cluster.find_leader()
        network.isolate_host(leader)
        load.wait_for_commits()
        wait_until(lambda: all(count_connections(network, leader, peer) == 0
                               and count_connections(network, peer, leader) == 0
                               for peer in set(ALL_HOSTS) - {leader}),
                   "both ends have detected that their connections are dead")
        network.heal()
        cluster.wait_for_full_view()


@pytest.mark.parametrize("is_leader_the_source", [True, False])
def test_one_way_partition(cluster: Cluster, network: Network, is_leader_the_source: bool) -> None:
    start_cluster(cluster, network)
    with run_checked_load(cluster) as load:
        hosts = [cluster.find_leader()]
        hosts.append((hosts[0] + 1) % len(NODE_HOSTS))
        network.block_direction(*(hosts if is_leader_the_source else reversed(hosts)))
        load.wait_for_commits()
        network.heal()
        cluster.wait_for_full_view()


def test_all_hosts_cut_off_refuse_and_resume(cluster: Cluster, network: Network) -> None:
    start_cluster(cluster, network)
    with run_checked_load(cluster):
        for host in NODE_HOSTS:
            network.block_direction(host, (host + 1) % len(NODE_HOSTS))
        wait_until(lambda: not cluster.get_status()["available"], "the cluster is unavailable")
        submitter = cluster.start_submitter(firm=1, timeout_seconds=1.5)
        submitter.send_orders(5)
        assert submitter.finish() == 1
        assert submitter.count_outcomes("refused") == 5
        network.heal()
        cluster.wait_for_full_view()


def test_host_loses_power_without_closing_its_connections(cluster: Cluster,
                                                          network: Network) -> None:
    start_cluster(cluster, network)
    with run_checked_load(cluster) as load:
        host = cluster.find_leader()
        nodes = (f"replica-{host}", f"memnode-{host}")
        network.isolate_host(host)
        cluster.cut_power(*nodes)
        load.wait_for_commits()
        start_nodes(cluster, network, *nodes)
        network.heal()
        cluster.wait_for_full_view()


@pytest.mark.parametrize("network_path", ["datagrams", "tcp"])
def test_large_orders_with_one_percent_loss(cluster: Cluster, network: Network,
                                            network_path: str) -> None:
    start_cluster(cluster, network, network_path=network_path)
    with run_checked_load(cluster):
        for host in ALL_HOSTS:
            network.drop_packets(host, "numgen random mod 100 == 0")
        cluster.commit_orders(2000, payload_size=4096)


def test_udp_blocked_under_load(cluster: Cluster, network: Network) -> None:
    start_cluster(cluster, network)
    with run_checked_load(cluster):
        for host in ALL_HOSTS:
            network.drop_packets(host, "ip protocol udp")
        cluster.commit_orders(2000)


def test_saturated_client_link_carries_few_resends(cluster: Cluster, network: Network) -> None:
    order_count, payload_size = 64, 4096
    start_cluster(cluster, network)
    network.limit_bandwidth(CLIENT_HOST, megabits_per_second=8)
    submitters = [cluster.start_submitter(firm) for firm in range(4)]
    with ThreadPoolExecutor(len(submitters)) as executor:
        for submitter in submitters:
            executor.submit(submitter.send_orders, order_count, payload_size)
    for submitter in submitters:
        assert submitter.finish() == 0
        assert submitter.count_outcomes("committed") == order_count
    payload_bytes = len(NODE_HOSTS) * len(submitters) * order_count * payload_size
    # An order may leave as a datagram, in the stream, and signed when one link is behind.
    assert network.count_sent_bytes(CLIENT_HOST) / payload_bytes < 6
    cluster.check_promises()
