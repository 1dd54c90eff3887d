"""What clients, readers and the gateway learn when they resume, after a crash or a recovery."""

import shutil
from typing import TYPE_CHECKING

import pytest

from harness.cluster import MEMNODES, NODES, REPLICAS, Cluster
from harness.engines import start_engines
from harness.gateway import Gateway
from harness.ouch import format_enter_order, get_token
from harness.python_package import is_resolved, load_package, poll_until, wait_for_status
from harness.storage import back_up_replica, wait_until_durable
from harness.waiting import wait_until

if TYPE_CHECKING:
    import slotlog

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])
# Clients in this process are not polled while the test restarts nodes.
LONG_TIMEOUTS = dict(client_grace_period_us=60_000_000, disconnect_timeout_us=0)


@pytest.fixture(autouse=True)
def import_package(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    globals()["slotlog"] = load_package(cluster, monkeypatch)


def resume_session(client: "slotlog.Client") -> "slotlog.Session":
    session = client.open_session(firm=0, number=0, fetches_history=True)
    wait_for_status(client, session, slotlog.SessionStatus.OPEN)
    return session


def commit_tokens(client: "slotlog.Client", session: "slotlog.Session", tokens: range) -> list[int]:
    """Returns the acknowledged indexes."""
    outcomes: list[slotlog.Outcome] = []
    for token in tokens:
        # A stall of the host shrinks the congestion window.
        outcomes += poll_until(client, lambda: client.submit(session, format_enter_order(token)))
    outcomes += poll_until(client, lambda: is_resolved(client, session))
    assert [outcome.is_committed for outcome in outcomes] == [True] * len(tokens)
    return [outcome.log_index for outcome in outcomes]


def read_messages(reader: "slotlog.OutputReader", count: int) -> list["slotlog.OutputMessage"]:
    messages: list[slotlog.OutputMessage] = []

    def has_messages() -> bool:
        messages.extend(reader.wait(0.01))
        return len(messages) >= count

    wait_until(has_messages, f"the reader delivers {count} messages")
    return messages


def stop_cluster(cluster: Cluster) -> None:
    cluster.stop_nodes(*(node for node in reversed(NODES) if node in cluster.nodes))


def recover_cluster(cluster: Cluster, *arguments: object) -> str:
    report = cluster.read_output("recover", "--confirm", *arguments)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    return report


def test_history_says_when_another_process_has_displaced_an_order(cluster: Cluster) -> None:
    cluster.start(**LONG_TIMEOUTS)
    with slotlog.Client(cluster.directory) as client:
        indexes = commit_tokens(client, resume_session(client), range(3))
    with slotlog.Client(cluster.directory) as client:
        other_session = client.open_session(firm=1)
        wait_for_status(client, other_session, slotlog.SessionStatus.OPEN)
        with pytest.raises(slotlog.InputError, match="fetches_history is not set"):
            client.get_history(other_session)
        opening_session = client.open_session(firm=2, fetches_history=True)
        with pytest.raises(slotlog.InputError, match="has no history"):
            client.resolve_order(opening_session, 1, 1, 1)
        session = resume_session(client)
        assert client.resolve_order(session, 1, 1, 3) == (slotlog.OrderState.COMMITTED, indexes[2])
        assert client.resolve_order(session, 1, 1, 4) == (slotlog.OrderState.NOT_COMMITTED, 0)

    cluster.commit_orders(256, firm=0)
    with slotlog.Client(cluster.directory) as client:
        session = resume_session(client)
        for sequence in (3, 4):
            assert client.resolve_order(session, 1, 1, sequence).state == slotlog.OrderState.UNKNOWN


def test_client_and_readers_learn_exactly_what_a_recovery_voided(cluster: Cluster) -> None:
    cluster.start(**LONG_TIMEOUTS)
    engines = start_engines(cluster)
    wait_until(lambda: len(cluster.read_log(0)) == len(engines), "each engine has a declaration")
    with slotlog.Client(cluster.directory) as client:
        session = resume_session(client)
        kept_indexes = commit_tokens(client, session, range(1, 6))
        poll_until(client, lambda: client.get_durable_index() == kept_indexes[-1])
        wait_until_durable(cluster)
        backup = back_up_replica(cluster, "replica-1")
        cluster.wait_for_full_view()
        void_indexes = commit_tokens(client, session, range(6, 11))
        with slotlog.OutputReader(cluster.directory) as reader:
            reader.open_stream(firm=0)
            old_messages = read_messages(reader, 10)
        assert client.find_recovery(1) is None

        for engine in engines:
            engine.kill()
        stop_cluster(cluster)
        for replica in REPLICAS:
            shutil.rmtree(cluster.get_data_directory(replica))
        shutil.copytree(backup, cluster.get_data_directory("replica-1"))
        config_path = cluster.directory / "cluster.toml"
        old_config = config_path.read_text()
        recover_cluster(cluster)
        wait_for_status(client, session, slotlog.SessionStatus.REJECTED)
        recovery = slotlog.Recovery(2, void_indexes[0], is_exact=True)
        assert client.find_recovery(1) == recovery
        new_config = config_path.read_text()
        config_path.write_text(old_config)
        assert client.find_recovery(1) == slotlog.Recovery(0, 1, is_exact=False)
        config_path.write_text(new_config)

    start_engines(cluster)
    with slotlog.Client(cluster.directory) as client:
        assert client.get_cluster_generation() == 2 and client.find_recovery(2) is None
        session = resume_session(client)
        with pytest.raises(slotlog.RecoveryError) as error:
            client.get_history(session)
        assert error.value.recovery == recovery
        assert len(client.get_history(session, from_generation=2)) == 5
        assert [client.resolve_order(session, 1, 1, sequence) for sequence in range(1, 11)] == [
            *((slotlog.OrderState.COMMITTED, index) for index in kept_indexes),
            *[(slotlog.OrderState.NOT_COMMITTED, 0)] * 5]
        commit_tokens(client, session, range(101, 111))

    with slotlog.OutputReader(cluster.directory) as reader:
        for generation, index in [(None, None), (1, None), (1, old_messages[5].log_index)]:
            with pytest.raises(slotlog.RecoveryError, match="sequence 7 of firm 0"):
                reader.open_stream(0, 7, from_generation=generation, previous_index=index)
        reader.open_stream(0, 6, from_generation=1, previous_index=old_messages[4].log_index)
        # The new session's open cancels the five orders that were kept.
        messages = read_messages(reader, 15)
        assert sorted(get_token(message.payload) for message in messages) == [
            *range(1, 6), *range(101, 111)]
        reader.open_stream(0, 20, from_generation=reader.get_cluster_generation())
        assert read_messages(reader, 1)[0].payload == messages[-1].payload

    for generation in (None, 1):
        with pytest.raises(slotlog.RecoveryError):
            slotlog.Subscriber(cluster.directory, from_index=void_indexes[1],
                               from_generation=generation)
    for index, generation in [(void_indexes[0], None), (void_indexes[1], 2)]:
        with slotlog.Subscriber(cluster.directory, from_index=index,
                                from_generation=generation) as subscriber:
            assert subscriber.get_cluster_generation() == 2
            assert next(iter(subscriber)).log_index == index
    result = cluster.run_command("tail", "--replica", 0, "--from", void_indexes[1])
    assert (result.returncode, result.stdout) == (1, "") and "--from-generation" in result.stderr
    assert cluster.read_output("tail", "--from", void_indexes[1], "--from-generation", 2)


@on_shared_memory
def test_durable_index_needs_two_replicas(cluster: Cluster) -> None:
    cluster.start(**LONG_TIMEOUTS)
    with slotlog.Client(cluster.directory) as client:
        [first_index] = commit_tokens(client, resume_session(client), range(1))
    wait_until_durable(cluster)
    cluster.stop_nodes("replica-1", "replica-2")
    with slotlog.Client(cluster.directory) as client:
        client.open_session(firm=1)
        for _ in range(20):
            client.wait(0.01)
        assert client.get_durable_index() == 0
        cluster.start_nodes("replica-1")
        poll_until(client, lambda: client.get_durable_index() >= first_index)


@on_shared_memory
def test_recovery_discards_votes_whose_indexes_others_acknowledged(cluster: Cluster) -> None:
    cluster.initialize(**LONG_TIMEOUTS)
    cluster.start_nodes(*MEMNODES, "replica-0", "replica-1")
    with slotlog.Client(cluster.directory) as client:
        session = resume_session(client)
        [kept_index] = commit_tokens(client, session, range(1))
        # The pair votes for these orders, but cannot commit without the memory nodes.
        cluster.stop_nodes(*MEMNODES)
        assert client.submit_batch(session, [b"never acknowledged"] * 5) == 5
        for _ in range(20):
            assert client.wait(0.01) == []
    stop_cluster(cluster)
    cluster.start_nodes(*MEMNODES, "replica-1", "replica-2")
    cluster.commit_orders(1, firm=1)
    stop_cluster(cluster)
    for replica in ("replica-1", "replica-2"):
        shutil.rmtree(cluster.get_data_directory(replica))

    assert f"acknowledged with an index above {kept_index}." in recover_cluster(cluster)
    assert cluster.read_config()["generation_first_indexes"] == [kept_index + 1]
    assert len(cluster.read_log(0)) == kept_index


@on_shared_memory
def test_recovery_from_divergent_logs_is_not_exact(cluster: Cluster) -> None:
    cluster.start(**LONG_TIMEOUTS)
    cluster.commit_orders(3)
    wait_until_durable(cluster)
    fork_index = len(cluster.read_log(0)) + 1
    stop_cluster(cluster)
    # Restoring every node makes the cluster commit a second branch, as two faulty replicas could.
    common, branch = cluster.directory.parent / "common", cluster.directory.parent / "branch"
    shutil.copytree(cluster.directory, common)
    for firm in (1, 2):
        cluster.start_nodes(*NODES)
        cluster.commit_orders(5, firm=firm)
        wait_until_durable(cluster)
        stop_cluster(cluster)
        if firm == 1:
            cluster.directory.rename(branch)
            common.rename(cluster.directory)
    for replica in ("replica-1", "replica-2"):
        shutil.rmtree(cluster.get_data_directory(replica))
    (branch / "replica-1" / "data").rename(cluster.get_data_directory("replica-1"))

    # The first attempt fails after it has moved the divergent log aside.
    obstacle = cluster.directory / "generation-2.txt"
    obstacle.mkdir()
    assert cluster.run_command("recover", "--confirm", "--source", 0).returncode == 1
    obstacle.rmdir()
    assert f"above {fork_index - 1}, where the replicas' logs differ" in recover_cluster(cluster)
    assert cluster.read_log(1)[fork_index]["firm"] == 2
    with slotlog.Client(cluster.directory) as client:
        assert client.find_recovery(1) == slotlog.Recovery(2, fork_index, is_exact=False)


@on_shared_memory
def test_gateway_and_engines_stop_and_no_login_resumes_across_a_recovery(cluster: Cluster) -> None:
    cluster.start()
    engines = start_engines(cluster)
    gateway = Gateway(cluster, "--login-timeout=600", "--idle-timeout=600")
    connection = gateway.request_login(firm=0)
    old_session, _ = connection.read_acceptance()
    connection.send_orders(*map(format_enter_order, (1, 2, 3)))
    connection.read_messages(3)

    gateway_process = cluster.nodes.pop("gateway")
    stop_cluster(cluster)
    recover_cluster(cluster)
    connection.read_disconnection()
    for process in (gateway_process, *engines):
        assert process.wait_for_exit() == 1 and "generation" in process.read_stderr()

    start_engines(cluster)
    gateway.start()
    for session in ("", old_session):
        assert gateway.request_login(0, 3, session).read_disconnection()[0] == "S"
    connection = gateway.request_login(firm=0)
    new_session, _ = connection.read_acceptance()
    connection.close()
    connection = gateway.request_login(0, 3, new_session)
    assert connection.read_acceptance() == (new_session, 3)
    assert get_token(connection.read_messages(1)[0]) == 3
    connection.close()
