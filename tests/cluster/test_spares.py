"""Spares take the seats of lost hosts, and every running party follows the logged membership."""

import json
import shutil
import time
from pathlib import Path

import pytest

from harness.checker import Session, Submission
from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.gateway import Gateway
from harness.hosts import (SETTINGS, SPARE_TIMEOUT_SECONDS, Hosts, check_load, list_changes,
                           wait_for_promotion, wait_for_retirement, wait_for_spare)
from harness.load import Load
from harness.ouch import format_enter_order, get_token
from harness.waiting import wait_until

on_network = pytest.mark.parametrize("transport", ["network"])
on_shared_memory = pytest.mark.parametrize("transport", ["shm"])


@on_network
def test_all_three_hosts_are_lost_in_turn(cluster: Cluster) -> None:
    hosts = Hosts(cluster, spare_count=3, has_engines=True)
    auditor_directory = cluster.directory.parent / "auditor"
    shutil.copytree(hosts.get_directory("subscriber-0"), auditor_directory)
    subscriber = cluster.start_command("tail", "--quorum", "--follow", "--json",
                                       directory=hosts.get_directory("subscriber-0"))
    gateway_directory = hosts.get_directory("gateway-0")
    shutil.copy(cluster.directory / "keys" / "firm-1.key", gateway_directory / "keys")
    gateway = Gateway(cluster, "--idle-timeout=600", directory=gateway_directory)
    connection = gateway.log_in(firm=1)
    load = hosts.start_load()
    for host_id in REPLICA_IDS:
        hosts.destroy_host(host_id)
        wait_for_promotion(cluster, host_id, host_id)
        load.wait_for_commits()
        connection.send_orders(format_enter_order(host_id + 1))
        assert get_token(connection.read_messages(1)[0]) == host_id + 1
    connection.close()
    # The reference number of an Accepted message is the order's index.
    cluster.other_sessions.append(Session(1, [
        Submission(format_enter_order(token), "committed", int.from_bytes(message[49:57]))
        for token, message in enumerate(gateway.log_in(firm=1).read_messages(3), 1)]))
    cluster.stop_nodes("gateway")
    check_load(cluster, load)
    last_index = cluster.get_last_acknowledged_index()
    wait_until(lambda: subscriber.read_stdout().count("\n") >= last_index,
               "the subscriber has every acknowledged entry")
    assert [engine["state"] for engine in cluster.get_status()["engines"]] == ["running"] * 3

    # These know only the lost hosts and the spares. The firm cannot store the changes.
    (hosts.get_directory("firm-0") / "membership").touch()
    result = cluster.run_command("submit", "--firm", 0, stdin="order\n",
                                 directory=hosts.get_directory("firm-0"))
    assert result.returncode == 0, result
    result = cluster.run_command("status", "--json", directory=hosts.get_directory("operator-0"))
    assert json.loads(result.stdout)["membership_changes"] == 9
    check_exports(cluster, auditor_directory, hosts.get_directory("spare-0"))


def check_exports(cluster: Cluster, auditor_directory: Path, spare_directory: Path) -> None:
    """`auditor_directory` has no membership change, and the spare is replica 0."""
    extract_path = cluster.directory.parent / "extract.jsonl"
    result = cluster.run_command("export", "--firm", 1, "--output", extract_path,
                                 directory=auditor_directory)
    assert result.returncode == 0, result
    assert json.loads(cluster.read_output("verify-export", extract_path))["order_count"] == 3
    extract_path.unlink()
    result = cluster.run_command("export", "--firm", 1, "--output", extract_path, "--archive",
                                 spare_directory / "spare-0" / "replica-0" / "data",
                                 directory=spare_directory)
    assert result.returncode == 0 and json.loads(result.stdout)["signers"] == [0], result


@on_shared_memory
def test_frozen_host_is_fenced_and_a_second_host_may_fail(cluster: Cluster) -> None:
    """All processes share one directory. It also survives a power loss after the promotion."""
    cluster.initialize("--spares", 1, **SETTINGS)
    cluster.start_nodes(*NODES)
    cluster.wait_until_healthy()
    cluster.start_nodes("spare-0")
    load = Load(cluster)
    load.wait_for_commits()
    old_holders = {node: cluster.nodes[node] for node in ("replica-1", "memnode-1")}
    for process in old_holders.values():
        process.pause()
    wait_for_promotion(cluster, 0, 1)
    for process in old_holders.values():
        process.resume()
    wait_for_retirement(cluster, *old_holders)
    cluster.kill_nodes("replica-0", "memnode-0")
    check_load(cluster, load, (1, 2))
    assert list_changes(cluster, 1) == [("begin_replica", 1), ("finish_replica", 1),
                                        ("replace_memnode", 1)]

    cluster.stop_nodes("replica-2", "spare-0", "memnode-2")
    cluster.read_output("recover", "--confirm")
    assert "membership_changes" not in cluster.read_config()
    cluster.nodes["up"] = cluster.start_command("up")
    wait_for_promotion(cluster, 0, 1)
    cluster.commit_orders(1)
    cluster.check_promises()


