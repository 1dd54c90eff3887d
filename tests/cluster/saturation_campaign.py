"""More network clients than the replicas have cycles for. `make campaign` runs it."""

import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from harness.cluster import NODES, REPLICAS, Cluster
from harness.load_record import ORDER_TYPE, Status, read_records
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])

FIRM_COUNT = 2000
SHARD_COUNT = 4
LOAD_DURATION_NS = 10_000_000_000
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
