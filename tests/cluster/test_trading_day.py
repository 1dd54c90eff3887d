"""Two compressed trading days, and what `close-day` does to the gateway and the archive."""

import json
import threading
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import REPLICA_IDS, Cluster
from harness.exchange import Exchange
from harness.gateway import Connection, Gateway
from harness.ouch import format_cancel_order, format_enter_order, get_token
from harness.waiting import wait_until

ORDERS_PER_DAY = 200


def close_day(cluster: Cluster, *arguments: object) -> dict[str, Any]:
    return dict(json.loads(cluster.read_output("close-day", *arguments)))


def describe_messages(messages: list[bytes]) -> list[tuple[bytes, int]]:
    return [(message[:1], get_token(message)) for message in messages]


def start_exchange(cluster: Cluster, **settings: object) -> tuple[Exchange, Gateway]:
    cluster.start(**settings)
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    wait_until(lambda: cluster.get_status()["engines"], "the cluster has engines")
    cluster.read_output("wait-healthy")
    return exchange, Gateway(cluster, "--idle-timeout", 60)


def trade_for_a_day(gateway: Gateway) -> tuple[Connection, str]:
    """Every day uses the same tokens. Returns the connection and its session."""
    connection = gateway.request_login(0)
    session, sequence = connection.read_acceptance()
    assert sequence == 1
    connection.send_orders(*map(format_enter_order, range(ORDERS_PER_DAY)))
    assert describe_messages(connection.read_messages(ORDERS_PER_DAY)) == [
        (b"A", token) for token in range(ORDERS_PER_DAY)]
    return connection, session


def check_end_of_day(connection: Connection) -> None:
    assert describe_messages(connection.read_to_end_of_session()) == [
        (b"C", token) for token in range(ORDERS_PER_DAY)]


def check_archive(cluster: Cluster, archive: Path, replica_id: int, close_index: int) -> None:
    """The archive has every segment through the close and its snapshot's certificate, with its
    final bytes."""
    segments = cluster.get_data_directory(f"replica-{replica_id}") / "segments"
    archived_index = cluster.get_replica_status(replica_id)["archived_index"]
    assert archived_index >= close_index
    paths = [path for path in segments.glob("*.segment")
             if int(path.stem.split("-")[1]) <= archived_index]
    assert sorted((path.stem, path.read_bytes()) for path in paths) == sorted(
        (path.stem.rsplit("-", 2)[0], path.read_bytes())
        for path in (archive / str(replica_id)).glob("*.segment"))
    cluster.read_output("verify", "--archive", archive / str(replica_id))
    output = cluster.read_output("tail", "--archive", archive / str(replica_id), "--json")
    entries = [json.loads(line) for line in output.splitlines()][:close_index]
    assert entries == cluster.read_log(replica_id)[:close_index]
    assert entries[-1]["action"] == "close_day"


@pytest.mark.smoke
def test_two_days_under_load_with_the_leader_killed_during_the_close(cluster: Cluster,
                                                                     tmp_path: Path) -> None:
    archive, gate = tmp_path / "archive", tmp_path / "gate"
    for replica_id in REPLICA_IDS:
        (archive / str(replica_id)).mkdir(parents=True)
    exchange, gateway = start_exchange(cluster, segment_bytes=64 << 10, archive_command=(
        f'test -e {gate} && cp "$1" {archive}/$2/ && echo "$2 $1" >> {tmp_path}/runs'))
    submitters = [cluster.start_submitter(firm) for firm in (1, 2, 3)]
    for submitter in submitters:
        submitter.start_stream()
        submitter.wait_for_commits(200)

    # Day 1 closes while the firms keep sending. The gate holds the close until the leader is dead.
    connection, first_session = trade_for_a_day(gateway)
    leader = cluster.find_leader()
    survivors = [replica_id for replica_id in REPLICA_IDS if replica_id != leader]
    command = cluster.start_command("close-day")
    wait_until(lambda: "the day ended" in command.read_stderr(), "the close has committed")
    cluster.kill_nodes(f"replica-{leader}")
    assert command.is_running()
    gate.touch()
    assert command.wait_for_exit() == 0
    result = json.loads(command.read_stdout())
    assert (result["day"], result["archived"], result["replicas"]) == (1, True, survivors)
    for replica_id in survivors:
        check_archive(cluster, archive, replica_id, result["index"])
    check_end_of_day(connection)

    # Day 2 starts at sequence 1, for an engine that continues from the close's snapshot too.
    cluster.start_nodes(f"replica-{leader}")
    exchange.kill_engines(survivors[0])
    exchange.start_engines(survivors[0])
    exchange.wait_for_value("restored_index", result["index"], survivors[0])
    cluster.read_output("wait-healthy")
    exchange.kill_engines(survivors[1])
    connection, second_session = trade_for_a_day(gateway)
    assert second_session != first_session
    exchange.start_engines(survivors[1])
    for submitter in submitters:
        submitter.wait_for_commits(200)

    # Day 2 closes as the runbook says.
    cluster.read_output("halt")
    result = close_day(cluster)
    assert (result["day"], result["archived"]) == (2, True)
    check_end_of_day(connection)
    wait_until(lambda: not close_day(cluster, "--wait")["pending"], "all nodes have finished")
    for replica in cluster.get_status()["replicas"]:
        assert (replica["day"], replica["trading"]) == (3, "halted")
        assert replica["certified_index"] >= result["index"]
        check_archive(cluster, archive, replica["id"], result["index"])
    runs = (tmp_path / "runs").read_text().splitlines()
    assert len(runs) == len(set(runs))

    for submitter in submitters:
        submitter.finish()
        assert submitter.count_outcomes("unknown") == 0
    cluster.wait_for_entry(cluster.get_last_acknowledged_index(), leader)
    log = cluster.read_log(leader)
    # The firms keep sending, and the example exchange answers orders during a halt.
    halt_index = max(entry["index"] for entry in log if entry.get("action") == "halt")
    assert halt_index < result["index"]
    assert "order" not in [entry["type"] for entry in log[halt_index:]]
    for submitter in submitters:
        for submission in submitter.get_session().submissions:
            if submission.index is not None:
                assert log[submission.index - 1]["payload_hex"] == submission.payload.hex()
    exchange.wait_for_equal_states(*REPLICA_IDS)
    cluster.read_output("verify")


