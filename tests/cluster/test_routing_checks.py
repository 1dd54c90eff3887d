"""No key trades in two partitions, whatever interrupts, overlaps or precedes a close."""

import itertools
import json
import shutil
import signal
from pathlib import Path

import pytest

from harness.audit import assert_failure
from harness.cluster import NODES, Cluster
from harness.engines import start_engines, wait_for_states
from harness.market import Market, get_partition_directory, read_config
from harness.standby import copy_client_files, read_report, start_standby
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

# The process that a market's command runs for one partition, after its check has seen no move.
UNCHECKED = ("--for-market", "--partition")


@pytest.fixture
def market(cluster: Cluster) -> Market:
    return Market(cluster)


def copy_partition(market: Market, copy: Path, partition: int) -> None:
    index = market.read_log(partition)[-1]["index"]
    standby = start_standby(market.cluster, get_partition_directory(copy, partition),
                            "--partition", partition)
    wait_until(lambda: read_report(standby).get("durable_index", 0) >= index,
               f"the copy has index {index}")
    assert standby.terminate() == 0


def move_key(market: Market, partition: int) -> None:
    market.cluster.read_output("move-keys", "ACME", "--to", partition)


def close_day(market: Market) -> None:
    for step in ("halt", "close-day", "resume"):
        market.cluster.read_output(step)


def list_owners(market: Market, partition_count: int = 2) -> list[int]:
    return [market.read_json("routes", "ACME", "--partition", partition)["routes"]["ACME"]
            for partition in range(partition_count)]


def start_with_missed_move(market: Market, copy: Path) -> None:
    """The copy of partition 1 ends before ACME moved from it to partition 0."""
    market.start(2)
    assert list_owners(market) == [1, 1] and market.submit_order(1, 0)
    copy_partition(market, copy, 1)
    move_key(market, 0)
    close_day(market)


def check_late_partition(market: Market) -> None:
    """Partition 1 has missed the move, and trades only once it has given the key up."""
    assert not market.submit_order(1, 0)
    assert market.read_json("routes", "ACME")["routes"] == {"ACME": 0}
    for arguments in ([], ["--partition", 1]):
        assert_failure(market.cluster.run_command("resume", *arguments), 2,
                       "partition 1 has missed a close")
    market.cluster.read_output("close-day")
    market.cluster.read_output("resume")
    assert list_owners(market) == [0, 0] and market.submit_order(1, 0)
    market.wait_for_disagreements()


def test_close_applies_no_move_that_its_check_has_not_seen(market: Market) -> None:
    market.start(2)
    move_key(market, 0)
    assert_failure(market.cluster.run_command("close-day", *UNCHECKED, 0, "--day", 1), 1,
                   "keys have begun to move")
    assert_failure(market.cluster.run_command("close-day", "--partition", 0), 2, "is not halted")
    assert list_owners(market) == [1, 1]


def test_command_after_the_check_fails_the_close(market: Market) -> None:
    market.start(2)
    move_key(market, 0)
    market.cluster.read_output("halt")
    number = sum(entry["type"] == "administration" for entry in market.read_log(0)) + 1
    market.cluster.read_output("resume")
    assert_failure(market.cluster.run_command("close-day", *UNCHECKED, 0, "--day", 1,
                                              f"--checked-number={number}"), 1, "meanwhile")
    assert list_owners(market) == [1, 1]


def test_partition_that_missed_the_close_gets_no_order_and_no_resume(market: Market) -> None:
    cluster = market.cluster
    market.start(2)
    move_key(market, 0)
    cluster.read_output("halt")
    cluster.read_output("close-day", "--partition", 0)
    cluster.read_output("resume", "--partition", 0)
    assert_failure(cluster.run_command("resume", *UNCHECKED, 1), 1, "keys have begun to move")
    for _ in range(10):
        assert cluster.run_command("submit", "--firm", 0, "--key", "ACME", "--timeout",
                                   TIMEOUT_SECONDS / 2, stdin="order").returncode == 0
        assert market.read_json("routes", "ACME")["routes"] == {"ACME": 0}
    assert sum(entry["type"] == "order" for entry in market.read_log(0)) == 10
    assert_failure(cluster.run_command("close-day", "--wait"), 1, "day 1 is not closed")
    check_late_partition(market)


