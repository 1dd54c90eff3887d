"""Key commands that are repeated after an interruption or a recovery, or that reuse a key."""

import json
import shutil

import pytest

from harness.administration import copy_credentials
from harness.cluster import FIRM_COUNT, NODES, Cluster
from harness.engines import start_engine

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def kill_after_config_replacement(cluster: Cluster, *arguments: str) -> None:
    prefix = cluster.command_prefix
    cluster.command_prefix = ["env", f"LD_PRELOAD={cluster.bin_directory}/file_faults.so",
                              f"SLOTLOG_KILL_AT_SYNC={cluster.directory}"]
    assert cluster.start_command(*arguments).wait_for_exit() < 0
    cluster.command_prefix = prefix


@pytest.mark.parametrize("role, expected_id", [("firm", FIRM_COUNT), ("subscriber", 1)])
def test_repeated_addition_completes_the_interrupted_one(cluster: Cluster, role: str,
                                                         expected_id: int) -> None:
    cluster.start()
    kill_after_config_replacement(cluster, f"add-{role}")
    assert json.loads(cluster.read_output(f"add-{role}"))[role] == expected_id
    paths = cluster.directory.glob(f"keys/{role}-{expected_id}.*")
    assert [path.suffix for path in paths] == [".key"]
    assert json.loads(cluster.read_output(f"add-{role}"))[role] == expected_id + 1


def test_addition_does_not_take_the_id_of_an_interrupted_rotation(cluster: Cluster) -> None:
    cluster.start()
    kill_after_config_replacement(cluster, "rotate-key", f"firm-{FIRM_COUNT - 1}")
    assert json.loads(cluster.read_output("add-firm"))["firm"] == FIRM_COUNT


@pytest.mark.parametrize("have_replicas_key", [False, True])
def test_void_addition_is_repeated_with_its_id(cluster: Cluster, have_replicas_key: bool) -> None:
    cluster.start()
    cluster.commit_orders(1)
    cluster.stop_nodes(*reversed(NODES))
    backup_directory = shutil.copytree(cluster.directory, cluster.directory.parent / "backup",
                                       ignore=shutil.ignore_patterns("run"))
    cluster.start_nodes(*NODES)
    cluster.read_output("add-firm", "--rate", 500)
    key = cluster.read_config()["firm_keys"][FIRM_COUNT]
    cluster.cut_power(*NODES)
    for node in NODES:
        shutil.rmtree(cluster.directory / node)
        shutil.move(backup_directory / node, cluster.directory)
    cluster.read_output("recover", "--confirm")
    operator_directory = copy_credentials(cluster)
    if not have_replicas_key:
        config_path = cluster.directory / "cluster.toml"
        lines = config_path.read_text().splitlines(keepends=True)
        config_path.write_text("".join(line for line in lines if key not in line))
    cluster.start_nodes(*NODES)

    result = cluster.run_command("add-firm", directory=operator_directory)
    assert result.returncode == 0 and json.loads(result.stdout)["firm"] == FIRM_COUNT + 1
    key_option = ["--public-key", key]
    result = cluster.run_command("add-firm", "--rate", 500, *key_option,
                                 directory=operator_directory)
    assert result.returncode == 0 and json.loads(result.stdout)["firm"] == FIRM_COUNT
    firm = json.loads(cluster.read_output("show-firm", "--firm", FIRM_COUNT))
    assert (firm["key"], firm["rate_limit"]) == (key, 500)
    assert "add_firm" in cluster.read_output("tail", "--quorum", "--json")
    result = cluster.run_command("add-firm", *key_option, directory=operator_directory)
    assert "same public key" in result.stderr


def test_retired_key_is_refused(cluster: Cluster) -> None:
    cluster.start()
    old_key = cluster.read_config()["engine_keys"][1]
    cluster.read_output("rotate-key", "engine-1")
    config = cluster.read_config()
    cluster.stop_nodes("replica-2")
    for command, name in [("rotate-key", "engine-1"), ("replace-node", "replica-2")]:
        result = cluster.run_command(command, name, "--public-key", old_key)
        assert result.returncode == 2 and "retired key" in result.stderr
    cluster.read_output("rotate-key", "engine-1", "--public-key", config["engine_keys"][1])
    assert cluster.read_config() == config


def test_engine_without_its_rotated_key_exits_with_a_restartable_status(cluster: Cluster) -> None:
    cluster.start()
    key_path = cluster.directory / "keys" / "engine-1.key"
    old_key = key_path.read_text()
    cluster.read_output("rotate-key", "engine-1")
    key_path.write_text(old_key)
    engine = start_engine(cluster, 1)
    assert engine.wait_for_exit() == 1 and "wrong key" in engine.read_stderr()
