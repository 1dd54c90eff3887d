"""A Client that is not polled between `begin_halt` and `halt`."""

import json

import pytest

from harness.cluster import REPLICA_IDS, Cluster
from harness.python_package import is_resolved, load_package, poll_until, wait_for_status

pytestmark = pytest.mark.parametrize("transport", ["shm"])

DISCONNECT_TIMEOUT_US = 60_000_000


def test_idle_client_refuses_an_order_during_a_halt(cluster: Cluster,
                                                    monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start(disconnect_timeout_us=DISCONNECT_TIMEOUT_US)
    package = load_package(cluster, monkeypatch)
    with package.Client(cluster.directory) as client:
        session = client.open_session(0)
        wait_for_status(client, session, package.SessionStatus.OPEN)
        halt_index = json.loads(cluster.read_output("halt"))["index"]
        for replica_id in REPLICA_IDS:
            cluster.wait_for_entry(halt_index, replica_id)
        with pytest.raises(package.OrderRefusedError, match="halted"):
            client.submit(session, b"order")


@pytest.mark.xfail(reason="with outstanding orders, submit() cannot read the report of the halt",
                   raises=pytest.fail.Exception, strict=True)
def test_second_order_submitted_during_a_halt_does_not_commit_after_the_resume(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start(disconnect_timeout_us=DISCONNECT_TIMEOUT_US)
    package = load_package(cluster, monkeypatch)
    with package.Client(cluster.directory) as client:
        session = client.open_session(0)
        wait_for_status(client, session, package.SessionStatus.OPEN)
        # Its outcome is unread at the second order.
        assert client.submit(session, b"earlier")
        client.flush()
        cluster.read_output("halt")
        try:
            assert client.submit(session, b"order")
        except package.OrderRefusedError:
            return
        outcomes = poll_until(client, lambda: "halted" in client.explain_refusal(session))
        cluster.read_output("resume")
        outcomes += poll_until(client, lambda: is_resolved(client, session))
    if sum(outcome.is_committed for outcome in outcomes) == 2:
        pytest.fail(f"the order has committed after the resume: {outcomes}")