def test_recovered_partition_trades_only_after_a_comparison(market: Market) -> None:
    cluster = market.cluster
    market.start(2)
    assert market.submit_order(1, 0)
    market.stop_partitions(1)
    directory = get_partition_directory(cluster.directory, 1)
    backup = Path(shutil.copytree(directory / "replica-2", cluster.directory.parent / "backup"))
    market.start_partitions(1)
    move_key(market, 0)
    close_day(market)
    market.stop_partitions(1)
    for replica_id in range(3):
        shutil.rmtree(directory / f"replica-{replica_id}")
    backup.rename(directory / "replica-2")
    assert "starts halted" in cluster.read_output("recover", "--partition", 1, "--confirm")
    market.start_partitions(1)
    assert market.submit_order(0, 0)
    check_late_partition(market)

    market.stop_partitions(1)
    market.start_partitions(1)
    assert market.submit_order(1, 0)
    market.stop_partitions(1)
    assert "halted" not in cluster.read_output("recover", "--partition", 1, "--confirm")
    market.start_partitions(1)
    assert market.submit_order(1, 0)


@pytest.mark.parametrize("fault", ["is_unreachable", "lacks_operator_key"])
def test_rebuilt_partition_trades_only_after_a_comparison(market: Market, tmp_path: Path,
                                                          fault: str) -> None:
    cluster, copy, site = market.cluster, tmp_path / "copy", tmp_path / "second-site"
    start_with_missed_move(market, copy)
    market.stop_partitions(*((0, 1) if fault == "is_unreachable" else (1,)))
    key_path = Path("keys/operator-0.key")
    if fault == "lacks_operator_key":
        (cluster.directory / key_path).rename(tmp_path / key_path.name)
    result = cluster.run_command(
        "init", "--from-cluster", cluster.directory, "--partition", 1, "--from-archive",
        copy / "partition-1", "--colocate-memnodes", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3",
        directory=site)
    assert result.returncode == 0 and "starts halted" in result.stderr, result
    if fault == "lacks_operator_key":
        market.stop_partitions(0)
        (tmp_path / key_path.name).rename(site / key_path)
    for node in NODES:
        (cluster.directory / node).rename(site / node)
    cluster.directory = site
    market.start_partitions(1)
    assert_failure(cluster.run_command("resume", "--timeout", 3), 2, "partition 0 does not answer")
    market.start_partitions(0)
    check_late_partition(market)


def test_killed_init_leaves_no_market_with_an_open_late_partition(market: Market,
                                                                  tmp_path: Path) -> None:
    cluster, copy, site = market.cluster, tmp_path / "copy", tmp_path / "second-site"
    start_with_missed_move(market, copy)
    copy_partition(market, copy, 0)
    market.stop_partitions(0, 1)
    for fatal_operation in itertools.count(1, 13):
        shutil.rmtree(site, ignore_errors=True)
        exit_status = cluster.start_process("init", [
            "env", f"SLOTLOG_FATAL_OPERATION={fatal_operation}",
            f"LD_PRELOAD={cluster.bin_directory}/kill_at_operation.so", cluster.program, "init",
            site, "--from-cluster", cluster.directory, "--from-archive", copy]).wait_for_exit()
        if (site / "partition-1" / "cluster.toml").exists():
            config = read_config(site, 1)
            assert config.get("halted_generation") == config["generation"], fatal_operation
        if exit_status != -signal.SIGKILL:
            break
    assert exit_status == 0 and fatal_operation > 1
    cluster.directory = site
    market.start_partitions(0, 1)
    assert market.submit_order(0, 0)
    check_late_partition(market)


