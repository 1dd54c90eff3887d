"""A command is killed before each of its file operations in turn, and is then repeated with the
same or with other arguments. A repeat that succeeds leaves the state that it has asked for."""

import itertools
import json
import shutil
from pathlib import Path

import pytest

from harness.cluster import FIRM_COUNT, NODES, Cluster
from harness.killing import kill_at_each_step, run_killed

on_network = pytest.mark.parametrize("transport", ["network"])
on_shared_memory = pytest.mark.parametrize("transport", ["shm"])
with_both_arguments = pytest.mark.parametrize("has_other_arguments", [False, True])


def list_unfinished_files(cluster: Cluster) -> list[str]:
    return [path.name for path in cluster.directory.glob("keys/*")
            if path.suffix not in (".key", ".tmp") and ".former-" not in path.name]


@on_shared_memory
@with_both_arguments
def test_add_firm(cluster: Cluster, has_other_arguments: bool) -> None:
    cluster.start()
    rate = 7 if has_other_arguments else 5
    reported_firms = set()
    for _, process in kill_at_each_step(cluster, "add-firm", "--rate=5"):
        firm = json.loads(cluster.read_output("add-firm", "--rate", rate))["firm"]
        reported_firms |= {firm, json.loads(process.read_stdout() or "{}").get("firm", firm)}
        assert reported_firms == set(range(FIRM_COUNT, len(cluster.read_config()["firm_keys"])))
        assert json.loads(cluster.read_output("show-firm", "--firm", firm))["rate_limit"] == rate
        cluster.commit_orders(1, firm)
        assert not list_unfinished_files(cluster)


@on_shared_memory
@pytest.mark.parametrize("role", ["subscriber", "reader"])
def test_add_read_only_key(cluster: Cluster, role: str) -> None:
    cluster.start()
    reported_ids = set(range(len(cluster.read_config().get(f"{role}_keys", []))))
    for _, process in kill_at_each_step(cluster, f"add-{role}"):
        outputs = [process.read_stdout(), cluster.read_output(f"add-{role}")]
        reported_ids |= {json.loads(output)[role] for output in outputs if output}
        assert reported_ids == set(range(len(cluster.read_config()[f"{role}_keys"])))
        assert not list_unfinished_files(cluster)


@on_shared_memory
@pytest.mark.parametrize("name, has_other_arguments", [
    ("firm-1", False), ("firm-1", True), ("operator-0", False), ("engine-1", False),
    ("engine-1", True)])
def test_rotate_key(cluster: Cluster, tmp_path: Path, name: str, has_other_arguments: bool) -> None:
    cluster.start()
    role, key_id = name[:-2], int(name[-1])
    for step, _ in kill_at_each_step(cluster, "rotate-key", name):
        if has_other_arguments:
            path = tmp_path / f"{step}.key"
            key = cluster.run_command("generate-key", directory=path).stdout.strip()
            cluster.read_output("rotate-key", name, "--public-key", key)
            assert cluster.read_config()[f"{role}_keys"][key_id] == key
            shutil.copy(path, cluster.directory / "keys" / f"{name}.key")
        else:
            cluster.read_output("rotate-key", name)
        firm = json.loads(cluster.read_output("show-firm", "--firm", 1))
        assert firm["key"] == cluster.read_config()["firm_keys"][1]
        cluster.commit_orders(1, firm=1)
        assert not list_unfinished_files(cluster)


@on_network
@pytest.mark.parametrize("node, has_other_arguments, stride", [
    ("memnode-2", False, 1), ("memnode-2", True, 1), ("replica-2", True, 9)])
def test_replace_node(cluster: Cluster, node: str, has_other_arguments: bool, stride: int) -> None:
    """A replica's replacement runs the same code, and takes 1.5 s for each step."""
    cluster.start()
    cluster.stop_nodes(node)
    for step, _ in kill_at_each_step(cluster, "replace-node", node, "--address=127.0.1.{}:9",
                                     stride=stride):
        address = f"127.0.{2 if has_other_arguments else 1}.{step}:9"
        cluster.read_output("replace-node", node, "--address", address)
        assert cluster.read_config()[f"{node[:-2]}_addresses"][2] == address
        assert not list_unfinished_files(cluster)


@on_network
@pytest.mark.parametrize("selection, has_other_arguments", [
    ("--id", True), ("--lost-host", False), ("--lost-host", True)])
def test_replace_host(cluster: Cluster, selection: str, has_other_arguments: bool) -> None:
    cluster.initialize("--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--colocate-memnodes")
    cluster.start_nodes(*(node for node in NODES if not node.endswith("2")))
    host = "127.0.0.3"
    # Each node's replacement, and the bundle, has more steps than this stride.
    for step in itertools.count(1, 13):
        command = ("replace-host", f"{selection}={2 if selection == '--id' else host}")
        if not run_killed(cluster, step, *command, f"--host=127.0.1.{step}"):
            break
        host = f"127.0.{2 if has_other_arguments else 1}.{step}"
        result = cluster.run_command(*command, "--host", host)
        if result.returncode == 2 and "no node has its address" in result.stderr:
            host = f"127.0.1.{step}"
            result = cluster.run_command(*command, "--host", host)
        bundle = Path(json.loads(result.stdout)["bundle"])
        config = cluster.read_config()
        assert [config[f"{role}_addresses"][2].split(":")[0]
                for role in ("memnode", "replica")] == [host, host]
        for path in ("cluster.toml", "keys/memnode-2.key", "keys/replica-2.key"):
            assert (bundle / path).read_text() == (cluster.directory / path).read_text()
        assert not list_unfinished_files(cluster)


@on_network
@with_both_arguments
def test_add_spare(cluster: Cluster, has_other_arguments: bool) -> None:
    cluster.start()
    for step, _ in kill_at_each_step(cluster, "add-spare", "--address=127.0.1.{}:9", "--role=both"):
        address = f"127.0.{2 if has_other_arguments else 1}.{step}:9"
        role = "replica" if has_other_arguments else "both"
        command = ("add-spare", "--address", address, "--role", role)
        result = cluster.run_command(*command)
        if result.returncode != 0:
            assert has_other_arguments and f"127.0.1.{step}:9 --role both" in result.stderr
            spare_id = result.stderr.split("--id ")[1].split("`")[0]
            cluster.read_output("remove-spare", "--id", spare_id)
            result = cluster.run_command(*command)
        output = json.loads(result.stdout)
        spare = cluster.read_config()["spares"][output["spare"]]
        assert address in spare.values() and ("memnode_key" in spare) == (role == "both")
        assert Path(output["bundle"], "keys", f"spare-{output['spare']}.key").exists()
        assert not list_unfinished_files(cluster)
