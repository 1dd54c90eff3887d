"""An extract, a command or a recovery that misses one partition of a market."""

import json
import shutil
from pathlib import Path

import pytest

from harness.audit import assert_failure
from harness.cluster import Cluster
from harness.market import Market
from harness.standby import copy_client_files

pytestmark = pytest.mark.parametrize("transport", ["shm"])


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
    assert_failure(result, 1, "partition 1")
    assert cluster.run_command("verify-export", extract_path, "--partition", 0,
                               directory=auditor_directory).returncode == 0

    text = extract_path.read_text().replace(',"partition_count":2', "")
    extract_path.write_text(text.replace('"version":3', '"version":1'))
    result = cluster.run_command("verify-export", extract_path, directory=auditor_directory)
    assert_failure(result, 1, "the proof was altered")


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


@pytest.mark.xfail(reason="neither the backup's log nor its directory shows the added partition",
                   raises=pytest.fail.Exception, strict=True)
def test_partition_0_from_before_an_addition_trades_no_moved_key(cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    market = Market(cluster)
    market.start(1)
    assert market.submit_order(0, firm=0)
    market.stop_partitions(0)
    backup_directory = Path(shutil.copytree(cluster.directory, tmp_path / "backup"))
    market.start_partitions(0)
    cluster.read_output("add-partition", "--partition", 1)
    market.start_partitions(1)
    cluster.read_output("move-keys", "ACME", "--to", 1)
    for command in ("halt", "close-day", "resume"):
        cluster.read_output(command)
    assert market.read_json("routes", "ACME", "--partition", 1)["routes"] == {"ACME": 1}
    market.stop_partitions(0)

    cluster.directory = backup_directory
    cluster.read_output("recover", "--confirm")
    market.start_partitions(0)
    result = cluster.run_command("submit", "--firm", 0, "--key", "ACME", stdin="order\n")
    if result.returncode == 0:
        pytest.fail("partition 0 has committed an order for a key of partition 1")
