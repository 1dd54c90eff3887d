"""The logged gateway users, their key, and the import of an earlier release's user files."""

import json
import re
import shutil
from pathlib import Path

import pytest

from harness.administration import copy_credentials
from harness.audit import assert_failure, link_replica_to_fork, start_fork
from harness.cluster import NODES, Cluster
from harness.engines import start_engines, wait_for_states
from harness.gateway import Gateway, format_login
from harness.gateway_steps import add_user, create_gateway, enter_order, log_in
from harness.released_data import GATEWAY_USERS, TWO_DAY_VERSIONS, extract_fixture, read_passwords
from harness.standby import start_standby, wait_until_copied
from harness.waiting import wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])
WRONG_PASSWORD = ("A", "wrong user name or password")
NO_QUORUM = ("S", "login timeout: fewer than two replicas have answered the query for the user")


def copy_gateway_credentials(cluster: Cluster, name: str = "copy") -> Path:
    """A directory that has only the firms' keys and the gateway key."""
    directory = copy_credentials(cluster, name)
    for path in (directory / "keys").iterdir():
        if not path.name.startswith(("firm-", "gateway-")):
            path.unlink()
    return directory


def get_login_slot(cluster: Cluster, gateway: Gateway, request: bytes) -> tuple[int, int]:
    """Logs in, and returns the firm and the session number that the log shows."""
    def list_opens() -> list[tuple[int, int]]:
        return [(int(firm), int(number)) for firm, number in re.findall(
            r"firm-(\d+)/(\d) session_open", cluster.read_output("tail", "--replica", 0))]

    open_count = len(list_opens())
    log_in(gateway, request).close()
    wait_until(lambda: len(list_opens()) > open_count, "replica 0 has the open")
    return list_opens()[-1]


