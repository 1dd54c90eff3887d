"""A liar that repeats a lagging replica's answers makes no command succeed with them."""

import json
import shutil
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.audit import assert_failure, link_replica_to_fork, parse_entries, start_fork
from harness.cluster import NODES, Cluster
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
        "show-firm": ["--firm", 0], "close-day": ["--wait"]}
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
