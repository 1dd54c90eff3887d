"""More load than the links or the replicas' cores can carry. `make campaign` runs it."""

import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from harness.cluster import NODES, REPLICAS, Cluster
from harness.load_record import ORDER_TYPE, Status, read_records
from harness.network import CLIENT_HOST, NODE_HOSTS, Network, get_address
from harness.process import Process
from harness.rejoining import start_nodes
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])

FIRM_COUNT = 2000
SHARD_COUNT = 4
LOAD_DURATION_NS = 10_000_000_000
SATURATION_DURATION_NS = 5_000_000_000
MAX_LATENCY_NS = 1_000_000_000


class UnservedOrderError(AssertionError):
    pass


@pytest.mark.xfail(reason="nothing limits the load of all clients together",
                   raises=UnservedOrderError, strict=True)
def test_replicas_on_one_core_serve_2000_clients(cluster: Cluster, tmp_path: Path) -> None:
    cluster.read_output("init", "--firms", FIRM_COUNT, "--transport", cluster.transport)
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    paths = [tmp_path / f"shard-{shard}.sent" for shard in range(SHARD_COUNT)]
    clients = [cluster.start_process("record_load", [
        cluster.bin_directory / "record_load", cluster.directory, "--output", path, "--rate",
        1_000_000, "--firms", FIRM_COUNT, "--shards", SHARD_COUNT, "--shard", shard])
        for shard, path in enumerate(paths)]
    wait_until(lambda: all("ready" in client.read_stderr() for client in clients),
               "every session is open")
    for replica in REPLICAS:
        subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid",
                        str(min(os.sched_getaffinity(0))), str(cluster.nodes[replica].pid)],
                       check=True, capture_output=True)
    start_time_ns = time.time_ns()
    time.sleep(LOAD_DURATION_NS / 1e9)
    end_time_ns = time.time_ns()
    for client in clients:
        client.kill()

    orders = np.concatenate([read_records(path, ORDER_TYPE) for path in paths])
    orders = orders[(orders["submit_time_ns"] >= start_time_ns)
                    & (orders["status"] != Status.WAITING)]
    outcome_times_ns = np.where(orders["status"] == Status.SENT, end_time_ns,
                                orders["outcome_time_ns"])
    max_latency_ns = int(np.max(outcome_times_ns - orders["submit_time_ns"]))
    refused_count = np.count_nonzero(orders["status"] == Status.REFUSED)
    if refused_count > 0 or max_latency_ns > MAX_LATENCY_NS:
        raise UnservedOrderError(f"expected refused_count 0 and max_latency_ns <= {MAX_LATENCY_NS},"
                                 f" got {refused_count} and {max_latency_ns}")


def count_view_changes(cluster: Cluster) -> int:
    return max(int(cluster.get_replica_status(replica_id)["view_change_count"])
               for replica_id in NODE_HOSTS)


def start_limited_cluster(cluster: Cluster, network: Network, hosts: tuple[int, ...],
                          megabits_per_second: int) -> None:
    cluster.read_output("init", "--firms", 100, "--transport", cluster.transport, "--hosts",
                        ",".join(map(get_address, NODE_HOSTS)), "--base-port", 7400,
                        "--colocate-memnodes", "--set=operator_transport=shm")
    cluster.register_cluster_id()
    start_nodes(cluster, network, *NODES)
    cluster.wait_for_full_view()
    for host in hosts:
        network.limit_bandwidth(host, megabits_per_second)


def start_firms(cluster: Cluster, path: Path, rate: int, shares_links: bool) -> Process:
    return cluster.start_process("record_load", [
        cluster.bin_directory / "record_load", cluster.directory, "--output", path, "--rate",
        rate, "--firms", 100, *(["--share-links"] if shares_links else [])])


def test_separate_clients_commit_on_links_too_slow_for_frequent_reports(
        cluster: Cluster, network: Network, tmp_path: Path) -> None:
    """A report to each client every 20 ms would take 7 Mbit/s."""
    path = tmp_path / "firms.sent"
    start_limited_cluster(cluster, network, NODE_HOSTS, 4)
    client = start_firms(cluster, path, 100, shares_links=False)
    wait_until(lambda: "ready" in client.read_stderr(), "every session is open")
    wait_until(
        lambda: np.count_nonzero(read_records(path, ORDER_TYPE)["status"] == Status.COMMITTED)
        >= 500, "500 orders have committed")
    client.kill()


@pytest.mark.parametrize("hosts, megabits_per_second, shares_links", [
    pytest.param((CLIENT_HOST,), 50, True, id="client_50-one_client"),
    pytest.param((CLIENT_HOST,), 50, False, id="client_50-client_per_firm"),
    pytest.param(NODE_HOSTS, 20, True, id="replicas_20-one_client"),
    pytest.param(NODE_HOSTS, 20, False, id="replicas_20-client_per_firm"),
    pytest.param(NODE_HOSTS, 4, True, id="replicas_4-one_client"),
    pytest.param(NODE_HOSTS, 4, False, id="replicas_4-client_per_firm",
                 marks=pytest.mark.xfail(reason="the first orders and their resends fill the links",
                                         raises=AssertionError, strict=True))])
def test_saturated_links_cause_only_back_pressure(
        cluster: Cluster, network: Network, tmp_path: Path, hosts: tuple[int, ...],
        megabits_per_second: int, shares_links: bool) -> None:
    path = tmp_path / "firms.sent"
    start_limited_cluster(cluster, network, hosts, megabits_per_second)
    client = start_firms(cluster, path, 50_000, shares_links)
    initial_count = count_view_changes(cluster)
    wait_until(lambda: "ready" in client.read_stderr(), "every session is open")
    initial_bytes = network.count_sent_bytes(CLIENT_HOST)
    time.sleep(SATURATION_DURATION_NS / 1e9)
    end_time_ns = time.time_ns()
    client.kill()
    view_change_count = count_view_changes(cluster) - initial_count

    orders = read_records(path, ORDER_TYPE)
    orders = orders[orders["status"] != Status.WAITING]
    latencies_ns = np.where(orders["status"] == Status.SENT, end_time_ns,
                            orders["outcome_time_ns"]) - orders["submit_time_ns"]
    committed_count = np.count_nonzero(orders["status"] == Status.COMMITTED)
    refused_count = np.count_nonzero(orders["status"] == Status.REFUSED)
    sent_bytes = network.count_sent_bytes(CLIENT_HOST) - initial_bytes
    print(f"{committed_count=} {refused_count=} {view_change_count=} "
          f"p50_ms={np.median(latencies_ns) / 1e6:.0f} max_ms={np.max(latencies_ns) / 1e6:.0f} "
          f"bytes_per_order={sent_bytes // max(committed_count, 1)}")
    assert (refused_count, view_change_count) == (0, 0)
    assert np.max(latencies_ns) <= MAX_LATENCY_NS
