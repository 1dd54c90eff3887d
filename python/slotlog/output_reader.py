"""Reading the engines' output."""

from collections.abc import Iterator
from ctypes import Structure, byref, c_bool, c_char_p, c_uint32, c_uint64, c_void_p
from typing import Any, NamedTuple, NewType

from slotlog._library import (ExtensibleEnum, PathArgument, check_unsigned, copy_bytes,
                              declare_function, encode_directory, encode_optional)
from slotlog._native_object import NativeObject, hold_lock
from slotlog.errors import InputError

_create = declare_function("output_reader_create", c_char_p, c_void_p)
_create_durable = declare_function("output_reader_create_durable", c_char_p, c_void_p)
_destroy = declare_function("output_reader_destroy", c_void_p)
_select_stream = declare_function("output_reader_select_stream", c_void_p, c_void_p, c_void_p)
_close_stream = declare_function("output_reader_close_stream", c_void_p, c_uint64)
_set_stream_paused = declare_function("output_reader_set_stream_paused", c_void_p, c_uint64, c_bool)
_wait = declare_function("output_reader_wait", c_void_p, c_uint64, c_void_p, c_void_p)
_wake = declare_function("output_reader_wake", c_void_p)
_get_stream_state = declare_function("output_reader_get_stream_state", c_void_p, c_uint64, c_void_p)
_explain_status = declare_function("output_reader_explain_status", c_void_p, c_uint64, c_void_p)
_explain_stall = declare_function("output_reader_explain_stall", c_void_p, c_void_p)
_get_day = declare_function("output_reader_get_day", c_void_p, c_uint64, c_void_p)
_get_cluster_generation = declare_function("output_reader_get_cluster_generation", c_void_p,
                                           c_void_p)
_get_output_generation = declare_function("output_reader_get_output_generation", c_void_p,
                                          c_uint64, c_void_p)

Stream = NewType("Stream", int)


class StreamStatus(ExtensibleEnum):
    OPENING = 0
    OPEN = 1
    NOT_RETAINED = 2
    REJECTED = 3


class StreamState(NamedTuple):
    next_sequence: int
    # The highest sequence that two engines have produced; 0 while the stream is opening.
    last_sequence: int
    status: StreamStatus


class OutputDay(NamedTuple):
    # The sequence that the day's first message has or will have, and the same for the day before.
    first_sequence: int
    previous_first_sequence: int
    number: int


class OutputMessage(NamedTuple):
    stream: Stream
    firm: int
    sequence: int
    log_index: int
    payload: bytes


class _StreamOptions(Structure):
    _fields_ = [("public_stream", c_char_p), ("key_name", c_char_p), ("from_sequence", c_uint64),
                ("from_generation", c_uint64), ("previous_index", c_uint64),
                ("from_output_generation", c_uint32), ("firm", c_uint32),
                ("session_number", c_uint32), ("has_session_number", c_bool)]


def _encode_name(name: str, value: str | None) -> bytes | None:
    if value is not None and not (value.isascii() and value.isprintable()):
        raise InputError(f"{name} is {value!r}, expected printable ASCII")
    return None if value is None else value.encode()


def _check_stream(stream: Stream) -> int:
    return check_unsigned("stream", stream, 64)


class OutputReader(NativeObject[OutputMessage]):
    """Each stream delivers its firm's messages once, in sequence, when two engines sent them."""

    def __init__(self, cluster_directory: PathArgument, *, is_durable: bool = False) -> None:
        """With `is_durable`, a message waits until two replicas' disks have its log entry."""
        super().__init__(_create_durable if is_durable else _create, _destroy, "QQQPII",
                         encode_directory(cluster_directory))

    def _convert_results(self, elements: Iterator[tuple[Any, ...]]) -> list[OutputMessage]:
        return [OutputMessage(stream, firm, sequence, index, copy_bytes(address, size))
                for stream, sequence, index, address, size, firm in elements]

    def open_stream(self, firm: int = 0, from_sequence: int = 1, *,
                    from_generation: int | None = None,
                    previous_index: int | None = None, from_output_generation: int = 0,
                    session_number: int | None = None, public_stream: str | None = None,
                    key_name: str | None = None) -> Stream:
        """Reads `firm`'s output, that of its `session_number`, or `public_stream`.

        `key_name` is by default the firm's key. For a public stream it is "subscriber-0", or else
        the first reader whose key file the directory has. The other keyword arguments describe the
        message before `from_sequence`.

        After a recovery, raises RecoveryError unless they prove that it is still valid. After
        `slotlog accept-build`, wait() does.
        """
        if from_sequence == 0:
            raise InputError("from_sequence is 0, expected at least 1")
        options = _StreamOptions(
            _encode_name("public_stream", public_stream), _encode_name("key_name", key_name),
            check_unsigned("from_sequence", from_sequence, 64),
            encode_optional("from_generation", from_generation),
            encode_optional("previous_index", previous_index),
            check_unsigned("from_output_generation", from_output_generation, 32),
            check_unsigned("firm", firm, 32),
            check_unsigned("session_number", session_number or 0, 32), session_number is not None)
        [stream] = self._read_structure("Q", _select_stream, byref(options))
        return Stream(stream)

    @hold_lock
    def close_stream(self, stream: Stream) -> None:
        self._call_function(_close_stream, _check_stream(stream))
        messages = self._results
        other_messages = [message for message in messages if message.stream != stream]
        # wait() takes the results without the lock.
        if self._results is messages:
            self._results = other_messages

    def set_stream_paused(self, stream: Stream, is_paused: bool) -> None:
        """A paused stream delivers nothing and loses nothing."""
        self._call_function(_set_stream_paused, _check_stream(stream), is_paused)

    def wait(self, timeout_seconds: float = 0.1) -> list[OutputMessage]:
        """Polls until there are messages, a stream's status changes or the timeout expires."""
        return self._take_results(_wait, timeout_seconds)

    def wake(self) -> None:
        """Ends the current or next wait() from another thread."""
        self._call_wake_function(_wake)

    @hold_lock
    def get_stream_state(self, stream: Stream) -> StreamState:
        next_sequence, last_sequence, status = self._read_structure(
            "QQi0Q", _get_stream_state, _check_stream(stream))
        next_sequence -= sum(message.stream == stream for message in self._results)
        return StreamState(next_sequence, last_sequence, StreamStatus(status))

    def get_cluster_generation(self) -> int:
        return int(self._read_structure("Q", _get_cluster_generation)[0])

    def get_output_generation(self, stream: Stream) -> int:
        """How often `slotlog accept-build` has made output void."""
        return int(self._read_structure("I", _get_output_generation, _check_stream(stream))[0])

    def explain_status(self, stream: Stream) -> str:
        """Why the stream is not open. Empty if it is."""
        return self._read_text(_explain_status, _check_stream(stream))

    def explain_stall(self) -> str:
        """Why the output has stalled. Empty unless it has."""
        return self._read_text(_explain_stall)

    def get_day(self, stream: Stream) -> OutputDay | None:
        """The latest trading day that two engines have reported."""
        day = OutputDay(*self._read_structure("QQI0Q", _get_day, _check_stream(stream)))
        return day if day.number else None
