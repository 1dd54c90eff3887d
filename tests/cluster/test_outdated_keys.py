"""A node that is behind neither serves an old key nor finally rejects a new one."""

import json
import shutil
import subprocess

import pytest

from harness.administration import copy_credentials
from harness.cluster import FIRM_COUNT, MEMNODES, NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.exchange import Exchange
from harness.python_package import load_package
from harness.storage import wait_until_durable
from harness.tracing import freeze_thread
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])


def test_wiped_replica_accepts_added_subscriber_after_catch_up(cluster: Cluster) -> None:
    cluster.start()
    directory = copy_credentials(cluster)
    assert cluster.start_command("add-subscriber", directory=directory).wait_for_exit() == 0
    tail = cluster.start_command("tail", "--replica", 1, "--subscriber", 1, "--follow", "--from", 1,
                                 directory=directory)
    wait_until(tail.read_stdout, "tail has started")
    cluster.stop_nodes("replica-0", "replica-1", "replica-2")
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    cluster.start_nodes("replica-1")
    cluster.get_replica_status(1, accepts_minimal=True)
    # This command waits for its timeout, during which `tail` dials the empty replica.
    assert cluster.start_command("wait-healthy", "--timeout", 1).wait_for_exit() != 0
    cluster.start_nodes("replica-0", "replica-2")
    cluster.wait_for_full_view()
    cluster.commit_orders(10)
    wait_until(lambda: tail.read_stdout().count("\n") > 10 or not tail.is_running(),
               "tail has the orders")
    assert tail.is_running(), tail.read_stderr()


def test_rotated_key_reads_no_later_order_from_paused_replica(cluster: Cluster) -> None:
    """The control thread also closes void links, so only that thread is paused."""
    cluster.start()
    cluster.commit_orders(1)
    tail = cluster.start_command("tail", "--replica", 1, "--follow", "--json", "--from", 1,
                                 directory=copy_credentials(cluster))
    cluster.read_output("add-subscriber")
    valid_tail = cluster.start_command("tail", "--replica", 1, "--follow", "--subscriber", 1)
    wait_until(lambda: tail.read_stdout() and valid_tail.read_stdout(), "both tails have started")
    with freeze_thread(cluster.nodes["replica-1"], "control"):
        index = json.loads(cluster.read_output("rotate-key", "subscriber-0"))["index"]
        cluster.commit_orders(2000)
        wait_until(lambda: valid_tail.read_stdout().count("\n") > index + 2000,
                   "replica-1 has sent the later orders to the valid key")
    assert tail.wait_for_exit() != 0
    assert max(json.loads(line)["index"] for line in tail.read_stdout().splitlines()) <= index


def test_engines_without_replicas_accept_added_firm_after_replay(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    slotlog = load_package(cluster, monkeypatch)
    cluster.start()
    directory = copy_credentials(cluster)
    command = cluster.start_command("add-firm", directory=directory)
    assert command.wait_for_exit() == 0
    cluster.stop_nodes("replica-0", "replica-1", "replica-2")
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_value("applied_index", 0, *REPLICA_IDS)
    with slotlog.OutputReader(directory) as reader:
        stream = reader.open_stream(json.loads(command.read_stdout())["firm"])

        def explain_status() -> str:
            reader.wait(0.1)
            return str(reader.explain_status(stream))

        wait_until(lambda: explain_status().count(f"firm-{FIRM_COUNT}") >= 3,
                   "each engine has refused the key")
        # The reader checks the refusals every 50 ms.
        explain_status()
        assert explain_status().startswith("fewer than two engines have answered")
        cluster.start_nodes("replica-0", "replica-1", "replica-2")
        wait_until(lambda: not explain_status(), "the stream opens")


def test_log_is_readable_after_a_power_loss_on_all_nodes(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(10)
    directory = copy_credentials(cluster)
    cluster.run_command("rotate-key", "subscriber-0", directory=directory).check_returncode()
    cluster.commit_orders(1)
    wait_until_durable(cluster)
    entries = cluster.run_command("tail", "--quorum", directory=directory).stdout
    cluster.cut_power(*NODES)
    cluster.start_nodes(*NODES)
    tail = cluster.run_command("tail", "--quorum", directory=directory)
    assert (tail.returncode, tail.stdout) == (0, entries), tail.stderr

    # A replica whose log is shorter than a peer's may lack the rotation.
    cluster.stop_nodes("replica-1")
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    cluster.start_nodes("replica-1")
    cluster.get_replica_status(1, accepts_minimal=True)
    assert cluster.run_command("tail", "--replica", 1, "--timeout", 3).returncode == 1


@pytest.mark.xfail(reason="a replica with a shorter log refuses readers, which need three reports",
                   raises=subprocess.CalledProcessError, strict=True)
def test_two_longest_logs_are_a_quorum_after_a_power_loss(cluster: Cluster) -> None:
    cluster.start()
    cluster.cut_power("replica-2")
    cluster.commit_orders(10)
    index = cluster.get_last_acknowledged_index()
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["durable_index"] >= index
                           for replica_id in (0, 1)), "the pair has the orders on disk")
    cluster.cut_power(*NODES[:-1])
    cluster.start_nodes(*NODES)
    cluster.run_command("tail", "--quorum", "--timeout", 3).check_returncode()


@pytest.mark.parametrize("has_memnodes", [True, False])
def test_wiped_replica_gives_a_minimal_status_to_a_rotated_operator_key(
        cluster: Cluster, has_memnodes: bool) -> None:
    cluster.start()
    directory = copy_credentials(cluster)
    cluster.run_command("rotate-key", "operator-0", directory=directory).check_returncode()
    cluster.stop_nodes(*REPLICAS, *([] if has_memnodes else MEMNODES))
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    cluster.start_nodes("replica-1")
    cluster.get_replica_status(1, accepts_minimal=True)
    # This outlasts the replica's wait for its peers' first reports.
    assert cluster.run_command("show-firm", "--firm", 0, "--timeout", 2).returncode == 1
    status = cluster.get_replica_status(1, accepts_minimal=True)
    assert set(status) == {"id", "reachable", "state", "minimal", "live", "reason", "disk_level"}
