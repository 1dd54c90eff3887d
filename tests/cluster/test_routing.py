"""The routing map, and the clients, gateway and engines that follow it."""

import json
import re
import shutil
import subprocess
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest

from harness.cluster import REPLICA_IDS, REPLICAS, Cluster
from harness.gateway import Connection, Gateway, format_login
from harness.market import Market, get_partition_directory
from harness.ouch import format_enter_order, get_token
from harness.process import Process
from harness.python_package import load_package
from harness.routing import kill_replicas, start_market, start_partition
from harness.waiting import wait_until

# By XXH64, with two partitions.
STOCKS = ("AAPL", "ACME")

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def slotlog(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    start_market(cluster, disconnect_timeout_us=60_000_000)
    return load_package(cluster, monkeypatch)


def read_json(cluster: Cluster, subcommand: str, *arguments: object) -> Any:
    return json.loads(cluster.read_output(subcommand, *arguments))


def close_day_in_halt(cluster: Cluster, *arguments: object) -> None:
    cluster.read_output("halt")
    cluster.read_output("close-day", *arguments)
    cluster.read_output("resume")


def start_engines(cluster: Cluster) -> list[Process]:
    return [cluster.start_process("engine", [
        cluster.bin_directory / "matching_engine",
        get_partition_directory(cluster.directory, partition), "--replica", replica_id])
        for partition in (0, 1) for replica_id in REPLICA_IDS]


def commit_order(slotlog: ModuleType, client: Any, session: int, key: str, payload: bytes) -> Any:
    """Returns the outcome. A stalled host can make a partition unavailable for a moment."""
    outcomes = []

    def is_submitted() -> bool:
        assert not client.wait(0.01)
        try:
            return bool(client.submit(session, key, payload, 7))
        except slotlog.OrderRefusedError:
            return False

    def has_outcome() -> bool:
        outcomes.extend(client.wait(0.01))
        return bool(outcomes)

    wait_until(is_submitted, f"the client accepts an order for {key}")
    wait_until(has_outcome, f"the order for {key} has an outcome")
    [outcome] = outcomes
    assert (outcome.is_committed, outcome.session, outcome.user_data) == (True, session, 7)
    return outcome


def test_client_follows_a_move_and_outlives_a_partition(cluster: Cluster, slotlog: ModuleType,
                                                        tmp_path: Path) -> None:
    moves = tmp_path / "moves.csv"
    moves.write_text("\ufeffkey,partition\r\nAAPL, 1\r\n\r\n"
                     + "".join(f'"KEY{number}",{number % 2}\n' for number in range(300)))
    with slotlog.MarketClient(cluster.directory) as client:
        assert (client.get_partition_count(), client.find_partition("AAPL")) == (2, None)
        session = client.open_session(3)
        assert read_json(cluster, "move-keys", "--file", moves) == {"key_count": 301,
                                                                    "first_day": 2}
        for partition, stock in enumerate(STOCKS):
            outcome = commit_order(slotlog, client, session, stock, stock.encode())
            assert outcome.partition == partition
            log = cluster.read_output("tail", "--partition", partition, "--quorum", "--json")
            entry = json.loads(log.splitlines()[outcome.log_index - 1])
            assert entry["payload_hex"] == stock.encode().hex() and '"AAPL":1' in log
            assert client.get_client(partition).get_session_state(session).firm == 3

        close_day_in_halt(cluster)

        def has_new_map() -> bool:
            client.wait(0.01)
            return bool(client.find_partition("AAPL") == 1)

        wait_until(has_new_map, "the client has the map of day 2")
        assert [client.find_partition(f"KEY{number}") for number in range(300)] == [0, 1] * 150
        assert commit_order(slotlog, client, session, "AAPL", b"moved").partition == 1
        with pytest.raises(slotlog.InputError, match="expected 0 to 1"):
            client.get_client(2)

        kill_replicas(cluster, 0)
        assert commit_order(slotlog, client, session, "AAPL", b"alone").partition == 1

    with slotlog.MarketClient(cluster.directory) as client:
        session = client.open_session(4)
        assert commit_order(slotlog, client, session, "AAPL", b"new client").partition == 1

        def is_unavailable() -> bool:
            client.wait(0.01)
            return "partition 0: unavailable" in client.explain_refusal(session, "KEY0")

        wait_until(is_unavailable, "the client refuses orders for partition 0")
        with pytest.raises(slotlog.OrderRefusedError, match="unavailable"):
            client.submit(session, "KEY0", b"refused")

    result = cluster.run_command("submit", "--firm", 5, "--key", "AAPL", stdin="order\n")
    assert result.returncode == 0, result.stderr
    assert read_json(cluster, "routes", "AAPL", "ACME", "--firm", 5) == {
        "day": 2, "hash_partition_count": 2, "routes": {"AAPL": 1, "ACME": 1}, "moves": {}}


@on_shared_memory
def test_failed_open_leaves_no_session(cluster: Cluster, slotlog: ModuleType) -> None:
    with (slotlog.Client(get_partition_directory(cluster.directory, 1)) as other,
          slotlog.MarketClient(cluster.directory) as client):
        for _ in range(8):
            other.open_session(0)
        with pytest.raises(slotlog.NoFreeSessionError):
            client.open_session(0)
        session = client.open_session(1)
        assert [commit_order(slotlog, client, session, stock, b"order").partition
                for stock in STOCKS] == [0, 1]


@on_shared_memory
def test_exchange_rejects_an_order_for_another_partition(cluster: Cluster,
                                                         slotlog: ModuleType) -> None:
    engines = start_engines(cluster)

    def read_answer(partition: int, token: int) -> bytes:
        """Submits an order for AAPL. Returns the answer's type, and the reason of a rejection."""
        result = cluster.run_command("submit", "--firm", token, "--partition", partition, "--hex",
                                     stdin=format_enter_order(token, "AAPL").hex())
        assert result.returncode == 0, result.stderr
        messages = []
        with slotlog.OutputReader(get_partition_directory(cluster.directory, partition)) as reader:
            reader.open_stream(token)

            def has_answer() -> bool:
                messages.extend(reader.wait())
                return bool(messages)

            wait_until(has_answer, "two engines answer")
        answer: bytes = messages[0].payload
        assert get_token(answer) == token
        return answer[:1] + (answer[-1:] if answer[:1] == b"J" else b"")

    cluster.read_output("move-keys", "AAPL", "--to", 1)
    assert read_json(cluster, "routes")["moves"] == {"AAPL": 1}
    assert [read_answer(0, 1), read_answer(1, 1)] == [b"A", b"JS"]
    close_day_in_halt(cluster)
    assert [read_answer(0, 2), read_answer(1, 2)] == [b"JS", b"A"]

    # The engines restore the snapshot of the close.
    assert [engine.terminate() for engine in engines] == [0] * 6
    engines = start_engines(cluster)
    assert [read_answer(0, 3), read_answer(1, 3)] == [b"JS", b"A"]
    cluster.read_output("snapshot")
    assert [engine.terminate() for engine in engines] == [0] * 6
    cluster.stop_nodes(*(f"{node}@1" for node in REPLICAS))
    replay = cluster.start_process("replay", [
        cluster.bin_directory / "matching_engine", "--replay",
        get_partition_directory(cluster.directory, 1) / "replica-0"])
    assert replay.wait_for_exit() == 0, replay.read_stdout() + replay.read_stderr()
    assert json.loads(replay.read_stdout())["equal_messages"] > 0


@on_shared_memory
def test_gateway_has_a_port_for_each_partition(cluster: Cluster) -> None:
    start_market(cluster)
    start_engines(cluster)
    gateway = Gateway(cluster, "--login-timeout=60", "--idle-timeout=60", "--order-timeout=60")
    login = format_login(*gateway.get_credentials(0))
    for partition in (0, 1):
        def are_engines_running() -> bool:
            status = read_json(cluster, "status", "--json", "--partition", partition)
            return all(engine["state"] == "running" for engine in status["engines"])

        wait_until(are_engines_running, f"the engines of partition {partition} run")

    def read_answer_types(partition: int) -> list[bytes]:
        connection = Connection(gateway.port + partition)
        connection.socket.sendall(login)
        connection.read_acceptance()
        connection.send_orders(*(format_enter_order(*order) for order in enumerate(STOCKS)))
        answer_types = [message[:1] for message in connection.read_messages(2)]
        connection.close()
        return answer_types

    result = cluster.run_command("gateway", "--port", gateway.port)
    assert result.returncode == 1 and "in use" in result.stderr
    assert read_answer_types(0) == [b"A", b"J"]
    # A drop copy uses the firm's key, which only partition 0's directory has.
    (cluster.directory / "keys" / "subscriber-0.key").unlink()
    password = cluster.read_output("gateway-user", "COPY", "--firm", 0, "--access", "drop-copy")
    drop_copy = Connection(gateway.port + 1)
    drop_copy.socket.sendall(format_login("COPY", password.strip()))
    drop_copy.read_acceptance()
    drop_copy.close()
    kill_replicas(cluster, 0)
    cluster.stop_nodes("gateway")
    gateway.start()
    assert read_answer_types(1) == [b"J", b"A"]


@on_shared_memory
def test_move_needs_every_partition_on_one_day(cluster: Cluster) -> None:
    start_market(cluster)
    for arguments, error in ((["AAPL", "--to", "2"], "expected 0 to 1"), (["AAPL"], "--to"),
                             (["A" * 33, "--to", "1"], "expected 1 to 32")):
        result = cluster.run_command("move-keys", *arguments)
        assert result.returncode == 2 and error in result.stderr

    cluster.stop_nodes(*(f"{node}@0" for node in REPLICAS))
    result = cluster.run_command("move-keys", "AAPL", "--to", 1, "--timeout", 1)
    assert result.returncode == 1 and "partition " in result.stderr
    assert read_json(cluster, "routes", "--partition", 1)["moves"] == {}

    start_partition(cluster, 0, REPLICAS)
    cluster.read_output("close-day", "--partition", 1)
    result = cluster.run_command("move-keys", "AAPL", "--to", 1)
    assert result.returncode == 1 and "partition 0 is on day 1" in result.stderr

    cluster.read_output("close-day", "--partition", 0)
    for _ in range(2):
        assert read_json(cluster, "move-keys", "AAPL", "--to", 1)["first_day"] == 3
    entries = [json.loads(line) for partition in (0, 1) for line in cluster.read_output(
        "tail", "--partition", partition, "--quorum", "--json").splitlines()]
    given_up, taken = (entry for entry in entries if entry.get("action") == "move_keys")
    assert given_up["moves"] == taken["moves"] == {"AAPL": 1}


@on_shared_memory
def test_partition_that_misses_the_close_of_a_move_stays_halted(cluster: Cluster) -> None:
    def check_refusal(error: str, *command: object) -> None:
        result = cluster.run_command(str(command[0]), *command[1:])
        assert result.returncode == 2 and error in result.stderr, result

    start_market(cluster)
    cluster.read_output("move-keys", "AAPL", "--to", 1)
    check_refusal("partition 0 is not halted", "close-day")
    cluster.read_output("halt")
    cluster.stop_nodes(*(f"{node}@0" for node in REPLICAS))
    check_refusal("partition 0 does not answer", "close-day")
    start_partition(cluster, 0, REPLICAS)

    # As after a close that was interrupted.
    cluster.read_output("close-day", "--partition", 1)
    check_refusal("complete `slotlog close-day`", "resume")
    cluster.stop_nodes(*(f"{node}@0" for node in REPLICAS))
    resume = cluster.start_command("resume", "--timeout", 40)
    wait_until(lambda: "resume" in cluster.read_output("tail", "--partition", 1, "--quorum"),
               "partition 1 has resumed")
    start_partition(cluster, 0, REPLICAS)
    assert resume.wait_for_exit() == 1 and "failed in partition 0" in resume.read_stderr()
    cluster.read_output("close-day")
    cluster.read_output("resume")
    for partition in (0, 1):
        assert read_json(cluster, "routes", "--partition", partition)["routes"] == {"AAPL": 1}


def give_up_key(cluster: Cluster, work_directory: Path, key: str) -> None:
    """Only partition 1 logs a move to partition 0, as when `move-keys` is interrupted."""
    directory = work_directory / "only-partition-1"
    shutil.copytree(cluster.directory / "keys", directory / "keys", dirs_exist_ok=True)
    text = (cluster.directory / "partition-1" / "cluster.toml").read_text()
    text = re.sub(r"(?m)^(partition|hash_partition_count|socket_directory) = .*$", "", text)
    sockets = next((cluster.directory / "partition-1").rglob("replica-0.sock")).parent
    (directory / "cluster.toml").write_text(f'socket_directory = "{sockets}"\n{text}')
    subprocess.run([cluster.program, "move-keys", directory, key, "--to", "0"], check=True)


@on_shared_memory
def test_incomplete_move_leaves_no_key_without_a_partition(cluster: Cluster,
                                                           tmp_path: Path) -> None:
    def list_owners(key: str) -> list[int]:
        return [read_json(cluster, "routes", key, "--partition", partition)["routes"][key]
                for partition in (0, 1)]

    start_market(cluster)
    routes = read_json(cluster, "routes", *"ABCDEFGH")["routes"]
    first_key, second_key, *_ = (key for key, partition in routes.items() if partition == 1)
    give_up_key(cluster, tmp_path, first_key)
    cluster.read_output("halt")
    result = cluster.run_command("close-day")
    assert result.returncode == 2 and f'owner of "{first_key}" on day 2' in result.stderr, result
    cluster.read_output("move-keys", first_key, "--to", 0)
    cluster.read_output("close-day")
    assert list_owners(first_key) == [0, 0]

    give_up_key(cluster, tmp_path, second_key)
    # As when partition 1 is down at the close.
    cluster.read_output("close-day", "--partition", 0, "--day", 2)
    result = cluster.run_command("close-day")
    assert result.returncode == 0 and "giving the late partitions" in result.stderr, result
    assert list_owners(second_key) == [1, 1]
    Market(cluster).wait_for_disagreements()


@on_shared_memory
def test_move_keys_reads_files_of_spreadsheets(cluster: Cluster, tmp_path: Path) -> None:
    def move_keys(contents: bytes, *arguments: str) -> subprocess.CompletedProcess[str]:
        (tmp_path / "moves.csv").write_bytes(contents)
        return cluster.run_command("move-keys", "--file", tmp_path / "moves.csv", *arguments)

    start_market(cluster, 1)
    for text in ('\ufeffKEY,PARTITION\r\nA,0\r\n,\r\n', '"Key","Partition"\r"B,""1""","0"\r',
                 "Symbol;Partition;\nBRK B ; 0;\n", "Nestl\u00e9\t0"):
        result = move_keys(text.encode())
        assert result.returncode == 0, result
    for character in "\u00a0\u200b\u202f\u00ad\ufeff\u3164\ufe0f\x7f":
        result = move_keys(f"C,0\nD{character},0\n".encode())
        assert result.returncode == 2 and "line 2" in result.stderr, result
        assert "invisible character" in result.stderr and character.encode().hex() in result.stderr
    for row in (b"D;100;0", b"D;1,0", b"D\t1\t0"):
        assert "expected KEY,PARTITION" in move_keys(row).stderr
    assert "not UTF-8" in move_keys(b"D\xa0,0").stderr
    assert r"\xa0" in move_keys("D,0\u00a0".encode()).stderr
    assert "invisible" in cluster.run_command("move-keys", "D\u00a0", "--to", 0).stderr
    assert move_keys(b"45c2a0,0", "--hex").returncode == 0
    assert list(read_json(cluster, "routes")["moves"]) == [
        "A", 'B,"1"', "BRK B", "E\u00a0", "Nestl\u00e9"]


@on_shared_memory
def test_added_partition_gets_the_map_and_then_a_key(cluster: Cluster,
                                                     monkeypatch: pytest.MonkeyPatch) -> None:
    start_market(cluster, 1, disconnect_timeout_us=60_000_000)
    slotlog = load_package(cluster, monkeypatch)
    cluster.read_output("move-keys", "AAPL", "--to", 0)
    cluster.read_output("close-day")
    cluster.read_output("move-keys", "IBM", "MSFT", "--to", 0)
    with slotlog.MarketClient(cluster.directory) as client:
        cluster.read_output("add-partition", "--partition", 1)
        start_partition(cluster, 1)
        assert read_json(cluster, "routes", "--partition", 1) == {
            "day": 2, "hash_partition_count": 1, "routes": {"AAPL": 0},
            "moves": {"IBM": 0, "MSFT": 0}}
        cluster.read_output("move-keys", "IBM", "--to", 1)
        close_day_in_halt(cluster, "--day", 2)

        session = client.open_session(0)
        assert commit_order(slotlog, client, session, "MSFT", b"order").partition == 0
        assert "in partition 1, which" in client.explain_refusal(session, "IBM")
        with pytest.raises(slotlog.OrderRefusedError, match="unavailable"):
            client.submit(session, "IBM", b"order")

    result = cluster.run_command("submit", "--firm", 1, "--key", "IBM", stdin="moved")
    assert result.returncode == 0, result.stderr
    assert b"moved".hex() in cluster.read_output("tail", "--partition", 1, "--quorum", "--json")
    for arguments, exit_status in (("--key IBM --partition 0", 1), ("", 2)):
        result = cluster.run_command("submit", "--firm", 1, *arguments.split(), stdin="misrouted")
        assert (result.returncode, result.stdout) == (exit_status, "")
