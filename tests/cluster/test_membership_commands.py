"""The commands for seats and spares check their input, and no earlier run can undo them."""

import json
import socket
import time
from pathlib import Path

import pytest

from harness.cluster import FIRM_COUNT, NODES, Cluster
from harness.hosts import Hosts, wait_for_promotion
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])

HOSTS = ("--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")


def start_two_hosts(cluster: Cluster) -> None:
    cluster.initialize(*HOSTS, "--colocate-memnodes")
    cluster.start_nodes(*(node for node in NODES if not node.endswith("2")))


def count_commands(cluster: Cluster) -> int:
    return cluster.read_output("tail", "--quorum", "--json").count('"action"')


def test_command_without_an_effect_takes_a_command_number(cluster: Cluster) -> None:
    """A delayed request of an earlier run has that number, and so can no longer commit."""
    cluster.start()
    cluster.read_output("add-spare", "--address", "127.0.0.4:9")
    engine_key = cluster.read_config()["engine_keys"][1]
    for command in [("begin-maintenance",), ("end-maintenance",), ("remove-spare", "--id=0"),
                    ("rotate-key", "engine-1", f"--public-key={engine_key}"),
                    ("hand-over", "--replica=1")]:
        cluster.read_output(*command)
        count = count_commands(cluster)
        cluster.read_output(*command)
        assert count_commands(cluster) > count, command
    status = cluster.get_status()
    assert not status["maintenance"] and not status["spares"]


def test_unusable_address_is_not_logged(cluster: Cluster) -> None:
    start_two_hosts(cluster)
    for command, error in [
            (("replace-node", "replica-2", "--address=127.0.0.9:65533"), "the port is 65533"),
            (("replace-node", "memnode-2", "--address=127.0.0.9:0"), "port"),
            (("replace-node", "replica-2", "--address=a b:9"), "invalid host"),
            (("add-spare", "--address=a b:9"), "invalid host")]:
        result = cluster.run_command(*command)
        assert result.returncode == 2 and error in result.stderr, result
    assert cluster.get_status()["membership_changes"] == 0


def test_spare_shares_a_host_with_a_memory_node_only_with_consent(cluster: Cluster) -> None:
    cluster.initialize(*HOSTS, "--memnode-hosts", "127.0.0.4,127.0.0.5,127.0.0.6")
    cluster.start_nodes(*NODES)
    for address, role in [("127.0.0.4:9", "replica"), ("127.0.0.1:9", "memnode"),
                          ("127.0.0.7:9", "both")]:
        result = cluster.run_command("add-spare", "--address", address, "--role", role)
        assert result.returncode == 2 and "--colocate-memnodes" in result.stderr, result
    cluster.read_output("add-spare", "--address", "127.0.0.7:9")
    cluster.read_output("add-spare", "--address", "127.0.0.4:9", "--colocate-memnodes")


def test_seats_of_a_spare_are_replaced(cluster: Cluster) -> None:
    hosts = Hosts(cluster, spare_count=1)
    hosts.destroy_host(1)
    wait_for_promotion(cluster, 0, 1)
    spare = cluster.nodes.pop("spare-0")
    output = cluster.read_output("replace-host", "--id", 1, "--host", "127.0.0.9", "--force")
    assert spare.wait_for_exit() == 2
    cluster.nodes["up"] = cluster.start_command("up", directory=Path(json.loads(output)["bundle"]))
    cluster.wait_until_healthy()


def test_preflight_checks_the_nodes_that_a_spare_may_run(cluster: Cluster) -> None:
    cluster.initialize(*HOSTS, "--colocate-memnodes", "--spare-hosts", "127.0.0.4",
                       disk_reserve_bytes=1 << 50)
    result = cluster.run_command("preflight", "--rate", 1,
                                 directory=cluster.directory / "bundles" / "spare-0")
    assert result.returncode == 1 and "2 local nodes" in result.stdout, result
    assert "FAILURE  disk space" in result.stdout


def test_pending_key_that_was_retired_is_not_used(cluster: Cluster) -> None:
    """The copied key is what an interrupted run leaves once another change has retired its key."""
    cluster.start()
    cluster.stop_nodes("memnode-2")
    for command, name in [("rotate-key", "engine-2"), ("replace-node", "memnode-2")]:
        path = cluster.directory / "keys" / f"{name}.key"
        retired_key = path.read_text()
        cluster.read_output(command, name)
        path.with_suffix(".key.new").write_text(retired_key)
        cluster.read_output(command, name)
        assert path.read_text() != retired_key


def test_repeated_replace_host_keeps_a_concurrent_firm(cluster: Cluster) -> None:
    start_two_hosts(cluster)
    command = ("replace-host", "--lost-host=127.0.0.3", "--host=127.0.0.4")
    cluster.read_output(*command)
    # The status query then waits for its timeout.
    port = int(cluster.read_config()["memnode_addresses"][2].split(":")[1])
    with socket.create_server(("127.0.0.4", port)):
        process = cluster.start_command(*command)
        time.sleep(1)
        wait_until(lambda: cluster.run_command("add-firm").returncode == 0, "the firm is added")
        assert process.wait_for_exit() == 0 or "another command" in process.read_stderr()
    assert len(cluster.read_config()["firm_keys"]) == FIRM_COUNT + 1


def test_repeated_replace_host_keeps_the_bundle_of_running_nodes(cluster: Cluster) -> None:
    start_two_hosts(cluster)
    command = ("replace-host", "--lost-host=127.0.0.3", "--host=127.0.0.4")
    bundle = Path(json.loads(cluster.read_output(*command))["bundle"])
    cluster.nodes["up"] = cluster.start_command("up", directory=bundle)
    cluster.wait_until_healthy()
    cluster.read_output(*command)
    assert (bundle / "keys" / "replica-2.key").exists() and (bundle / "replica-2" / "data").exists()


def test_one_replica_without_room_does_not_block_add_firm(cluster: Cluster) -> None:
    cluster.initialize(spare_firm_count=0)
    cluster.start_nodes("replica-0")
    wait_until(lambda: "started" in cluster.nodes["replica-0"].read_stderr(), "replica-0 runs")
    cluster.set_setting("spare_firm_count", 64)
    cluster.start_nodes(*(node for node in NODES if node != "replica-0"))
    cluster.wait_for_full_view()
    for firm in range(FIRM_COUNT, FIRM_COUNT + 8):
        assert json.loads(cluster.read_output("add-firm"))["firm"] == firm
