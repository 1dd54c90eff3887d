"""An extract or a command that misses one partition of a market."""

import json
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.market import Market
from harness.standby import copy_client_files

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.xfail(reason="an extract does not state the partition count",
                   raises=pytest.fail.Exception, strict=True)
def test_verify_export_fails_without_the_file_of_an_added_partition(cluster: Cluster,
                                                                    tmp_path: Path) -> None:
    market, extract_path = Market(cluster), tmp_path / "extract"
    market.start(1)
    auditor_directory = copy_client_files(cluster.directory, tmp_path / "auditor")
    cluster.read_output("add-partition", "--partition", 1)
    market.start_partitions(1)
    assert market.submit_order(0, firm=0) and market.submit_order(1, firm=0)
    report = market.read_json("export", "--firm", 0, "--output", extract_path, "--orders-only")
    assert report["order_count"] == 2
    (tmp_path / "extract.partition-1").unlink()
    result = cluster.run_command("verify-export", extract_path, directory=auditor_directory)
    if result.returncode == 0:
        pytest.fail(f"verify-export passes an extract without partition 1: {result.stdout}")


@pytest.mark.xfail(reason="nothing completes a command for a partition that was down",
                   raises=pytest.fail.Exception, strict=True)
def test_suspension_applies_to_a_partition_that_was_down(cluster: Cluster) -> None:
    market = Market(cluster)
    market.start(2)
    market.stop_partitions(1)
    market.run_incomplete(1, "suspend-firm", "--firm", 3)
    result = cluster.run_command("submit", "--partition", 0, "--firm", 3, stdin="order\n")
    assert "suspended" in json.loads(result.stdout)["reason"]
    market.start_partitions(1)
    assert market.submit_order(1, firm=0)
    if market.submit_order(1, firm=3):
        pytest.fail("suspended firm 3 has committed an order in partition 1")
