"""Key commands that are repeated after an interruption or a recovery, or that reuse a key."""

import json
import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.administration import copy_credentials
from harness.cluster import FIRM_COUNT, NODES, Cluster
from harness.engines import start_engine
from harness.standby import start_standby, wait_until_copied
from harness.storage import wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def kill_at_sync(cluster: Cluster, path: Path, *arguments: str) -> None:
    prefix = cluster.command_prefix
    cluster.command_prefix = ["env", f"LD_PRELOAD={cluster.bin_directory}/file_faults.so",
                              f"SLOTLOG_KILL_AT_SYNC={path}"]
    assert cluster.start_command(*arguments).wait_for_exit() < 0
    cluster.command_prefix = prefix


def kill_after_config_replacement(cluster: Cluster, *arguments: str) -> None:
    kill_at_sync(cluster, cluster.directory, *arguments)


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


@pytest.mark.parametrize("is_entry_copied", [True, False])
def test_successor_has_the_keys_of_interrupted_commands(cluster: Cluster, tmp_path: Path,
                                                        is_entry_copied: bool) -> None:
    """Either only the copied log has the new public keys, or only cluster.toml."""
    cluster.start()
    cluster.commit_orders(1)
    standby = start_standby(cluster, tmp_path / "copy")
    wait_until_durable(cluster)
    wait_until_copied(cluster, standby)
    commands = [["rotate-key", "firm-1"], ["rotate-key", "operator-0"]]
    if is_entry_copied:
        kill_at_sync(cluster, cluster.directory / "keys/*.adding.tmp", "add-firm")
        for command in commands:
            kill_at_sync(cluster, cluster.directory / "cluster.toml.tmp", *command)
        wait_until(lambda: "rotate_operator_key" in cluster.run_command(
            "tail", "--archive", tmp_path / "copy", "--json").stdout, "the standby has the entries")
    assert standby.terminate() == 0
    if not is_entry_copied:
        for command in [["add-firm"], *commands]:
            kill_after_config_replacement(cluster, *command)
    cluster.stop_nodes(*reversed(NODES))
    predecessor_directory, cluster.directory = cluster.directory, tmp_path / "successor"
    cluster.read_output("init", "--from-cluster", predecessor_directory, "--from-archive",
                        tmp_path / "copy")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    assert json.loads(cluster.read_output("add-firm"))["firm"] == FIRM_COUNT
    for firm in (1, FIRM_COUNT):
        cluster.commit_orders(1, firm)
    assert not list(cluster.directory.glob("keys/*.new"))


