"""A Client that is not polled between `begin_halt` and `halt`."""

import pytest

from harness.cluster import Cluster
from harness.python_package import is_resolved, load_package, poll_until, wait_for_status

pytestmark = pytest.mark.parametrize("transport", ["shm"])

DISCONNECT_TIMEOUT_US = 60_000_000


@pytest.mark.xfail(reason="the Client resends an order that it accepted before it read the halt",
                   raises=pytest.fail.Exception, strict=True)
def test_order_submitted_during_a_halt_does_not_commit_after_the_resume(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start(disconnect_timeout_us=DISCONNECT_TIMEOUT_US)
    package = load_package(cluster, monkeypatch)
    with package.Client(cluster.directory) as client:
        session = client.open_session(0)
        wait_for_status(client, session, package.SessionStatus.OPEN)
        cluster.read_output("halt")
        try:
            assert client.submit(session, b"order")
        except package.OrderRefusedError:
            return
        outcomes = poll_until(client, lambda: "halted" in client.explain_refusal(session))
        cluster.read_output("resume")
        outcomes += poll_until(client, lambda: is_resolved(client, session))
    if any(outcome.is_committed for outcome in outcomes):
        pytest.fail(f"the order has committed after the resume: {outcomes}")
