"""Promotions beside a liar, a partitioned old holder and crashes, for `make campaign`."""

import signal
import time

import pytest

from harness.adversary import BEHAVIORS
from harness.cluster import DEFAULT_STREAM_RATE, REPLICA_IDS, Cluster
from harness.hosts import (SPARE_TIMEOUT_SECONDS, Hosts, check_load, kill_spare, list_changes,
                           wait_for_promotion, wait_for_retirement, wait_for_spare)
from harness.network import Network
from harness.waiting import wait_until
from test_market_hosts import check_loss_of_host

on_network = pytest.mark.parametrize("transport", ["network"])


def start_liar(cluster: Cluster, hosts: Hosts, behavior: str) -> None:
    """Replica 0 lies from the return on."""
    cluster.stop_nodes("replica-0")
    liar = cluster.nodes["replica-0"] = cluster.start_process("replica-0", [
        cluster.bin_directory / "slotlog-adversary", hosts.get_directory(0), "--id", 0,
        "--behavior", behavior, "--censored-firm", 5])
    cluster.wait_until_healthy()
    liar.send_signal(signal.SIGUSR1)


@on_network
@pytest.mark.parametrize("behavior", BEHAVIORS)
def test_liar_costs_no_spare_until_it_is_lost(cluster: Cluster, behavior: str) -> None:
    """A memory node is lost while the replica lies. Then the operator fences the liar."""
    hosts = Hosts(cluster, spare_count=2)
    load = hosts.start_load()
    start_liar(cluster, hosts, behavior)
    cluster.kill_nodes("memnode-1")
    wait_for_spare(cluster, 0, seats=["memnode-1"])
    cluster.wait_for_memnodes()
    time.sleep(SPARE_TIMEOUT_SECONDS / 2)
    assert list_changes(cluster, 1) == [("replace_memnode", 1)]
    # The operator's new holder never starts, so a spare takes the seat.
    liar = cluster.nodes.pop("replica-0")
    cluster.read_output("replace-node", "replica-0", "--force")
    liar.kill()
    wait_for_spare(cluster, 0, seats=["memnode-1", "replica-0"])
    cluster.wait_until_healthy()
    check_load(cluster, load)


@on_network
@pytest.mark.parametrize("host_id", REPLICA_IDS)
@pytest.mark.parametrize("reaches_firms", [False, True])
def test_partitioned_host_returns(cluster: Cluster, network: Network, host_id: int,
                                  reaches_firms: bool) -> None:
    """The spare and the firms share a host. An old holder that reaches it learns of the changes."""
    hosts = Hosts(cluster, 1, True, network)
    load = hosts.start_load()
    old_holders = {node: cluster.nodes.pop(node) for node in hosts.list_nodes(host_id)}
    for other in set(REPLICA_IDS if reaches_firms else range(4)) - {host_id}:
        network.block_direction(host_id, other)
        network.block_direction(other, host_id)
    wait_for_promotion(cluster, 0, host_id)
    network.heal()
    assert old_holders.pop(f"engine-{host_id}").wait_for_exit() != 0
    cluster.nodes |= old_holders
    wait_for_retirement(cluster, *old_holders)
    hosts.destroy_host((host_id + 1) % 3)
    check_load(cluster, load, (host_id, (host_id + 2) % 3))


@on_network
def test_outage_of_the_whole_network_costs_no_spare(cluster: Cluster, network: Network) -> None:
    hosts = Hosts(cluster, 1, network=network)
    load = hosts.start_load()
    for host_id in REPLICA_IDS:
        network.isolate_host(host_id)
    time.sleep(4 * SPARE_TIMEOUT_SECONDS)
    network.heal()
    cluster.wait_until_healthy()
    time.sleep(SPARE_TIMEOUT_SECONDS)
    check_load(cluster, load, allows_refusals=True)
    assert list_changes(cluster, 0) == []


STEPS = ["change_membership", "change 1: begin_replica", "command 2 at",
         "change 2: finish_replica", "command 3 at", "change 3: replace_memnode"]


@on_network
@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("victim", ["replica-0", "memnode-2", "all", "spare", "spare for good"])
def test_crash_at_each_step(cluster: Cluster, step: str, victim: str) -> None:
    """`step` is what replica 0 has just logged. A crash of a second replica is an outage."""
    hosts = Hosts(cluster, spare_count=2)
    load = hosts.start_load()
    replica = cluster.nodes["replica-0"]
    hosts.destroy_host(1)
    wait_until(lambda: step in replica.read_stderr(), f"replica-0 logs '{step}'")
    if victim.startswith("spare"):
        kill_spare(cluster, 0)
        if victim == "spare":
            hosts.start_spare(0)
    else:
        nodes = [*hosts.list_nodes(0), *hosts.list_nodes(2)] if victim == "all" else [victim]
        cluster.kill_nodes(*nodes)
        hosts.start_nodes(*nodes)
    cluster.wait_until_healthy()
    hosts.destroy_host(2)
    check_load(cluster, load, (0, 1), allows_refusals=victim in ("replica-0", "memnode-2", "all"))


@on_network
def test_spare_replaces_a_host_of_a_market_under_load(cluster: Cluster, network: Network) -> None:
    check_loss_of_host(cluster, network, DEFAULT_STREAM_RATE)
