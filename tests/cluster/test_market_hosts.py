"""A market on several hosts, each in a network namespace and with its own bundle."""

import json
import os
import shlex
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from harness.checker import find_violations
from harness.cluster import Cluster
from harness.hosts import SETTINGS, list_children
from harness.market import Market, read_config
from harness.network import CLIENT_HOST, Network, get_address
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])

HOSTS = (0, 1, 2, 4)
EXTRA_HOST = 5
PARTITIONS = range(3)
# It has seats of the partitions 1 and 2.
LOST_HOST = 4


def format_hosts(*hosts: int) -> str:
    return ",".join(map(get_address, hosts))


def start_host(market: Market, network: Network, host: int, bundle: Path,
               *arguments: object, name: str = "") -> None:
    cluster, name = market.cluster, name or bundle.name
    cluster.nodes[name] = cluster.start_process("up", [
        *network.get_command_prefix(host), cluster.bin_directory / "slotlog", "up", bundle,
        *arguments])
    market.wait_until_ready(name)


def start_market(cluster: Cluster, network: Network, *arguments: object) -> Market:
    """The operator's commands run on the client's host."""
    network.add_hosts(LOST_HOST, EXTRA_HOST)
    script = cluster.directory.parent / "slotlog"
    command = shlex.join([*network.get_command_prefix(CLIENT_HOST), cluster.program])
    script.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    script.chmod(0o755)
    cluster.program = str(script)
    cluster.initialize("--partitions", len(PARTITIONS), "--hosts", format_hosts(*HOSTS),
                       "--colocate-memnodes", *arguments, **SETTINGS)
    market = Market(cluster)
    for partition in PARTITIONS:
        market.register_partition(partition)
    for host in HOSTS:
        start_host(market, network, host, get_bundle(cluster, host))
    cluster.wait_until_healthy()
    return market


def get_bundle(cluster: Cluster, host: int) -> Path:
    return cluster.directory / "bundles" / f"host-{get_address(host)}"


def destroy_host(cluster: Cluster, network: Network, host: int) -> None:
    network.disconnect_host(host)
    supervisor = cluster.nodes.pop(get_bundle(cluster, host).name)
    supervisor.pause()
    for pid in list_children(supervisor):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    supervisor.kill()


def check_loss_of_host(cluster: Cluster, network: Network, stream_rate: float) -> None:
    def list_partitions(key: str, value: object) -> list[int]:
        return [item["partition"] for item in cluster.get_status()["partitions"]
                if item[key] == value]

    market = start_market(cluster, network, "--spare-hosts", format_hosts(EXTRA_HOST))
    cluster.stream_rate = stream_rate
    submitters = [cluster.start_submitter(0, "--partition", partition,
                                          directory=cluster.directory / "bundles" / "firm-0")
                  for partition in PARTITIONS]
    for submitter in submitters:
        submitter.start_stream(payload_size=64)
        submitter.wait_for_commits()

    destroy_host(cluster, network, LOST_HOST)
    wait_until(lambda: list_partitions("healthy", False) == [1, 2], "two partitions are degraded")
    for submitter in submitters:
        submitter.wait_for_commits()
    start_host(market, network, EXTRA_HOST, cluster.directory / "bundles" / "spare-0")
    cluster.wait_until_healthy()
    assert list_partitions("membership_changes", 0) == [0]

    for partition, submitter in enumerate(submitters):
        submitter.wait_for_commits()
        assert submitter.finish() == 0
        assert submitter.count_outcomes("committed") == submitter.get_sent_count()
        index = submitter.read_outcomes()[-1]["index"]
        logs: dict[int, list[dict[str, Any]]] = {}

        def has_all_orders() -> bool:
            for replica_id in range(3):
                lines = cluster.read_output("tail", "--partition", partition, "--replica",
                                            replica_id, "--json").splitlines()
                logs[replica_id] = [json.loads(line) for line in lines]
            return all(len(log) >= index for log in logs.values())

        wait_until(has_all_orders, f"partition {partition} has three copies of index {index}")
        assert find_violations([submitter.get_session()], logs) == []
    for name, partitions in (("spare-0", [1, 2]), (get_bundle(cluster, 1).name, [0, 1])):
        result = cluster.run_command("verify", "--json",
                                     directory=cluster.directory / "bundles" / name)
        assert result.returncode == 0, result
        assert [item["partition"] for item in json.loads(result.stdout)["partitions"]] == partitions


def test_a_lost_host_affects_only_its_partitions_until_a_spare_replaces_it(
        cluster: Cluster, network: Network) -> None:
    # Nine replicas may share two cores. spare_campaign.py has the default rate.
    check_loss_of_host(cluster, network, stream_rate=200)


def test_an_operator_replaces_a_host_and_adds_a_partition(cluster: Cluster,
                                                          network: Network) -> None:
    market = start_market(cluster, network)
    destroy_host(cluster, network, LOST_HOST)
    for _ in range(2):
        report = market.read_json("replace-host", "--lost-host", get_address(LOST_HOST),
                                  "--host", get_address(EXTRA_HOST))
        assert [len(item["names"]) for item in report["partitions"]] == [0, 2, 2]
    start_host(market, network, EXTRA_HOST, Path(report["bundle"]))
    cluster.wait_until_healthy()

    market.read_json("suspend-firm", "--firm", 1)
    market.read_json("add-partition", "--partition", 3, "--hosts", format_hosts(0, 1, 2),
                     "--colocate-memnodes")
    market.register_partition(3)
    for host in range(3):
        start_host(market, network, host, get_bundle(cluster, host), "--partition", 3,
                   name=f"added-{host}")
    cluster.wait_until_healthy()
    market.wait_for_disagreements()
    assert market.submit_order(3, firm=0)


def test_placement_spreads_seats_and_leaders(cluster: Cluster) -> None:
    hosts = [f"host{number}" for number in range(24)]
    cluster.initialize("--partitions", 32, "--hosts", ",".join(hosts), "--colocate-memnodes",
                       "--spare-hosts", "spare0,spare1,spare2", "--base-port", 10000)
    replicas = [[address.split(":") for address in
                 read_config(cluster.directory, partition)["replica_addresses"]]
                for partition in range(32)]
    assert all(len({host for host, _ in seats}) == 3 for seats in replicas)
    assert len({port for seats in replicas for _, port in seats}) == 3 * 32
    for host in hosts:
        assert sum(seat[0] == host for seats in replicas for seat in seats) == 4
        assert sum(seats[0][0] == host for seats in replicas) in (1, 2)
