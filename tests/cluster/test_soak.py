"""A short run of bench/soak, and a check for leaked descriptors that does not depend on time."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.engines import start_engine, start_engines
from harness.gateway import Gateway
from harness.waiting import TIMEOUT_SECONDS, wait_until

SOAK_PATH = Path(__file__).parents[2] / "bench" / "soak" / "run_soak.py"
# These depend on the machine's speed, or on a longer run. The second test checks the descriptors.
SPEED_FAILURES = {"orders were refused", "memory grew", "descriptors grew", "latency drifted"}
CYCLE_COUNT = 10
# Those of a command that has just exited, which can be part of the first count.
MAX_TRANSIENT_DESCRIPTOR_COUNT = 4


@pytest.mark.parametrize("transport", ["shm"])
def test_soak_ends_with_equal_logs_and_engines(cluster: Cluster, tmp_path: Path) -> None:
    arguments = ("--rate 2000 --duration 6 --firms 4 --round-seconds 3 --fault-interval 2 "
                 "--faults wipe --set idle_mode=sleep --set write_ahead_buffer_bytes=16777216 "
                 "--set retention_bytes=262144 --set segment_bytes=65536 "
                 "--set checkpoint_interval_bytes=65536")
    result = subprocess.run(
        ["env", f"TMPDIR={tmp_path}", sys.executable, SOAK_PATH, *arguments.split(),
         "--bin-directory", cluster.bin_directory], capture_output=True, text=True)
    report = json.loads(result.stdout)
    assert set(report["failures"]) <= SPEED_FAILURES, result.stderr
    assert report["faults"]["wipe"] >= 1 and report["fills"] > 0


@pytest.mark.parametrize("transport", ["shm"])
def test_descriptors_return_after_clients_and_restarts(cluster: Cluster) -> None:
    cluster.start(retention_bytes=256 << 10, segment_bytes=64 << 10,
                  checkpoint_interval_bytes=64 << 10)
    engines = start_engines(cluster)
    gateway = Gateway(cluster)
    processes = [cluster.nodes["replica-0"], cluster.nodes["memnode-0"], engines[0],
                 gateway.process]

    def run_cycle() -> None:
        engines[1].kill()
        cluster.kill_nodes("replica-1")
        cluster.commit_orders(40, firm=1, payload_size=2000)
        cluster.start_nodes("replica-1")
        engines[1] = start_engine(cluster, 1)
        gateway.log_in(firm=0).close()
        # A full view would take longer, because the restarts lengthen the probation.
        cluster.read_output("wait-healthy", "--ignore", "replicas", "--timeout", TIMEOUT_SECONDS)

    # The processes open some files and links at their first use.
    for _ in range(2):
        run_cycle()
    # A leak of one descriptor per cycle reaches this limit.
    limits = [process.count_descriptors() + CYCLE_COUNT for process in processes]
    for _ in range(CYCLE_COUNT + MAX_TRANSIENT_DESCRIPTOR_COUNT):
        run_cycle()
    for process, limit in zip(processes, limits):
        wait_until(lambda: process.count_descriptors() < limit,
                   f"{process.name} has fewer than {limit} descriptors")