def test_gateways_without_an_operator_key_agree_on_the_users(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    first, second = (create_gateway(cluster, name, copy_gateway_credentials(cluster, name))
                     for name in ("first", "second"))
    assert first.connect(format_login("ALICE", "")).read_disconnection() == WRONG_PASSWORD
    old_request = add_user(cluster, "ALICE", 0)
    connection = log_in(first, old_request)
    enter_order(connection, 1)
    log_in(second, add_user(cluster, "BOB", 0))
    enter_order(connection, 2)
    request = add_user(cluster, "ALICE", 0)
    for gateway in (first, second):
        assert gateway.connect(old_request).read_disconnection() == WRONG_PASSWORD
        assert get_login_slot(cluster, gateway, request) == (0, 7)
    cluster.read_output("gateway-user", "ALICE", "--remove")
    for gateway in (first, second):
        assert gateway.connect(request).read_disconnection() == WRONG_PASSWORD


@on_shared_memory
def test_log_has_neither_the_password_nor_its_hash(cluster: Cluster) -> None:
    cluster.start()
    password = cluster.read_output("gateway-user", "alice", "--firm", 3).strip()
    entry = cluster.wait_for_entry(1)
    assert (entry["action"], entry["user"], entry["user_firm"]) == ("set_gateway_user", "ALICE", 3)
    stored = b"".join(path.read_bytes() for path in cluster.directory.rglob("*.segment"))
    assert b"ALICE" in stored and b"argon2" not in stored and password.encode() not in stored


@on_shared_memory
def test_concurrently_added_users_get_different_sessions(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    directories = [cluster.directory, copy_credentials(cluster)]
    commands = {f"U{index}": cluster.start_command(
        "gateway-user", f"U{index}", "--firm", 1, directory=directories[index % 2])
        for index in range(12)}
    gateway = create_gateway(cluster)
    slots = []
    for name, command in commands.items():
        if command.wait_for_exit() == 0:
            request = format_login(name, command.read_stdout().strip())
            slots.append(get_login_slot(cluster, gateway, request))
        else:
            assert "all 8 sessions of firm 1" in command.read_stderr()
            assert command.read_stdout() == ""
    assert sorted(slots) == [(1, number) for number in range(8)]


@on_shared_memory
def test_outdated_replicas_do_not_admit_a_removed_user(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    gateway = create_gateway(cluster, login_timeout=3)
    request = add_user(cluster, "ALICE", 0)
    log_in(gateway, request)
    cluster.nodes["replica-2"].pause()
    cluster.read_output("gateway-user", "ALICE", "--remove")
    assert gateway.connect(request).read_disconnection() == WRONG_PASSWORD
    for node in ("replica-0", "replica-1"):
        cluster.nodes[node].pause()
    cluster.nodes["replica-2"].resume()
    assert gateway.connect(request).read_disconnection() == NO_QUORUM
    for node in ("replica-0", "replica-1"):
        cluster.nodes[node].resume()


@on_shared_memory
def test_liar_and_isolated_replica_choose_neither_user_nor_day(cluster: Cluster,
                                                               tmp_path: Path) -> None:
    """Replica 0 lies: it belongs to a running copy of the cluster. Replica 1 is unreachable."""
    cluster.start()
    cluster.stop_nodes(*reversed(NODES))
    fork = start_fork(cluster, tmp_path / "fork")
    try:
        cluster.start_nodes(*NODES)
        directory = tmp_path / "deceived"
        link_replica_to_fork(cluster, fork, directory)
        (directory / "run/replica-1.sock").unlink()
        gateway = create_gateway(cluster, "gateway", directory, login_timeout=3)
        request = format_login("ALICE", "")
        wait_until(lambda: gateway.connect(request).read_disconnection() == WRONG_PASSWORD,
                   "two replicas agree")
        # The gateway's links are older than the isolation, so they show nothing about this login.
        other_nodes = [cluster.nodes[node] for node in NODES if node != "replica-2"]
        for process in other_nodes:
            process.pause()
        assert gateway.connect(request).read_disconnection() == NO_QUORUM
        for process in other_nodes:
            process.resume()
    finally:
        fork.release_resources(keeps_files=False)


@on_shared_memory
def test_gateway_key_gets_no_status(cluster: Cluster) -> None:
    cluster.start()
    status_request = cluster.directory / "request"
    status_request.write_bytes(bytes(9))
    senders = {name: cluster.start_process(name, [
        "sh", "-c", f'exec "$0" "$1" {name} replica-0 < "$2"',
        cluster.bin_directory / "send_record", cluster.directory, status_request])
        for name in ("gateway-0", "operator-0")}
    wait_until(lambda: senders["operator-0"].read_stdout().count("response") >= 10,
               "the operator has answers")
    assert senders["gateway-0"].is_running() and senders["gateway-0"].read_stdout() == ""
    for sender in senders.values():
        sender.kill()


def test_rotated_gateway_key_keeps_the_passwords(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    directory = copy_gateway_credentials(cluster)
    gateway = create_gateway(cluster, "gateway", directory)
    old_request = add_user(cluster, "ALICE", 0)
    log_in(gateway, old_request)
    cluster.read_output("rotate-key", "gateway-0")
    request = add_user(cluster, "BOB", 0)
    assert gateway.connect(request).read_disconnection()[0] == "S"
    shutil.copy(cluster.directory / "keys/gateway-0.key", directory / "keys")
    log_in(gateway, request)
    assert gateway.connect(old_request).read_disconnection()[0] == "S"
    wait_until(lambda: "copy the former key" in gateway.process.read_stderr(), "it names the cause")
    shutil.copy(cluster.directory / "keys/gateway-0.key.former-1", directory / "keys")
    log_in(gateway, old_request)


def start_upgraded_cluster(cluster: Cluster, version: str = TWO_DAY_VERSIONS[-1]) -> None:
    extract_fixture(cluster, f"exchange/{version}-two-days.tar.xz")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    start_engines(cluster)


def check_released_users(cluster: Cluster, gateway: Gateway, passwords: dict[str, str]) -> None:
    for name, slot in GATEWAY_USERS.items():
        assert get_login_slot(cluster, gateway, format_login(name, passwords[name])) == slot
    assert gateway.connect(format_login("GONE", passwords["GONE"])).read_disconnection()[0] == "A"


@on_shared_memory
@pytest.mark.parametrize("version, free_number", zip(TWO_DAY_VERSIONS, (7, 6)))
def test_gateway_imports_the_users_of_an_earlier_release(cluster: Cluster, version: str,
                                                         free_number: int) -> None:
    start_upgraded_cluster(cluster, version)
    gateway = create_gateway(cluster)
    check_released_users(cluster, gateway, read_passwords(cluster))
    assert get_login_slot(cluster, gateway, add_user(cluster, "NEW", 2)) == (2, free_number)
    cluster.read_output("gateway-user", "BOLT", "--remove")
    cluster.stop_nodes("gateway")
    gateway.start()
    request = format_login("BOLT", read_passwords(cluster)["BOLT"])
    assert gateway.connect(request).read_disconnection() == WRONG_PASSWORD
    assert "not imported" not in gateway.process.read_stderr()


@on_shared_memory
def test_first_new_user_does_not_take_the_number_of_a_user_file(cluster: Cluster) -> None:
    start_upgraded_cluster(cluster)
    request = add_user(cluster, "NEW", 0)
    assert get_login_slot(cluster, create_gateway(cluster), request) == (0, 6)


@on_shared_memory
def test_operator_imports_the_users_of_a_separate_gateway(cluster: Cluster) -> None:
    start_upgraded_cluster(cluster)
    passwords = read_passwords(cluster)
    directory = copy_gateway_credentials(cluster)
    shutil.move(cluster.directory / "gateway-users", directory)
    gateway = create_gateway(cluster, "gateway", directory)
    assert gateway.connect(format_login("ACME", passwords["ACME"])).read_disconnection()[0] == "S"
    wait_until(lambda: "import-gateway-users" in gateway.process.read_stderr(), "it names the step")
    for user_count in (3, 0):
        output = cluster.read_output("import-gateway-users", directory)
        assert json.loads(output) == {"imported_user_count": user_count}
    check_released_users(cluster, gateway, passwords)


@on_shared_memory
def test_conflicting_files_of_a_second_gateway_are_refused(cluster: Cluster) -> None:
    start_upgraded_cluster(cluster)
    directory = copy_gateway_credentials(cluster)
    users = Path(shutil.copytree(cluster.directory / "gateway-users", directory / "gateway-users"))
    text = (users / "ACME.toml").read_text()
    (users / "OTHER.toml").write_text(text)
    (users / "ACME2.toml").write_text(text.replace("session = 7", "session = 5"))
    (users / "BOLT.toml").write_text(text.replace("session = 7", "session = 4"))
    (users / "FREE.toml").write_text(text.replace("session = 7", "session = 3"))
    create_gateway(cluster)
    result = cluster.run_command("import-gateway-users", directory)
    for error in ("OTHER.toml is not imported: session 7 of firm 0 belongs to user ACME",
                  "ACME2.toml is not imported: the log has user ACME2 with another password",
                  "BOLT.toml is not imported: the log has user BOLT with session 7 of firm 1"):
        assert_failure(result, 1, error)
    assert {path.stem for path in users.glob("*.toml")} == {"OTHER", "ACME2", "BOLT"}
    gateway, passwords = create_gateway(cluster, "second", directory), read_passwords(cluster)
    check_released_users(cluster, gateway, passwords)
    assert get_login_slot(cluster, gateway, format_login("FREE", passwords["ACME"])) == (0, 3)
    assert gateway.connect(format_login("OTHER", passwords["ACME"])).read_disconnection()[0] == "S"

    cluster.read_output("gateway-user", "ACME", "--remove")
    (users / "ACME.toml").write_text(text)
    assert_failure(cluster.run_command("import-gateway-users", directory), 1,
                   "an operator has removed user ACME")


@on_shared_memory
def test_concurrent_imports_agree_on_one_gateway_key(cluster: Cluster) -> None:
    start_upgraded_cluster(cluster)
    directories = [copy_credentials(cluster, f"copy-{index}") for index in range(4)]
    commands = [cluster.start_command("gateway-user", f"U{index}", "--firm", 5, directory=directory)
                for index, directory in enumerate(directories)]
    assert [command.wait_for_exit() for command in commands] == [0] * len(commands)
    [directory] = [path for path in directories if (path / "keys/gateway-0.key").exists()]
    gateway = create_gateway(cluster, "gateway", directory)
    for index, command in enumerate(commands):
        log_in(gateway, format_login(f"U{index}", command.read_stdout().strip()))


@on_shared_memory
def test_invalid_user_file_is_neither_a_wrong_password_nor_a_user(cluster: Cluster) -> None:
    start_upgraded_cluster(cluster)
    users = cluster.directory / "gateway-users"
    text = (users / "ACME.toml").read_text().replace("firm = 0", "firm = 4")
    variants = {
        "UTF16": (text.encode("utf-16"), "the file is UTF-16"),
        "EMPTY": (b"", "firm is missing"),
        "SYNTAX": (b"firm = ", "line 1"),
        "HASH": (re.sub(r"\$\w+", "", text).encode(), "password_hash is missing or invalid"),
        "CUT": (text[:-40].encode() + b'"', "password_hash is missing or invalid"),
        "KEY": (f"{text}disabled = true\n".encode(), "unknown key 'disabled'"),
        "BOOL": (text.replace("firm = 4", "firm = false").encode(), "firm is missing or invalid"),
        "RANGE": (text.replace("session = 7", "session = 8").encode(), "session is missing or"),
        "LOOP": (b"", "")}
    for name, (contents, _) in variants.items():
        (users / f"{name}.toml").write_bytes(contents)
    # Opening it fails with ELOOP, also for root.
    (users / "LOOP.toml").unlink()
    (users / "LOOP.toml").symlink_to("LOOP.toml")
    (users / "MARK.toml").write_bytes(text.replace("\n", "\r\n").encode("utf-8-sig"))
    gateway, password = create_gateway(cluster), read_passwords(cluster)["ACME"]
    for name, (_, error) in variants.items():
        assert gateway.connect(format_login(name, password)).read_disconnection()[0] == "S"
        wait_until(lambda: f"{name}.toml is not imported: {error}" in gateway.process.read_stderr(),
                   f"the gateway names the error in {name}.toml")
    assert get_login_slot(cluster, gateway, format_login("MARK", password)) == (4, 7)
    log_in(gateway, add_user(cluster, "KEY", 4))
    assert not (users / "KEY.toml").exists()


@on_shared_memory
@pytest.mark.parametrize("is_key_logged", [False, True])
def test_second_site_has_the_users(cluster: Cluster, tmp_path: Path, is_key_logged: bool) -> None:
    """With a logged key, the second site has a cluster.toml from before that key."""
    cluster.initialize()
    path = cluster.directory / "cluster.toml"
    if is_key_logged:
        path.write_text(re.sub(r"gateway_keys = \[.*?\]\n", "", path.read_text(), flags=re.DOTALL))
        (cluster.directory / "keys/gateway-0.key").unlink()
    first_config = path.read_text()
    cluster.start_nodes(*NODES)
    engines = start_engines(cluster)
    wait_for_states(cluster, *["running"] * 3)
    standby = start_standby(cluster, tmp_path / "standby")
    request = add_user(cluster, "ALICE", 2, "--session", 4)
    wait_until_copied(cluster, standby)
    for process in (standby, *engines):
        assert process.terminate() == 0
    cluster.cut_power(*NODES)
    path.write_text(first_config)
    predecessor, cluster.directory = cluster.directory, tmp_path / "second-site"
    cluster.read_output("init", "--from-cluster", predecessor, "--from-archive",
                        tmp_path / "standby")
    cluster.start_nodes(*NODES)
    start_engines(cluster)
    assert get_login_slot(cluster, create_gateway(cluster), request) == (2, 4)
