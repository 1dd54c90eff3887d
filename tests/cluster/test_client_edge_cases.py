"""Every accepted order is sent and gets an outcome, and every refusal is true."""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest

from harness.administration import copy_credentials
from harness.cluster import Cluster
from harness.python_package import (PACKAGE_DIRECTORY, is_resolved, load_package, poll_until,
                                    wait_for_status)
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])

PROGRAM_PREFIX = """
import os, sys, time, slotlog
def is_opened(client, session, seconds):
    deadline = time.monotonic() + seconds
    while not client.get_session_state(session).status and time.monotonic() < deadline:
        client.wait()
    return bool(client.get_session_state(session).status)
client = slotlog.Client(sys.argv[1])
session = client.open_session(0)
"""


@pytest.fixture
def slotlog(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    cluster.start(lane_count=1, disconnect_timeout_us=60_000_000)
    return load_package(cluster, monkeypatch)


@pytest.fixture
def client(cluster: Cluster, slotlog: ModuleType) -> Iterator[Any]:
    with slotlog.Client(cluster.directory) as client:
        yield client


@pytest.fixture
def session(client: Any, slotlog: ModuleType) -> Any:
    session = client.open_session(0)
    wait_for_status(client, session, slotlog.SessionStatus.OPEN)
    return session


def poll_client(client: Any, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        client.wait()


def start_program(cluster: Cluster, text: str) -> subprocess.Popen[bytes]:
    environment = os.environ | {"PYTHONPATH": str(PACKAGE_DIRECTORY),
                                "LD_LIBRARY_PATH": str(cluster.bin_directory.parent / "lib")}
    return subprocess.Popen([sys.executable, "-c", PROGRAM_PREFIX + text, cluster.directory],
                            env=environment, stdin=subprocess.PIPE)


def count_entries(cluster: Cluster, entry_type: str, expected_count: int) -> int:
    """Waits for `expected_count`, for far less than the cluster's disconnect timeout."""
    deadline, count = time.monotonic() + 5, 0
    while count < expected_count and time.monotonic() < deadline:
        count = sum(entry["type"] == entry_type for entry in cluster.read_log(0))
    return count


def test_flush_sends_a_whole_burst(cluster: Cluster, client: Any, session: Any) -> None:
    total_count = count = min_count = 0
    for _ in range(30):
        poll_client(client, 0.5 if count >= 100 else 0.1)
        poll_until(client, lambda: is_resolved(client, session))
        start_time = time.monotonic()
        client.wait(0)
        count = client.submit_batch(session, [b"x" * 256] * 200)
        total_count += count
        # A stalled cluster accepts no order.
        assert count == 0 or count >= min_count
        if count == 200:
            break
        while not is_resolved(client, session) and time.monotonic() < start_time + 0.01:
            client.wait(0)
        # A burst that commits within 10 ms doubles the congestion window. Its last order exceeds
        # the window.
        is_prompt = time.monotonic() < start_time + 0.01
        min_count = min(2 * (count - 1), 200) if is_prompt else 0
    client.flush()
    assert count == 200
    assert count_entries(cluster, "order", total_count) == total_count


def test_session_ends_after_a_key_rotation(cluster: Cluster, slotlog: ModuleType,
                                           client: Any) -> None:
    client.open_session(0)
    old_session = client.open_session(1)
    wait_for_status(client, old_session, slotlog.SessionStatus.OPEN)
    cluster.read_output("rotate-key", "firm-1")
    client.open_session(1)
    poll_client(client, 5)
    assert client.get_session_state(old_session).status >= slotlog.SessionStatus.CLOSED


def test_reopened_session_is_not_refused(slotlog: ModuleType, client: Any, session: Any) -> None:
    client.close_session(session)
    wait_for_status(client, session, slotlog.SessionStatus.CLOSED)
    client.release_session(session)
    poll_client(client, 3)
    assert "live view" not in client.explain_refusal(client.open_session(0))


def test_paused_client_ignores_a_halt_that_has_ended(cluster: Cluster, client: Any,
                                                     session: Any) -> None:
    cluster.read_output("halt")
    time.sleep(3.5)
    cluster.read_output("resume")
    time.sleep(0.5)
    for _ in range(10):
        client.wait()
        assert "halted" not in client.explain_refusal(session)


def test_full_window_is_explained(client: Any, session: Any) -> None:
    client.submit_batch(session, [b"x"] * 256)
    assert client.explain_refusal(session)


def test_second_thread_runs_after_one_wait(client: Any, session: Any) -> None:
    wait_count, is_finished = 0, threading.Event()

    def run_waits() -> None:
        nonlocal wait_count
        while not is_finished.is_set():
            client.wait(0.02)
            wait_count += 1

    thread = threading.Thread(target=run_waits)
    thread.start()
    try:
        for _ in range(60):
            time.sleep(0.01)
            initial_count = wait_count
            client.flush()
            assert wait_count - initial_count <= 5
    finally:
        is_finished.set()
        thread.join()


def test_error_in_a_signal_handler_does_not_fail_a_blocked_call(client: Any, session: Any) -> None:
    has_handler_started = False

    def submit_invalid_payload(*_: object) -> None:
        nonlocal has_handler_started
        if client._queue_lock._is_owned() and not has_handler_started:
            has_handler_started = True
            with pytest.raises(TypeError):
                client.submit(session, "text")

    def interrupt_blocked_call() -> None:
        with client._lock:
            is_locked.set()
            while not has_handler_started:
                signal.pthread_kill(main_thread_id, signal.SIGUSR1)
                time.sleep(0.01)

    is_locked, main_thread_id = threading.Event(), threading.get_ident()
    previous_handler = signal.signal(signal.SIGUSR1, submit_invalid_payload)
    thread = threading.Thread(target=interrupt_blocked_call)
    thread.start()
    try:
        is_locked.wait()
        client.get_session_state(session)
    finally:
        thread.join()
        signal.signal(signal.SIGUSR1, previous_handler)


def test_forked_child_connects(cluster: Cluster, slotlog: ModuleType) -> None:
    with start_program(cluster, """
for firm in range(1, 5):
    if os.fork() == 0:
        client = slotlog.Client(sys.argv[1])
        os._exit(not is_opened(client, client.open_session(firm), 5))
    time.sleep(0.001)
sys.exit(any([os.wait()[1] for _ in range(4)]))
""") as process:
        assert process.wait() == 0


def test_forked_child_closes_a_client_that_another_thread_used(cluster: Cluster,
                                                               slotlog: ModuleType) -> None:
    with start_program(cluster, """
import signal, threading
threading.Thread(target=lambda: [client.wait(1) for _ in range(1000)], daemon=True).start()
time.sleep(0.5)
if os.fork() == 0:
    signal.alarm(60)
    client.close()
    os._exit(0)
os._exit(os.wait()[1] != 0)
""") as process:
        assert process.wait() == 0


def test_unhashable_subclass_opens_a_session(cluster: Cluster, slotlog: ModuleType) -> None:
    with type("Subclass", (slotlog.Client,), {"__hash__": None})(cluster.directory) as client:
        wait_for_status(client, client.open_session(0), slotlog.SessionStatus.OPEN)


def test_forked_child_does_not_delay_the_disconnect(cluster: Cluster, slotlog: ModuleType) -> None:
    with start_program(cluster, """
is_opened(client, session, 60)
time.sleep(0.5)
if os.fork() == 0:
    client.close()
    sys.stdin.read()
os._exit(0)
""") as process:
        process.wait()
        assert count_entries(cluster, "session_disconnect", 1) == 1


def wait_for_attachments(cluster: Cluster, clients: list[Any], numbers: list[int]) -> None:
    """Polls `clients` until the sessions `numbers` of firm 0, and no others, reach all replicas."""
    def are_attached() -> bool:
        for client in clients:
            client.wait(0)
        firms = json.loads(cluster.read_output("firms", "--json"))["firms"]
        sessions: list[object] = firms[0]["sessions"]
        return sessions == [{"number": number, "replicas": [0, 1, 2]} for number in numbers]

    wait_until(are_attached, f"only the sessions {numbers} are attached")


def test_abandoned_open_does_not_delay_the_disconnect(cluster: Cluster, slotlog: ModuleType,
                                                      client: Any, session: Any) -> None:
    with slotlog.Client(copy_credentials(cluster)) as owner:
        wait_for_status(owner, owner.open_session(0, 5), slotlog.SessionStatus.OPEN)
        wait_for_attachments(cluster, [client, owner], [0, 5])
        abandoned_session = client.open_session(0, 5)
        client.wait(0)
        client.close_session(abandoned_session)
        wait_for_attachments(cluster, [client], [0])
    assert count_entries(cluster, "session_disconnect", 1) == 1


def test_client_with_two_links_is_disconnected_promptly(cluster: Cluster, slotlog: ModuleType,
                                                        tmp_path: Path) -> None:
    directory, config = tmp_path / "firm", cluster.read_config()
    shutil.copytree(cluster.directory / "keys", directory / "keys")
    address = config["replica_addresses"][2]
    text = (cluster.directory / "cluster.toml").read_text()
    (directory / "cluster.toml").write_text(
        text.replace(address, address.replace("127.0.0.1", "127.0.0.2")))
    process = cluster.start_command("submit", "--firm", 0, "--timeout", 50, directory=directory)
    process.stdin.write(b"order\n")
    wait_until(process.read_stdout, "the order has an outcome")
    cluster.wait_for_full_view()
    process.kill()
    assert count_entries(cluster, "session_disconnect", 1) == 1
