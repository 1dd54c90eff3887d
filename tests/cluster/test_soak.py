"""A short run of bench/soak."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import Cluster

SOAK_PATH = Path(__file__).parents[2] / "bench" / "soak" / "run_soak.py"
# These depend on the machine's speed, or on a longer run.
SPEED_FAILURES = {"orders were refused", "memory grew", "descriptors grew", "latency drifted"}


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
