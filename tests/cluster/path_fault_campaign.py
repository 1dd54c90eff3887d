"""How long orders wait after a network fault has ended. `make campaign` runs it."""

import time
from pathlib import Path

import numpy as np
import pytest

from harness.cluster import NODES, Cluster
from harness.load_record import ORDER_TYPE, Status, read_records
from harness.network import CLIENT_HOST, NODE_HOSTS, Network, get_address
from harness.rejoining import start_nodes
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])

FIRM_COUNT = 20


def start_load(cluster: Cluster, network: Network, path: Path) -> None:
    cluster.read_output("init", "--firms", FIRM_COUNT, "--transport", cluster.transport, "--hosts",
                        ",".join(map(get_address, NODE_HOSTS)), "--base-port", 7400,
                        "--colocate-memnodes", "--set=operator_transport=shm")
    cluster.register_cluster_id()
    start_nodes(cluster, network, *NODES)
    cluster.wait_for_full_view()
    client = cluster.start_process("record_load", [
        cluster.bin_directory / "record_load", cluster.directory, "--output", path, "--rate", 1000,
        "--firms", FIRM_COUNT])
    wait_until(lambda: "ready" in client.read_stderr(), "every session is open")
    time.sleep(1)


def measure_max_wait_seconds(path: Path, start_time_ns: int) -> float:
    """Until now, and not counting any wait before `start_time_ns`."""
    end_time_ns = time.time_ns()
    orders = read_records(path, ORDER_TYPE)
    orders = orders[np.isin(orders["status"], [Status.SENT, Status.COMMITTED])]
    outcome_times_ns = np.where(orders["status"] == Status.SENT, end_time_ns,
                                orders["outcome_time_ns"])
    assert np.max(orders["submit_time_ns"]) > start_time_ns
    return int(np.max(outcome_times_ns - np.maximum(orders["submit_time_ns"], start_time_ns))) / 1e9


@pytest.mark.parametrize("host", NODE_HOSTS)
def test_host_whose_mtu_was_small_replaces_a_failed_one(
        cluster: Cluster, network: Network, tmp_path: Path, host: int) -> None:
    path = tmp_path / "firms.sent"
    start_load(cluster, network, path)
    network.set_mtu(host, 300)
    time.sleep(3)
    network.set_mtu(host, 1500)
    time.sleep(0.5)
    network.isolate_host((host + 1) % len(NODE_HOSTS))
    fault_time_ns = time.time_ns()
    time.sleep(3)
    assert measure_max_wait_seconds(path, fault_time_ns) <= 1


def test_orders_commit_soon_after_a_cut_of_the_clients_links(
        cluster: Cluster, network: Network, tmp_path: Path) -> None:
    path = tmp_path / "firms.sent"
    start_load(cluster, network, path)
    for _ in range(8):
        network.isolate_host(CLIENT_HOST)
        time.sleep(1.3)
        network.heal()
        repair_time_ns = time.time_ns()
        time.sleep(2)
        assert measure_max_wait_seconds(path, repair_time_ns) <= 0.45
