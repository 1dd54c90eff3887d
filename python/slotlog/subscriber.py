"""Reading the log."""

import functools
import struct
from collections.abc import Iterator
from ctypes import c_char_p, c_size_t, c_uint32, c_uint64, c_void_p, create_string_buffer
from typing import Any, NamedTuple

from slotlog._library import (ExtensibleEnum, PathArgument, check_unsigned, copy_bytes,
                              declare_function, encode_directory, encode_optional, raise_error)
from slotlog._native_object import NativeObject, hold_lock

_TWO_REPLICAS = 0xFFFFFFFF
_TWO_DISKS = 0xFFFFFFFE

_create = declare_function("subscriber_resume", c_char_p, c_uint32, c_uint64, c_uint64, c_uint32,
                           c_void_p)
_destroy = declare_function("subscriber_destroy", c_void_p)
_wait = declare_function("subscriber_wait", c_void_p, c_uint64, c_void_p, c_void_p)
_get_state = declare_function("subscriber_get_state", c_void_p, c_void_p)
_get_cluster_generation = declare_function("subscriber_get_cluster_generation", c_void_p, c_void_p)
_decode_command = declare_function("decode_command", c_char_p, c_size_t, c_void_p)


class EntryKind(ExtensibleEnum):
    ORDER = 0
    SESSION_OPEN = 1
    SESSION_CLOSE = 2
    SESSION_DISCONNECT = 3
    ADMINISTRATION = 4
    TICK = 5
    HALTED_ORDER = 6


# Calling an enumeration costs more than the rest of an entry.
_get_entry_kind = functools.cache(EntryKind)


class AdminCommand(NamedTuple):
    # Such as "suspend_firm".
    action: str
    subject: int
    rate_limit: int
    key: bytes


class Entry(NamedTuple):
    log_index: int
    timestamp_ns: int
    firm: int
    session_number: int
    generation: int
    sequence: int
    payload: bytes
    kind: EntryKind

    def decode_command(self) -> AdminCommand | None:
        """None unless `kind` is ADMINISTRATION."""
        if self.kind != EntryKind.ADMINISTRATION:
            return None
        layout = struct.Struct("32sII32s")
        output = create_string_buffer(layout.size)
        if result := _decode_command(self.payload, len(self.payload), output):
            raise_error(result)
        action, *fields = layout.unpack(output)
        return AdminCommand(action.rstrip(b"\0").decode(), *fields)


class SubscriberState(NamedTuple):
    next_index: int
    # None before the replica's first report.
    committed_index: int | None
    # After IndexNotRetainedError, the log's first index. Otherwise 0.
    first_retained_index: int
    is_connected: bool


class Subscriber(NativeObject[Entry]):
    """Reads the committed log in order with no gaps. Iterating over it follows the log forever."""

    def __init__(self, cluster_directory: PathArgument, *, replica: int | None = None,
                 from_index: int = 1, subscriber_id: int = 0, requires_two_replicas: bool = False,
                 from_generation: int | None = None, is_durable: bool = False) -> None:
        """Delivers only entries that two replicas sent, unless `replica` names one to trust.

        `requires_two_replicas` and `is_durable` override `replica`.

        With `is_durable`, it delivers an entry only once two replicas have it on their disks.

        Raises RecoveryError if an entry before `from_index` was replaced after the cluster
        generation `from_generation`, by default 1.
        """
        super().__init__(_create, _destroy, "QQIIQQPIi", encode_directory(cluster_directory),
                         _TWO_DISKS if is_durable
                         else _TWO_REPLICAS if replica is None or requires_two_replicas
                         else check_unsigned("replica", replica, 31),
                         check_unsigned("from_index", from_index, 64),
                         encode_optional("from_generation", from_generation),
                         check_unsigned("subscriber_id", subscriber_id, 32))

    def _convert_results(self, elements: Iterator[tuple[Any, ...]]) -> list[Entry]:
        return [Entry(index, timestamp_ns, firm, number, generation, sequence,
                      copy_bytes(address, size), _get_entry_kind(kind))
                for index, timestamp_ns, firm, number, generation, sequence, address, size, kind
                in elements]

    def wait(self, timeout_seconds: float = 0.1) -> list[Entry]:
        """Polls until there are entries, the committed index changes or the timeout expires."""
        return self._take_results(_wait, timeout_seconds)

    def __iter__(self) -> Iterator[Entry]:
        while True:
            while not self._results:
                self._fetch_results(_wait, timeout_seconds=0.1)
            # pop() would be a call, after which a signal handler may raise.
            entry = self._results[0]
            del self._results[0]
            yield entry

    def get_cluster_generation(self) -> int:
        return int(self._read_structure("Q", _get_cluster_generation)[0])

    @hold_lock
    def get_state(self) -> SubscriberState:
        next_index, committed_index, first_index, has_committed_index, is_connected = (
            self._read_structure("QQQ??0Q", _get_state))
        next_index -= len(self._results)
        return SubscriberState(next_index, committed_index if has_committed_index else None,
                               first_index, is_connected)
