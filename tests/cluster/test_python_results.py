"""The Python package drops no result at an early exit, a signal or an unknown enumeration value."""

import contextlib
import itertools
import signal
import threading
from collections.abc import Iterator
from types import FrameType, ModuleType
from typing import Any

import pytest

from harness.cluster import REPLICAS, Cluster
from harness.engines import start_engines
from harness.ouch import format_enter_order
from harness.python_package import PACKAGE_DIRECTORY, load_package, wait_for_status
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def slotlog(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    cluster.start(client_grace_period_us=60_000_000, disconnect_timeout_us=60_000_000)
    return load_package(cluster, monkeypatch)


def test_leaving_a_loop_skips_no_entry(cluster: Cluster, slotlog: ModuleType) -> None:
    cluster.commit_orders(6000, payload_size=16)
    with slotlog.Subscriber(cluster.directory) as subscriber:
        entries = [entry for _ in range(2) for entry in itertools.islice(subscriber, 10)]
        assert subscriber.get_state().next_index == 21
        entries += subscriber.wait()
    assert [entry.log_index for entry in entries] == list(range(1, len(entries) + 1))


@contextlib.contextmanager
def interrupt_package() -> Iterator[None]:
    """Every millisecond, a signal raises InterruptedError if the package's code is running."""
    def handle_signal(_number: int, frame: FrameType | None) -> None:
        if frame and frame.f_code.co_filename.startswith(str(PACKAGE_DIRECTORY)):
            raise InterruptedError

    def send_signals() -> None:
        while not is_finished.wait(0.001):
            signal.pthread_kill(thread_id, signal.SIGUSR1)

    thread_id, is_finished = threading.get_ident(), threading.Event()
    previous_handler = signal.signal(signal.SIGUSR1, handle_signal)
    sender = threading.Thread(target=send_signals)
    sender.start()
    try:
        yield
    finally:
        is_finished.set()
        sender.join()
        signal.signal(signal.SIGUSR1, previous_handler)


def test_signal_discards_no_result(cluster: Cluster, slotlog: ModuleType) -> None:
    start_engines(cluster)
    interrupt_count = 0

    def read_next_result(source: Any) -> Any:
        results: list[Any] = []

        def poll_source() -> object:
            nonlocal interrupt_count
            try:
                results.extend(source.wait(0.05))
            except InterruptedError:
                interrupt_count += 1
            return results

        wait_until(poll_source, "the next result arrives")
        [result] = results
        return result

    wait_until(lambda: len(cluster.read_log(0)) == 3, "each engine has a declaration")
    with (slotlog.Client(cluster.directory) as client,
          slotlog.Subscriber(cluster.directory, from_index=5) as subscriber,
          slotlog.OutputReader(cluster.directory) as reader):
        session = client.open_session(0)
        reader.open_stream(0)
        wait_for_status(client, session, slotlog.SessionStatus.OPEN)
        for sequence, sources in enumerate(itertools.permutations([client, subscriber, reader]), 1):
            # The result must arrive during a wait that has a signal pending.
            for node in REPLICAS:
                cluster.nodes[node].pause()
            assert client.submit(session, format_enter_order(sequence))
            client.flush()
            for node in REPLICAS:
                threading.Timer(0.225, cluster.nodes[node].resume).start()
            with interrupt_package():
                assert [read_next_result(source).sequence for source in sources] == [sequence] * 3
    assert interrupt_count > 0


def test_wait_in_a_signal_handler_repeats_no_entry(cluster: Cluster, slotlog: ModuleType,
                                                   monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.commit_orders(10)
    cluster.wait_for_entry(11)
    entries: list[Any] = []
    get_entry_kind = slotlog.subscriber._get_entry_kind

    def interrupt_conversion(value: int) -> object:
        monkeypatch.setattr(slotlog.subscriber, "_get_entry_kind", get_entry_kind)
        entries.extend(subscriber.wait(0))
        return get_entry_kind(value)

    def read_entries() -> bool:
        entries.extend(subscriber.wait())
        return len(entries) >= 11

    monkeypatch.setattr(slotlog.subscriber, "_get_entry_kind", interrupt_conversion)
    with slotlog.Subscriber(cluster.directory) as subscriber:
        wait_until(read_entries, "the subscriber has read the orders")
    assert [entry.log_index for entry in entries] == list(range(1, len(entries) + 1))


def test_close_stream_restores_no_returned_message(cluster: Cluster, slotlog: ModuleType) -> None:
    start_engines(cluster)
    cluster.start_submitter(0).send_payloads([format_enter_order(1)])
    messages: list[Any] = []

    class InterruptingHandle(int):
        """Finishes another thread's wait() while close_stream() filters the results."""

        def __ne__(self, other: object) -> bool:
            messages.extend(reader.wait(0))
            return int(self) != other

    def fetch_message() -> object:
        reader._fetch_results(slotlog.output_reader._wait, 0.1)
        return reader._results

    with slotlog.OutputReader(cluster.directory) as reader:
        reader.open_stream(0)
        wait_until(fetch_message, "the reader has a message")
        reader.close_stream(InterruptingHandle(reader.open_stream(1)))
        assert [message.sequence for message in messages + reader.wait(0)] == [1]


def test_unknown_enumeration_value_is_delivered(cluster: Cluster, slotlog: ModuleType,
                                                monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.commit_orders(1)
    array_type = slotlog._library.ArrayOutput
    unpack_elements = array_type.unpack_elements
    # A later library's kind of entry.
    monkeypatch.setattr(array_type, "unpack_elements",
                        lambda array: [(*fields[:-1], 99) for fields in unpack_elements(array)])
    with slotlog.Subscriber(cluster.directory) as subscriber:
        entry = next(iter(subscriber))
    assert (entry.log_index, entry.kind, entry.kind.name) == (1, 99, "UNKNOWN_99")
    assert slotlog.SessionStatus(99) == slotlog.StreamStatus(99) == slotlog.OrderState(99) == 99


def test_handle_is_not_truncated(cluster: Cluster, slotlog: ModuleType) -> None:
    with (slotlog.Client(cluster.directory) as client,
          slotlog.OutputReader(cluster.directory) as reader):
        session, stream = client.open_session(0) + 2**32, reader.open_stream(0) + 2**64
        for method, *arguments in [
                [client.submit, session, b"x"], [client.submit_batch, session, [b"x"]],
                [client.close_session, session], [client.release_session, session],
                [client.get_session_state, session], [client.explain_refusal, session],
                [client.get_history, session], [client.resolve_order, session, 1, 1, 1],
                [reader.get_stream_state, stream], [reader.set_stream_paused, stream, True],
                [reader.explain_status, stream], [reader.get_day, stream],
                [reader.close_stream, stream]]:
            with pytest.raises(slotlog.InputError, match=f"is {arguments[0]}, expected 0 to"):
                method(*arguments)