def test_successor_does_not_reuse_the_pending_key_of_a_node(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(1)
    wait_until_durable(cluster)
    kill_after_config_replacement(cluster, "rotate-key", "engine-1")
    abandoned_key = cluster.read_config()["engine_keys"][1]
    cluster.stop_nodes(*reversed(NODES))
    archive = cluster.get_data_directory("replica-0") / "segments"
    predecessor_directory, cluster.directory = cluster.directory, tmp_path / "successor"
    cluster.read_output("init", "--from-cluster", predecessor_directory, "--from-archive", archive)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.read_output("rotate-key", "engine-1")
    assert cluster.read_config()["engine_keys"][1] != abandoned_key


@contextmanager
def make_commands_void(cluster: Cluster) -> Iterator[None]:
    """Recovers the running cluster to its state before the block, and leaves it stopped."""
    cluster.commit_orders(1)
    cluster.stop_nodes(*reversed(NODES))
    backup_directory = shutil.copytree(cluster.directory, cluster.directory.parent / "backup",
                                       ignore=shutil.ignore_patterns("run"))
    cluster.start_nodes(*NODES)
    yield
    cluster.cut_power(*NODES)
    for node in NODES:
        shutil.rmtree(cluster.directory / node)
        shutil.move(backup_directory / node, cluster.directory)
    cluster.read_output("recover", "--confirm")


@pytest.mark.parametrize("removed_text", ["line", "added_firms", "none"])
def test_void_addition_is_repeated_with_its_id(cluster: Cluster, removed_text: str) -> None:
    """`removed_text` is what the replicas' cluster.toml lacks: the firm's line, or that key."""
    cluster.start()
    with make_commands_void(cluster):
        cluster.read_output("add-firm", "--rate", 500)
    key = cluster.read_config()["firm_keys"][FIRM_COUNT]
    operator_directory = copy_credentials(cluster)
    if removed_text != "none":
        config_path = cluster.directory / "cluster.toml"
        pattern = "added_firms.*" + (f'|"{key}".*' if removed_text == "line" else "")
        config_path.write_text(re.sub(pattern, "", config_path.read_text()))
    cluster.start_nodes(*NODES)

    result = cluster.run_command("add-firm", directory=operator_directory)
    assert result.returncode == 0 and json.loads(result.stdout)["firm"] == FIRM_COUNT + 1
    assert json.loads(cluster.read_output("firms", "--json"))["firms"][-1]["id"] == FIRM_COUNT + 1
    key_option = ["--public-key", key]
    result = cluster.run_command("add-firm", "--rate", 500, *key_option,
                                 directory=operator_directory)
    assert result.returncode == 0 and json.loads(result.stdout)["firm"] == FIRM_COUNT
    firm = json.loads(cluster.read_output("show-firm", "--firm", FIRM_COUNT))
    assert (firm["key"], firm["rate_limit"]) == (key, 500)
    assert "add_firm" in cluster.read_output("tail", "--quorum", "--json")
    result = cluster.run_command("add-firm", *key_option, directory=operator_directory)
    assert "same public key" in result.stderr
    if removed_text != "line":
        cluster.commit_orders(1, FIRM_COUNT)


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


def test_engine_rotation_does_not_restore_a_key_that_replace_node_retired(cluster: Cluster) -> None:
    cluster.start()
    kill_after_config_replacement(cluster, "rotate-key", "engine-1")
    retired_key = cluster.read_config()["engine_keys"][1]
    cluster.stop_nodes("replica-1")
    cluster.read_output("replace-node", "replica-1")
    cluster.read_output("rotate-key", "engine-1")
    assert cluster.read_config()["engine_keys"][1] != retired_key


def test_engine_without_its_rotated_key_exits_with_a_restartable_status(cluster: Cluster) -> None:
    cluster.start()
    key_path = cluster.directory / "keys" / "engine-1.key"
    old_key = key_path.read_text()
    cluster.read_output("rotate-key", "engine-1")
    key_path.write_text(old_key)
    engine = start_engine(cluster, 1)
    assert engine.wait_for_exit() == 1 and "wrong key" in engine.read_stderr()


def assert_added_firm_is_refused(cluster: Cluster, directory: Path) -> None:
    result = cluster.run_command("show-firm", "--firm", FIRM_COUNT)
    assert result.returncode == 2 and f"has no firm-{FIRM_COUNT}" in result.stderr, result
    result = cluster.run_command("submit", "--firm", FIRM_COUNT, stdin="order\n",
                                 directory=directory)
    assert result.returncode != 0 and "unknown firm" in result.stdout, result


def test_void_addition_and_revocation_leave_no_valid_key(cluster: Cluster) -> None:
    cluster.start()
    with make_commands_void(cluster):
        cluster.read_output("add-firm")
        firm_directory = copy_credentials(cluster)
        cluster.read_output("revoke-firm", "--firm", FIRM_COUNT)
    # A tool that generates the file from its values drops the comments.
    path = cluster.directory / "cluster.toml"
    path.write_text(re.sub("#.*", "", path.read_text()))
    cluster.start_nodes(*NODES)
    history = re.findall("^generation.*", (cluster.directory / "cluster.toml").read_text(), re.M)
    path = firm_directory / "cluster.toml"
    path.write_text(path.read_text().replace("generation = 1", "\n".join(history)))
    assert_added_firm_is_refused(cluster, firm_directory)
    cluster.stop_nodes(*reversed(NODES))
    unrevoked_keys = cluster.read_config()["firm_keys"]
    cluster.read_output("recover", "--confirm")
    assert cluster.read_config()["firm_keys"] == unrevoked_keys


@pytest.mark.parametrize("have_replicas_key", [False, True])
def test_void_revocation_from_another_directory_is_repeated(cluster: Cluster,
                                                            have_replicas_key: bool) -> None:
    cluster.start()
    directory = copy_credentials(cluster)
    path = directory / "cluster.toml"
    revocation = ("revoke-firm", f"--firm={FIRM_COUNT}")
    with make_commands_void(cluster):
        assert cluster.run_command("add-firm", directory=directory).returncode == 0
        if have_replicas_key:
            shutil.copy(path, cluster.directory)
        assert cluster.run_command(*revocation, directory=directory).returncode == 0
    path.write_text(path.read_text().replace("generation = 1", "generation = 2"))
    cluster.start_nodes(*NODES)
    assert_added_firm_is_refused(cluster, directory)
    assert cluster.run_command(*revocation, directory=directory).returncode == 0
    assert "revoke_firm" in cluster.read_output("tail", "--quorum", "--json")
    assert "revoked" in cluster.read_output("show-firm", "--firm", FIRM_COUNT)


def test_void_second_rotation_of_the_operator_key_is_repeated(cluster: Cluster) -> None:
    cluster.start()
    cluster.read_output("rotate-key", "operator-0")
    with make_commands_void(cluster):
        for _ in range(2):
            cluster.read_output("rotate-key", "operator-0")
    (cluster.directory / "keys/operator-0.key.former-1").unlink()
    cluster.start_nodes(*NODES)
    cluster.read_output("rotate-key", "operator-0")
    cluster.read_output("halt")


def test_operator_key_is_rotated_without_hard_links(cluster: Cluster) -> None:
    cluster.start()
    path = cluster.directory / "keys/operator-0.key"
    path.chmod(0o640)
    former_key = path.read_text()
    cluster.command_prefix = ["env", f"LD_PRELOAD={cluster.bin_directory}/file_faults.so",
                              "SLOTLOG_FAILED_LINKS=*"]
    assert cluster.start_command("rotate-key", "operator-0").wait_for_exit() == 0
    former_path = path.with_suffix(".key.former-1")
    assert former_path.read_text() == former_key != path.read_text()
    assert former_path.stat().st_mode & 0o777 == 0o640
    cluster.read_output("halt")


def test_rotation_does_not_restore_the_key_of_an_interrupted_run(cluster: Cluster) -> None:
    cluster.start()
    kill_after_config_replacement(cluster, "rotate-key", "firm-1")
    replaced_key = cluster.read_config()["firm_keys"][1]
    output = cluster.run_command("generate-key", directory=cluster.directory / "own.key").stdout
    cluster.read_output("rotate-key", "firm-1", "--public-key", output.strip())
    cluster.read_output("rotate-key", "firm-1")
    assert cluster.read_config()["firm_keys"][1] != replaced_key


def test_offline_commands_accept_more_firms_than_the_config_has(cluster: Cluster) -> None:
    cluster.start()
    path = cluster.directory / "cluster.toml"
    outdated_text = path.read_text()
    cluster.read_output("add-firm")
    cluster.commit_orders(1000, FIRM_COUNT, payload_size=2000)
    cluster.stop_nodes(*reversed(NODES))
    path.write_text(outdated_text)
    cluster.set_setting("spare_firm_count", 0)
    cluster.read_output("verify")
    directory = cluster.directory.with_name("recovery")
    cluster.read_output("recover", "--export", directory)
    assert cluster.run_command("recover", "--confirm", directory=directory).returncode == 0
    cluster.read_output("recover", "--import", directory)


def start_with_second_operator(cluster: Cluster) -> None:
    cluster.initialize()
    key_path = cluster.directory / "keys/operator-0.key"
    output = cluster.run_command("generate-key", directory=key_path.with_stem("operator-1")).stdout
    old_key = cluster.read_config()["operator_keys"][0]
    new_key = re.findall("[0-9a-f]{64}", output)[0]
    path = cluster.directory / "cluster.toml"
    path.write_text(re.sub(f".{old_key}.", f'"{old_key}", "{new_key}"', path.read_text()))
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()


@pytest.mark.parametrize("contents", ["", "damaged"])
def test_damaged_operator_key_file_is_rotated(cluster: Cluster, contents: str) -> None:
    start_with_second_operator(cluster)
    (cluster.directory / "keys/operator-0.key").write_text(contents)
    cluster.read_output("rotate-key", "operator-0", "--operator", 1)
    cluster.read_output("halt")


def test_unreadable_operator_key_file_fails_before_the_commit(cluster: Cluster) -> None:
    start_with_second_operator(cluster)
    path = cluster.directory / "keys/operator-0.key"
    path.unlink()
    # Unlike a file mode, this also fails a read by root.
    path.mkdir()
    result = cluster.run_command("rotate-key", "operator-0", "--operator", 1)
    assert result.returncode == 2 and "cannot read the secret key" in result.stderr
    assert "rotate_operator_key" not in cluster.read_output("tail", "--quorum", "--json")
    path.rmdir()
    cluster.read_output("rotate-key", "operator-0", "--operator", 1)
    assert "rotate_operator_key" in cluster.read_output("tail", "--quorum", "--json")


def test_error_after_the_commit_names_the_entry(cluster: Cluster) -> None:
    cluster.start()
    key = cluster.run_command("generate-key", directory=cluster.directory / "own.key").stdout
    (cluster.directory / "keys/firm-1.key.new/unreadable").mkdir(parents=True)
    result = cluster.run_command("rotate-key", "firm-1", "--public-key", key.strip())
    entry = json.loads(cluster.read_output("tail", "--quorum", "--json").splitlines()[-1])
    assert result.returncode == 1
    assert f"rotate_firm_key committed at index {entry['index']}" in result.stderr
