"""The Python package, and through it the C ABI, against a running cluster."""

import json
import os
import threading
import tomllib
from functools import partial
from typing import TYPE_CHECKING

import pytest

from harness.cluster import Cluster
from harness.engines import start_engines
from harness.ouch import format_enter_order, get_token
from harness.python_package import (PACKAGE_DIRECTORY, is_resolved, load_package, poll_until,
                                    wait_for_status)
from harness.waiting import wait_until

if TYPE_CHECKING:
    import slotlog


@pytest.fixture(autouse=True)
def import_package(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    globals()["slotlog"] = load_package(cluster, monkeypatch)


def test_orders_commit_and_reach_a_subscriber(cluster: Cluster) -> None:
    cluster.start(client_grace_period_us=60_000_000, disconnect_timeout_us=60_000_000)
    payloads = [b"\0", b"\0" * slotlog.MAX_ORDER_SIZE, *(os.urandom(64) for _ in range(600))]
    outcomes = []
    with slotlog.Client(cluster.directory) as client:
        session = client.open_session(firm=3, number=2)
        for offset, payload in enumerate(payloads[:300]):
            while not client.submit(session, payload, user_data=2**63 + offset):
                outcomes += client.wait()
        offset = 300
        with pytest.raises(slotlog.OrderRefusedError, match="empty order"):
            while True:
                offset += client.submit_batch(session, [*payloads[offset:], b""], 2**63 + offset)
                outcomes += client.wait()
        client.close_session(session)
        outcomes += wait_for_status(client, session, slotlog.SessionStatus.CLOSED)
        assert client.get_session_state(session) == (3, 2, 1, 0, 0, slotlog.SessionStatus.CLOSED)
        with pytest.raises(slotlog.OrderRefusedError, match="the session has ended"):
            client.submit(session, b"late")

        client.release_session(session)
        session = client.open_session(firm=3, number=2, fetches_history=True)
        wait_for_status(client, session, slotlog.SessionStatus.OPEN)
        assert client.is_available() and client.explain_refusal(session) == ""
        assert client.get_history(session)[-1] == (1, len(payloads), outcomes[-1].log_index)
    assert outcomes == [(offset + 1, offset + 2, 2**63 + offset, session, True)
                        for offset in range(len(payloads))]

    with slotlog.Subscriber(cluster.directory, requires_two_replicas=True) as subscriber:
        assert subscriber.get_state() == (1, None, 0, False)
        entries = [entry for _, entry in zip(range(len(payloads) + 2), subscriber)]
        assert subscriber.get_state().is_connected
    assert [entry.payload for entry in entries[1:-1]] == payloads
    assert [entry.kind.name for entry in entries] == [
        "SESSION_OPEN", *["ORDER"] * len(payloads), "SESSION_CLOSE"]
    assert entries[1][:6] == (2, cluster.wait_for_entry(2)["timestamp_ns"], 3, 2, 1, 1)


def test_output_reader_selects_a_session_number_or_a_public_stream(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    # The example addresses session numbers only after the log's first engine record.
    wait_until(lambda: any("build" in entry for entry in cluster.read_log(0)),
               "an engine has logged its build")
    submitter = cluster.start_submitter(firm=2)
    submitter.send_payloads([format_enter_order(1)])
    submitter.wait_for_outcomes()
    number = cluster.wait_for_entry(submitter.read_outcomes()[0]["index"])["session"]
    with slotlog.OutputReader(cluster.directory) as reader:
        expected = {reader.open_stream(2, session_number=number, key_name="subscriber-0"): b"A",
                    reader.open_stream(public_stream="itch", key_name="reader-0"): b"SSSRHA",
                    reader.open_stream(public_stream="itch"): b"SSSRHA"}
        types = dict.fromkeys(expected, b"")

        def read_types() -> bool:
            for message in reader.wait(0.01):
                types[message.stream] += message.payload[:1]
            return types == expected

        wait_until(read_types, "both streams deliver their messages")
        for name in ("", "a\0b", "a b"):
            with pytest.raises(slotlog.InputError):
                reader.open_stream(public_stream=name)
        with pytest.raises(slotlog.InputError, match="may not read"):
            reader.open_stream(2, key_name="firm-1")


def test_output_reader_delivers_the_engines_answers(cluster: Cluster) -> None:
    cluster.start()
    engines = start_engines(cluster)
    submitter = cluster.start_submitter(firm=2)
    submitter.send_payloads(format_enter_order(token) for token in (1, 2, 3))
    submitter.wait_for_outcomes()
    with slotlog.OutputReader(cluster.directory) as reader:
        stream = reader.open_stream(firm=2, from_sequence=2)
        assert "fewer than two engines" in reader.explain_status(stream)
        reader.set_stream_paused(stream, True)
        messages = []

        def poll_reader() -> "slotlog.StreamState":
            messages.extend(reader.wait(0.01))
            return reader.get_stream_state(stream)

        wait_until(lambda: poll_reader().last_sequence >= 3, "the engines have answered")
        assert not messages and poll_reader().status == slotlog.StreamStatus.OPEN
        reader.set_stream_paused(stream, False)
        wait_until(lambda: poll_reader().next_sequence > 3, "the messages arrive")
        assert [(message.stream, message.firm, message.sequence, message.log_index,
                 get_token(message.payload)) for message in messages[:2]] == [
            (stream, 2, token, submitter.read_outcomes()[token - 1]["index"], token)
            for token in (2, 3)]
        assert reader.get_day(stream) == slotlog.OutputDay(1, 1, 1)
        cluster.read_output("close-day")
        wait_until(lambda: poll_reader() and reader.get_day(stream) == slotlog.OutputDay(7, 1, 2),
                   "day 2 starts after three Accepted and three Canceled messages")
        for engine in engines:
            engine.kill()
        wait_until(lambda: poll_reader() and "engine-0 is unreachable" in reader.explain_stall(),
                   "the output has stalled")
        reader.close_stream(stream)
        with pytest.raises(slotlog.InputError, match=f"stream handle {stream} "):
            reader.get_stream_state(stream)


@pytest.mark.parametrize("transport", ["shm"])
def test_subscriber_decodes_commands_and_reports_a_trimmed_log(cluster: Cluster) -> None:
    cluster.start(retention_bytes=1 << 20, segment_bytes=256 << 10,
                  checkpoint_interval_bytes=128 << 10)
    cluster.read_output("set-rate-limit", "--firm", 3, "--rate", 500)
    with slotlog.Subscriber(cluster.directory) as subscriber:
        assert next(iter(subscriber)).decode_command() == ("set_rate_limit", 3, 500, bytes(32))

    def is_trimmed() -> bool:
        cluster.commit_orders(200, payload_size=2000)
        return int(cluster.get_replica_status(0)["first_index"]) > 1

    wait_until(is_trimmed, "replica-0 has trimmed its log")
    with slotlog.Subscriber(cluster.directory) as subscriber:
        with pytest.raises(slotlog.IndexNotRetainedError):
            next(iter(subscriber))
        assert subscriber.get_state().first_retained_index > 1


@pytest.mark.parametrize("transport", ["shm"])
def test_invalid_arguments_raise_errors(cluster: Cluster) -> None:
    with pytest.raises(slotlog.InputError, match="cluster.toml: no such file"):
        slotlog.Client(cluster.directory)
    cluster.initialize()
    with pytest.raises(slotlog.InputError, match="null byte"):
        slotlog.Client(f"{cluster.directory}\0suffix")
    with pytest.raises(slotlog.InputError, match="from_index is 0"):
        slotlog.Subscriber(cluster.directory, from_index=0)
    with slotlog.Client(cluster.directory) as client:
        for firm in (-1, 2**32, 9999):
            with pytest.raises(slotlog.InputError, match=str(firm)):
                client.open_session(firm)
        sessions = [client.open_session(0) for _ in range(8)]
        with pytest.raises(slotlog.NoFreeSessionError):
            client.open_session(0)
        for payload in (b"", bytes(slotlog.MAX_ORDER_SIZE + 1)):
            with pytest.raises(slotlog.OrderRefusedError, match="1 to 4096 bytes"):
                client.submit(sessions[0], payload)
        with pytest.raises(TypeError, match="expected bytes"):
            client.submit(sessions[0], "text")  # type: ignore[arg-type]
        with pytest.raises(slotlog.InputError, match="session handle 99"):
            client.submit(slotlog.Session(99), b"order")
        assert "fewer than two replicas" in client.explain_refusal(sessions[0])
    with pytest.raises(slotlog.InputError, match="the Client is closed"):
        client.wait()
    with pytest.raises(slotlog.InputError, match="the Client is closed"):
        client.submit_batch(sessions[0], [])


@pytest.mark.parametrize("transport", ["shm"])
def test_another_thread_ends_a_wait(cluster: Cluster) -> None:
    cluster.initialize()
    with slotlog.Client(cluster.directory) as client:
        waiter = threading.Thread(target=client.wait, args=[float("inf")], daemon=True)
        waiter.start()
        client.wake()
        wait_until(lambda: not waiter.is_alive(), "wait() returns")


@pytest.mark.parametrize("transport", ["shm"])
def test_package_has_the_version_of_the_library() -> None:
    project = tomllib.loads((PACKAGE_DIRECTORY / "pyproject.toml").read_text())["project"]
    assert project["version"] == slotlog.get_library_version()


def test_client_of_several_firms_outlives_the_loss_of_their_keys(cluster: Cluster) -> None:
    """Over the network the sessions share links, which start with the key of firm 1."""
    cluster.start(client_grace_period_us=60_000_000)
    with slotlog.Client(cluster.directory) as client:
        sessions = {firm: client.open_session(firm) for firm in (1, 2, 3)}
        for session in sessions.values():
            wait_for_status(client, session, slotlog.SessionStatus.OPEN)
        for firm, command in ((2, ["rotate-key", "firm-2"]), (1, ["revoke-firm", "--firm", "1"])):
            cluster.read_output(*command)
            wait_for_status(client, sessions[firm], slotlog.SessionStatus.REJECTED)

        added_firm = json.loads(cluster.read_output("add-firm"))["firm"]
        for session in (sessions[3], client.open_session(2), client.open_session(added_firm)):
            wait_for_status(client, session, slotlog.SessionStatus.OPEN)
            assert client.submit(session, b"order")
            outcomes = poll_until(client, partial(is_resolved, client, session))
            assert [outcome.is_committed for outcome in outcomes] == [True]