def test_copies_of_three_days_get_the_latest_table(market: Market, tmp_path: Path) -> None:
    cluster, copy = market.cluster, tmp_path / "copy"
    market.start(3)
    owner = list_owners(market, 1)[0]
    former_owner, third = (owner + 1) % 3, (owner + 2) % 3
    move_key(market, former_owner)
    copy_partition(market, copy, former_owner)
    close_day(market)
    move_key(market, owner)
    copy_partition(market, copy, third)
    close_day(market)
    copy_partition(market, copy, owner)
    market.stop_partitions(0, 1, 2)
    cluster.directory = copy_client_files(cluster.directory, tmp_path / "second-site", 3)
    key_path = (cluster.directory / "keys" / "operator-0.key").rename(tmp_path / "operator-0.key")
    cluster.read_output("promote", "--standby", copy)
    key_path.rename(cluster.directory / "keys" / "operator-0.key")
    market.start_partitions(0, 1, 2)
    assert [market.submit_order(partition, 0) for partition in (owner, third)] == [True, False]
    cluster.read_output("halt")
    market.stop_partitions(owner)
    assert_failure(cluster.run_command("close-day", "--timeout", 3), 2, "does not answer")
    market.start_partitions(owner)
    close_day(market)
    assert list_owners(market, 3) == [owner] * 3
    market.wait_for_disagreements()


def test_lost_partition_is_replaced_beside_a_late_one(market: Market, tmp_path: Path) -> None:
    cluster, copy = market.cluster, tmp_path / "copy"
    market.start(2)
    site = copy_client_files(cluster.directory, tmp_path / "second-site", 2)
    cluster.read_output("add-partition", "--partition", 2)
    market.start_partitions(2)
    copy_partition(market, copy, 1)
    move_key(market, 0)
    close_day(market)
    copy_partition(market, copy, 0)
    market.stop_partitions(0, 1, 2)
    cluster.directory = site
    cluster.read_output("promote", "--standby", copy, "--omit-missing-partitions")
    market.start_partitions(0, 1)
    cluster.read_output("add-partition", "--partition", 2, "--replace-lost")
    market.start_partitions(2)
    assert not market.submit_order(2, 0)
    check_late_partition(market)
    assert market.submit_order(2, 0)


@pytest.mark.parametrize("evidence", ["directory", "log"])
def test_first_partition_of_a_former_cluster_is_recovered_halted(cluster: Cluster, tmp_path: Path,
                                                                 evidence: str) -> None:
    cluster.start()
    cluster.commit_orders(1)
    cluster.stop_nodes(*reversed(NODES))
    backup = Path(shutil.copytree(cluster.directory, tmp_path / "backup"))
    cluster.start_nodes(*NODES)
    cluster.read_output("add-partition", "--partition", 1)
    cluster.stop_nodes(*reversed(NODES))
    if evidence == "directory":
        (cluster.directory / "partition-1").rename(backup / "partition-1")
        cluster.directory = backup
    else:
        shutil.rmtree(cluster.directory / "partition-1")
    excerpt = tmp_path / "excerpt"
    cluster.read_output("recover", "--partition", 0, "--export", excerpt)
    assert "starts halted" in cluster.run_command("recover", "--confirm", directory=excerpt).stdout
    cluster.read_output("recover", "--partition", 0, "--import", excerpt)
    assert cluster.read_config()["halted_generation"] == 2


def test_key_with_padding_is_refused(market: Market, tmp_path: Path) -> None:
    market.start(1)
    (tmp_path / "moves.csv").write_text('"ACME    ",0\n')
    for arguments in (["--file", tmp_path / "moves.csv"], [" ACME", "--to", 0]):
        assert_failure(market.cluster.run_command("move-keys", *arguments), 2, "with a space")
    market.cluster.read_output("move-keys", b"ACME ".hex(), "--hex", "--to", 0)
    assert json.loads(market.cluster.read_output("routes"))["moves"] == {"ACME ": 0}


def test_market_refuses_an_engine_that_checks_no_keys(market: Market) -> None:
    market.start(2)
    engine = market.cluster.start_process("engine", [
        market.cluster.bin_directory / "recording_engine", market.cluster.directory,
        "--replica", 0])
    assert engine.wait_for_exit() == 2 and "owns_key" in engine.read_stderr()


def test_cluster_whose_engines_check_no_keys_gets_no_partition(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster, "recording_engine")
    wait_for_states(cluster, *["running"] * 3)
    assert_failure(cluster.run_command("add-partition", "--partition", 1), 2, "owns_key")
    assert not (cluster.directory / "partition-1").exists()