@on_shared_memory
def test_no_spare_is_promoted_during_maintenance(cluster: Cluster) -> None:
    cluster.start(**SETTINGS)
    assert json.loads(cluster.read_output("add-spare", "--role", "memnode"))["spare"] == 0
    assert json.loads(cluster.read_output("add-spare"))["spare"] == 1
    cluster.read_output("begin-maintenance")
    cluster.start_nodes("spare-0", "spare-1")
    cluster.kill_nodes("memnode-2")
    time.sleep(1.5 * SPARE_TIMEOUT_SECONDS)
    assert cluster.get_status()["maintenance"] and len(list_changes(cluster, 0)) == 3
    cluster.read_output("end-maintenance")
    wait_for_spare(cluster, 0, seats=["memnode-2"])
    cluster.wait_until_healthy()

    result = cluster.run_command("remove-spare", "--id", 0)
    assert result.returncode == 2 and "holds the seat of memnode-2" in result.stderr
    spare = cluster.nodes.pop("spare-1")
    cluster.read_output("remove-spare", "--id", 1)
    assert spare.wait_for_exit() == 2 and "removed or replaced" in spare.read_stderr()


@on_network
def test_replace_host_needs_no_copied_file(cluster: Cluster) -> None:
    hosts = Hosts(cluster, spare_count=0)
    load = hosts.start_load()
    result = cluster.run_command("replace-host", "--id", 1, "--host", "127.0.0.3", "--force")
    assert result.returncode == 2 and "two memnode seats" in result.stderr
    old_holders = {node: cluster.nodes.pop(node) for node in hosts.list_nodes(1)}
    result = cluster.run_command("replace-host", "--id", 1, "--host", "127.0.0.9")
    assert result.returncode == 2 and "--force" in result.stderr
    output = cluster.read_output("replace-host", "--id", 1, "--host", "127.0.0.9", "--force")
    cluster.nodes |= old_holders
    wait_for_retirement(cluster, *old_holders)
    directory = Path(json.loads(output)["bundle"])
    cluster.nodes["up"] = cluster.start_command("up", directory=directory)
    cluster.wait_until_healthy()
    result = cluster.run_command("replica", "--id", 1, directory=hosts.get_directory(1))
    assert result.returncode == 2 and "has been replaced" in result.stderr

    # Both have enforced changes that their directory then lacks.
    cluster.stop_nodes("replica-2", "memnode-2")
    shutil.rmtree(hosts.get_directory(2) / "membership")
    hosts.start_host(2)
    cluster.wait_until_healthy()
    hosts.destroy_host(0)
    check_load(cluster, load, (1, 2))


@on_network
def test_repeated_replace_host_includes_the_moved_memnode(cluster: Cluster) -> None:
    """`replace-node` leaves the state of a `replace-host` that ended after its first change."""
    hosts = Hosts(cluster, spare_count=0)
    hosts.destroy_host(1)
    port = cluster.read_config()["memnode_addresses"][1].split(":")[1]
    cluster.read_output("replace-node", "memnode-1", "--address", f"127.0.0.9:{port}")
    result = json.loads(cluster.read_output("replace-host", "--id", 1, "--host", "127.0.0.9"))
    assert result["names"] == ["memnode-1", "replica-1"]
    cluster.nodes["up"] = cluster.start_command("up", directory=Path(result["bundle"]))
    cluster.wait_until_healthy()


@on_shared_memory
@pytest.mark.parametrize("arguments, message", [
    (["--spare-hosts", "127.0.0.4"], "require --hosts"),
    (["--hosts", "a,b,c", "--colocate-memnodes", "--spares", 1], "name 0 hosts"),
    (["--hosts", "a,b,c", "--colocate-memnodes", "--spare-hosts", "b"], "two replica seats"),
    (["--hosts", "a,b,c", "--memnode-hosts", "d,e,f", "--spare-hosts", "d"], "trusted memory")])
def test_init_refuses_unsafe_spares(cluster: Cluster, arguments: list[object],
                                    message: str) -> None:
    result = cluster.run_command("init", "--firms", 1, *arguments)
    assert result.returncode == 2 and message in result.stderr


@on_network
def test_a_spare_with_other_shared_settings_takes_no_seat(cluster: Cluster) -> None:
    hosts = Hosts(cluster, spare_count=2, lane_count=2)
    cluster.stop_nodes("spare-0")
    path = hosts.get_directory("spare-0") / "cluster.toml"
    path.write_text(path.read_text().replace("\nlane_count = 2", "\nlane_count = 1"))
    cluster.start_nodes("spare-0", directory=path.parent)
    hosts.destroy_host(1)
    wait_until(lambda: any(spare["seats"] for spare in cluster.get_status()["spares"]),
               "a spare has a seat")
    assert cluster.get_status()["spares"][0]["seats"] == []
    wait_for_promotion(cluster, spare_id=1, host_id=1)
    wait_for_spare(cluster, 0, reachable=False)
    wait_until(lambda: "spare-0 has other shared" in cluster.nodes["memnode-0"].read_stderr(),
               "a node names the cause")
