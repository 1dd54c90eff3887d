"""A liar that repeats a lagging replica's answers makes no command succeed with them."""

import json
import shutil
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.audit import assert_failure, link_replica_to_fork, parse_entries, start_fork
from harness.cluster import MEMNODES, NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.standby import read_report, start_standby, wait_for_reports, wait_until_copied
from harness.storage import wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def deceived_directory(cluster: Cluster, tmp_path: Path) -> Iterator[Path]:
    """In it, replica 1 is current. The other two lack the second day and a suspension.

    Replica 0 lies: it belongs to a running copy of the cluster. Replica 2 reaches no other node.
    """
    cluster.start()
    cluster.commit_orders(10)
    cluster.read_output("close-day")
    cluster.check_promises()
    cluster.stop_nodes(*reversed(NODES))
    with ExitStack() as copies:
        isolated = Cluster(cluster.bin_directory, tmp_path / "isolated", cluster.transport)
        shutil.copytree(cluster.directory, isolated.directory)
        copies.callback(isolated.release_resources, keeps_files=False)
        isolated.start_nodes("replica-2")
        fork = start_fork(cluster, tmp_path / "fork")
        copies.callback(fork.release_resources, keeps_files=False)
        cluster.start_nodes(*NODES[:-1])
        wait_until(lambda: cluster.get_status()["available"], "a pair commits")
        cluster.commit_orders(10)
        cluster.read_output("suspend-firm", "--firm", 0)
        cluster.read_output("close-day")
        directory = tmp_path / "deceived"
        link_replica_to_fork(cluster, fork, directory)
        (directory / "run/replica-2.sock").unlink()
        (directory / "run/replica-2.sock").symlink_to(isolated.directory / "run/replica-2.sock")
        assert isolated.read_log(2)
        yield directory


def test_liar_and_lagging_replica_give_no_outdated_answer(
        cluster: Cluster, deceived_directory: Path, tmp_path: Path) -> None:
    commands: dict[str, list[object]] = {
        "tail": ["--quorum", "--json"], "export": ["--firm", 0, "--output", tmp_path / "extract"],
        "show-firm": ["--firm", 0], "close-day": ["--wait"], "routes": []}
    results = {name: cluster.run_command(name, *arguments, "--timeout", 1,
                                         directory=deceived_directory)
               for name, arguments in commands.items()}
    assert [name for name, result in results.items() if result.returncode != 1] == []
    assert_failure(results["export"], 1, "has not sent its committed index")
    assert_failure(results["show-firm"], 1, "can show that it is current")

    # Two running replicas are enough.
    outputs = {name: cluster.read_output(name, *arguments) for name, arguments in commands.items()}
    assert len(parse_entries(outputs["tail"])) >= cluster.get_last_acknowledged_index()
    assert json.loads(outputs["export"])["order_count"] == 20
    assert json.loads(outputs["show-firm"])["status"] == "suspended"
    assert json.loads(outputs["close-day"])["day"] == 2
    assert json.loads(outputs["routes"])["day"] == 3


def test_liar_and_lagging_replica_do_not_hide_the_lag_of_a_standby(
        cluster: Cluster, deceived_directory: Path, tmp_path: Path) -> None:
    standby = start_standby(cluster, tmp_path / "copy", directory=deceived_directory)
    wait_until(lambda: read_report(standby).get("connected_replicas") == 3
               and read_report(standby)["durable_index"] > 10, "the standby has the first day")
    start_time = time.monotonic()
    wait_for_reports(standby, 15)
    elapsed_seconds = time.monotonic() - start_time
    wait_for_reports(standby, 2)
    assert read_report(standby)["durable_index"] < cluster.get_last_acknowledged_index()
    assert read_report(standby)["lag_seconds"] >= elapsed_seconds
    assert standby.terminate() == 0

    # Two running replicas are enough.
    standby = start_standby(cluster, tmp_path / "copy")
    wait_until_copied(cluster, standby)
    wait_until(lambda: read_report(standby)["lag_seconds"] < 1, "the lag ends")


@pytest.mark.parametrize("has_lost_power", [False, True])
def test_three_equal_answers_need_no_view(cluster: Cluster, has_lost_power: bool) -> None:
    cluster.start()
    cluster.read_output("suspend-firm", "--firm", 0)
    wait_until_durable(cluster)
    if has_lost_power:
        cluster.cut_power(*NODES)
        cluster.start_nodes(*NODES)
    else:
        # A full view would continue without memory nodes, but the one after a pair cannot start.
        cluster.nodes["replica-2"].pause()
        wait_until(lambda: all(cluster.get_replica_status(replica_id)["path"] == "fast_pair"
                               for replica_id in (0, 1)), "a pair works")
        cluster.stop_nodes(*MEMNODES)
        cluster.nodes["replica-2"].resume()
        wait_until(lambda: not any(cluster.get_replica_status(replica_id)["live"]
                                   for replica_id in REPLICA_IDS), "a view change begins")
    assert json.loads(cluster.read_output("show-firm", "--firm", 0))["status"] == "suspended"
    assert not cluster.get_status()["available"]


def test_quorum_tail_does_not_end_before_an_uncommitted_vote(cluster: Cluster) -> None:
    """The replicas cannot distinguish it from a vote whose commit a crash has erased."""
    cluster.initialize(minimum_failure_timeout_us=1_000_000)
    cluster.start_nodes(*NODES[:-1])
    wait_until(lambda: cluster.get_status()["available"], "a pair commits")
    cluster.stop_nodes(*MEMNODES)
    cluster.start_nodes("replica-2")
    halt = cluster.start_command("halt")
    wait_until(lambda: cluster.run_command("tail", "--quorum", "--timeout", 3).returncode == 1,
               "tail waits for the commit of the halt")
    cluster.start_nodes(*MEMNODES)
    assert halt.wait_for_exit() == 0, halt.read_stderr()
    entries = parse_entries(cluster.read_output("tail", "--quorum", "--json"))
    assert entries[-1]["index"] >= json.loads(halt.read_stdout())["index"]


def test_recovering_replica_does_not_complete_two_unconfirmed_answers(cluster: Cluster) -> None:
    """Replica 1 may have lost a command that replica 0 denies and replica 2 has missed."""
    cluster.start()
    cluster.stop_nodes(*reversed(NODES))
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    cluster.start_nodes(*REPLICAS)
    wait_until(lambda: all(replica["reachable"] for replica in cluster.get_status()["replicas"]),
               "the replicas answer")
    assert_failure(cluster.run_command("show-firm", "--firm", 0, "--timeout", 1), 1,
                   "can show that it is current")


def test_starting_replicas_give_no_unconfirmed_answers(cluster: Cluster) -> None:
    """Without memory nodes, a replica cannot distinguish its files from an old backup."""
    cluster.start()
    cluster.stop_nodes(*reversed(NODES))
    cluster.start_nodes(*REPLICAS)
    for replica_id in REPLICA_IDS:
        cluster.read_output("tail", "--replica", replica_id)
    assert_failure(cluster.run_command("show-firm", "--firm", 0, "--timeout", 1), 1,
                   "can show that it is current")
    assert cluster.run_command("tail", "--quorum", "--timeout", 1).returncode == 1
