"""The engines of the unit slotlog-market@ cannot read the replicas' data."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.market import Market
from harness.waiting import wait_until

REPOSITORY = Path(__file__).parents[2]


@pytest.mark.parametrize("transport", ["shm"])
def test_engines_run_without_the_data_directories(cluster: Cluster, tmp_path: Path) -> None:
    if subprocess.run(["unshare", "--map-current-user", "--mount", "true"]).returncode != 0:
        pytest.skip("the kernel refuses a user namespace")
    unit = (REPOSITORY / "deploy/systemd/slotlog-market@.service").read_text()
    [setting] = re.findall("(?m)^Environment=(.*)", unit)
    (tmp_path / setting.split("=")[1]).symlink_to(REPOSITORY / "scripts/hide_replica_data.sh")
    engine = tmp_path / "engine"
    engine.write_text(f'#!/bin/sh\nfind {cluster.directory} -path "*/replica-?/*" -type f '
                      f'>> {tmp_path}/files\nexec {cluster.bin_directory}/matching_engine "$@"\n')
    engine.chmod(0o755)

    market = Market(cluster)
    market.start(2)
    assert market.submit_order(1, 0)
    market.stop_partitions(0, 1)
    cluster.command_prefix = ["env", setting, f"STATE_DIRECTORY={cluster.directory}",
                              f"PATH={tmp_path}:/usr/bin:/bin"]
    cluster.nodes["up"] = cluster.start_command("up", "--engine", engine)
    wait_until(lambda: [engine["state"] for partition in cluster.get_status()["partitions"]
                        for engine in partition["engines"]] == ["running"] * 6, "the engines run")
    assert list(cluster.directory.glob("partition-1/replica-0/data/segments/*"))
    assert "/data/" not in (tmp_path / "files").read_text()