@pytest.mark.parametrize("transport", ["shm"])
def test_slow_archive_gets_the_snapshot_of_the_close(cluster: Cluster, tmp_path: Path) -> None:
    archive, gate = tmp_path / "archive", tmp_path / "gate"
    for replica_id in REPLICA_IDS:
        (archive / str(replica_id)).mkdir(parents=True)
    exchange, gateway = start_exchange(cluster, archive_command=(
        f'until test -e {gate}; do sleep 0.1; done; cp "$1" {archive}/$2/'))
    trade_for_a_day(gateway)
    command = cluster.start_command("close-day")
    directories = [exchange.get_directory(engine_id) for engine_id in REPLICA_IDS]
    wait_until(lambda: all(any(directory.glob("archiving/*.close")) for directory in directories),
               "the replicas have linked the close's snapshot")
    command.kill()
    for _ in range(3):
        cluster.read_output("snapshot")
    wait_until(lambda: all(next(directory.glob("archiving/*.close")).stat().st_nlink == 1
                           for directory in directories), "the engines have deleted that snapshot")
    gate.touch()
    result = close_day(cluster, "--wait")
    assert result["archived"]
    wait_until(lambda: [replica["archived_snapshot_index"]
                        for replica in cluster.get_status()["replicas"]] == [result["index"]] * 3,
               "each archive has the close's snapshot")
    wait_until(lambda: not any(any(directory.glob("archiving/*")) for directory in directories),
               "the replicas have removed their links")
    for replica_id in REPLICA_IDS:
        cluster.read_output("verify", "--archive", archive / str(replica_id))


@pytest.mark.parametrize("transport", ["shm"])
def test_only_the_previous_session_can_be_replayed(cluster: Cluster) -> None:
    _, gateway = start_exchange(cluster)
    sessions = []
    for _ in range(2):
        connection, session = trade_for_a_day(gateway)
        sessions.append(session)
        assert not close_day(cluster)["archived"]
        check_end_of_day(connection)

    connection = gateway.request_login(0, ORDERS_PER_DAY + 1, sessions[1])
    assert connection.read_acceptance() == (sessions[1], ORDERS_PER_DAY + 1)
    connection.send_orders(format_enter_order(7))
    check_end_of_day(connection)
    code, text = gateway.request_login(0, 2 * ORDERS_PER_DAY + 2, sessions[1]).read_disconnection()
    assert code == "S" and f"the session ended at {2 * ORDERS_PER_DAY}" in text
    code, text = gateway.request_login(0, 1, sessions[0]).read_disconnection()
    assert code == "S" and "the current session is" in text

    # The order in the ended session did not reach the new one.
    connection = gateway.request_login(0, 0)
    assert connection.read_acceptance()[1] == 1
    cluster.read_output("close-day", "--day", 3)
    assert connection.read_to_end_of_session() == []


@pytest.mark.parametrize("transport", ["shm"])
def test_session_ends_with_its_last_message_while_the_client_sends(cluster: Cluster) -> None:
    _, gateway = start_exchange(cluster)
    connection = gateway.log_in(0)
    is_finished = threading.Event()

    def send_orders() -> None:
        for token in range(1 << 20):
            if is_finished.wait(0.0005):
                return
            connection.send_orders(format_enter_order(token), format_cancel_order(token))

    thread = threading.Thread(target=send_orders)
    thread.start()
    try:
        messages = connection.read_messages(100)
        index = close_day(cluster)["index"]
    finally:
        is_finished.set()
        thread.join()
    messages += connection.read_to_end_of_session()
    tokens = [int(bytes.fromhex(entry["payload_hex"])[1:15])
              for entry in cluster.read_log(0)[:index]
              if entry.get("payload_hex", "").startswith(b"O".hex())]
    assert describe_messages(messages) == [
        (kind, token) for token in tokens for kind in (b"A", b"C")]


@pytest.mark.parametrize("transport", ["shm"])
def test_close_fails_while_the_archive_does_and_archives_no_segment_twice(cluster: Cluster,
                                                                          tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster.start(archive_command=f'test ! -e {archive}/$2/"${{1##*/}}" && cp "$1" {archive}/$2/')
    assert cluster.run_command("close-day", "--wait").returncode == 2
    cluster.commit_orders(10)
    result = cluster.run_command("close-day", "--timeout", 3)
    assert result.returncode == 1 and "archive_command exited with status 1" in result.stderr

    for replica_id in REPLICA_IDS:
        (archive / str(replica_id)).mkdir(parents=True)
    wait_until(lambda: not close_day(cluster, "--wait")["pending"], "all replicas have archived")
    cluster.kill_nodes("replica-0", "replica-1")
    cluster.start_nodes("replica-0", "replica-1")
    cluster.commit_orders(10)
    closed = close_day(cluster)
    assert closed["day"] == 2
    for replica_id in closed["replicas"]:
        check_archive(cluster, archive, replica_id, closed["index"])
