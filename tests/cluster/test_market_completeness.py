"""A market's result covers every partition, or says that it does not."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.audit import assert_failure, format_time
from harness.cluster import Cluster
from harness.market import Market, list_failed_partitions, read_config
from harness.standby import copy_client_files, start_standby
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])


def export_orders(market: Market, firm: int, path: Path) -> dict[str, object]:
    return market.read_json("export", "--firm", firm, "--output", path, "--orders-only")


def test_following_a_market_ends_with_any_partition(cluster: Cluster) -> None:
    market = Market(cluster)
    market.start(2)
    assert market.submit_order(1, 0)
    tail = cluster.start_command("tail", "--quorum", "--follow")
    wait_until(lambda: "partition 1: " in tail.read_stdout(), "tail reads partition 1")
    market.stop_partitions(1)
    cluster.read_output("recover", "--partition", 1, "--confirm")
    market.start_partitions(1)
    assert tail.wait_for_exit() == 1
    assert "error: partition 1: " in tail.read_stderr()


def test_the_extracts_of_a_market_are_of_one_firm_and_range(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    market, path = Market(cluster), tmp_path / "extract"
    market.start(2)
    assert market.submit_order(0, 0) and market.submit_order(1, 0)
    export_orders(market, 1, tmp_path / "other")
    assert export_orders(market, 0, path)["order_count"] == 2
    report = market.read_json("verify-export", path)
    assert report["order_count"] == 2
    assert report["until"] == min(partition["until"] for partition in report["partitions"])
    assert market.submit_order(0, 0)
    cluster.read_output("export", "--partition", 0, "--firm", 0, "--output", path, "--orders-only",
                        "--since", format_time(market.read_log(0)[-1]["timestamp_ns"]))
    assert_failure(cluster.run_command("verify-export", path), 1, "its extract is of firm 0 from")
    shutil.copy(tmp_path / "other.partition-1", tmp_path / "extract.partition-1")
    result = cluster.run_command("verify-export", path)
    assert_failure(result, 1, "its extract is of firm 1")
    assert list_failed_partitions(result) == [1] and "verified" not in json.loads(result.stdout)


def test_export_fails_while_a_partition_has_no_entry_in_the_range(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    market, path = Market(cluster), tmp_path / "extract"
    market.start(2)
    assert market.submit_order(1, 0)
    since = format_time(market.read_log(1)[-1]["timestamp_ns"] + 1)
    export = ["export", "--firm", 0, "--output", path, "--orders-only", "--since", since]
    assert market.submit_order(0, 0)
    assert_failure(cluster.run_command(*export), 1, "once an idle log has a later one")
    assert market.submit_order(1, 0)
    cluster.read_output(*export)
    assert market.read_json("verify-export", path)["verified"]


def test_a_spare_imports_the_recovery_of_every_partition(cluster: Cluster, tmp_path: Path) -> None:
    market = Market(cluster)
    market.start(2)
    cluster.read_output("add-spare", "--address=127.0.0.20:9")
    spare = Path(shutil.copytree(cluster.directory / "bundles" / "spare-0", tmp_path / "spare"))
    market.stop_partitions(0, 1)
    excerpts = tmp_path / "excerpts"
    cluster.read_output("recover", "--export", excerpts)
    for directory, arguments in ((excerpts, ["--confirm"]), (spare, ["--import", excerpts])):
        result = cluster.run_command("recover", *arguments, directory=directory)
        assert result.returncode == 0, result
    assert [read_config(spare, partition)["generation"] for partition in (0, 1)] == [2, 2]


@pytest.mark.parametrize("partition_count", [1, 2])
def test_an_extract_of_a_partition_that_the_directory_lacks_is_reported(
        cluster: Cluster, tmp_path: Path, partition_count: int) -> None:
    market = Market(cluster)
    market.start(partition_count)
    auditor = copy_client_files(cluster.directory, tmp_path / "auditor", partition_count)
    cluster.read_output("add-partition", "--partition", partition_count)
    market.start_partitions(partition_count)
    assert all(market.submit_order(partition, 0) for partition in range(partition_count + 1))
    export_orders(market, 0, tmp_path / "extract")
    result = cluster.run_command("verify-export", tmp_path / "extract", directory=auditor)
    assert_failure(result, 1, f"lacks partition {partition_count}")


def test_an_archive_shows_a_partition_that_the_directory_lacks(cluster: Cluster,
                                                               tmp_path: Path) -> None:
    market, archive = Market(cluster), tmp_path / "archive"
    market.start(1)
    auditor = copy_client_files(cluster.directory, tmp_path / "auditor")
    cluster.read_output("add-partition", "--partition", 1)
    market.stop_partitions(0)
    shutil.copytree(cluster.get_data_directory("replica-0") / "segments", archive)
    assert_failure(cluster.run_command("verify", "--archive", archive, directory=auditor), 2,
                   "lacks partition 1")
    standby = start_standby(cluster, tmp_path / "copy", directory=auditor)
    wait_until(lambda: "it is unknown whether the market has a partition" in standby.read_stderr(),
               "the standby warns")


def test_a_service_logs_every_line_and_restarts_a_partition_with_bad_input(cluster: Cluster,
                                                                           tmp_path: Path) -> None:
    market, copy = Market(cluster), tmp_path / "copy"
    market.start(2)
    assert market.submit_order(1, 0)
    (copy / "partition-1").mkdir(parents=True)
    state_path = shutil.copy(cluster.get_data_directory("replica-0") / "state",
                             copy / "partition-1")
    standby = start_standby(cluster, copy)
    wait_until(lambda: "partition 1: error: " in standby.read_stderr(), "the error is logged")
    Path(state_path).unlink()
    wait_until(lambda: '{"partition": 1,' in standby.read_stdout(), "partition 1 is copied")


def test_readers_without_a_directory_cover_every_partition(cluster: Cluster,
                                                           tmp_path: Path) -> None:
    market, copy = Market(cluster), tmp_path / "copy"
    market.start(2)
    assert market.submit_order(0, 0, "first") and market.submit_order(1, 0, "second")
    market.stop_partitions(0, 1)
    for name in (".", "partition-1"):
        shutil.copytree(cluster.directory / name / "replica-0/data/segments",
                        copy / name / "segments")
    output = subprocess.check_output(
        [cluster.program, "tail", "--archive", copy, "--ignore-later-recoveries"], text=True)
    assert "first" in output and "second" in output
    assert cluster.run_command("verify", directory=copy).returncode == 0
    [segment] = (copy / "partition-1/segments").glob("*.segment")
    segment.write_bytes(segment.read_bytes().replace(b"second", b"SECOND"))
    assert list_failed_partitions(cluster.run_command("verify", directory=copy)) == [1]


@pytest.mark.parametrize("partition_count", [1, 2])
def test_a_service_outlives_a_full_disk_for_its_output(cluster: Cluster, tmp_path: Path,
                                                       partition_count: int) -> None:
    Market(cluster).start(partition_count)
    cluster.command_prefix = ["sh", "-c", 'exec "$@" >/dev/full', "sh"]
    services = [start_standby(cluster, tmp_path / "copy")]
    if partition_count > 1:
        services.append(cluster.start_command("gateway", "--port", 0))
    cluster.command_prefix = []
    for service in services:
        wait_until(lambda: "write to stdout" in service.read_stderr(), "a write fails")
        assert service.terminate() == 0


def test_every_host_gets_the_configuration_of_an_added_partition(cluster: Cluster) -> None:
    market = Market(cluster)
    market.start(1, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--colocate-memnodes")
    cluster.read_output("add-partition", "--partition", 1, "--hosts",
                        "127.0.0.4,127.0.0.5,127.0.0.6", "--colocate-memnodes")
    expected = (cluster.directory / "partition-1/cluster.toml").read_text()
    bundles = list((cluster.directory / "bundles").glob("host-*"))
    assert len(bundles) == 6
    assert all((bundle / "partition-1/cluster.toml").read_text() == expected for bundle in bundles)
