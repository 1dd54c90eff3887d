"""Submitting orders to the partitions of a market."""

from collections.abc import Callable, Iterator
from ctypes import byref, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any, NamedTuple

from slotlog._library import PathArgument, check_unsigned, declare_function, encode_directory
from slotlog._native_object import NativeObject, hold_lock
from slotlog.client import (BACK_PRESSURE, ClientQueries, Session, check_session,
                            encode_session_options)

_UNKNOWN_PARTITION = 0xFFFFFFFF

_create = declare_function("market_client_create", c_char_p, c_uint32, c_void_p)
_destroy = declare_function("market_client_destroy", c_void_p)
_open_session = declare_function("market_client_open_session", c_void_p, c_uint32, c_uint32,
                                 c_uint32, c_void_p)
_close_session = declare_function("market_client_close_session", c_void_p, c_uint32)
_release_session = declare_function("market_client_release_session", c_void_p, c_uint32)
_submit = declare_function("market_client_submit", c_void_p, c_uint32, c_char_p, c_size_t,
                           c_char_p, c_size_t, c_uint64)
_flush = declare_function("market_client_flush", c_void_p)
_wait = declare_function("market_client_wait", c_void_p, c_uint64, c_void_p, c_void_p)
_wake = declare_function("market_client_wake", c_void_p)
_watch_descriptor = declare_function("market_client_watch_descriptor", c_void_p, c_int)
_find_partition = declare_function("market_client_find_partition", c_void_p, c_char_p, c_size_t,
                                   c_void_p)
_explain_refusal = declare_function("market_client_explain_refusal", c_void_p, c_uint32, c_char_p,
                                    c_size_t, c_void_p)
_get_partition_count = declare_function("market_client_get_partition_count", c_void_p, c_void_p)
_get_client = declare_function("market_client_get_client", c_void_p, c_uint32, c_void_p)


class MarketOutcome(NamedTuple):
    """As Outcome. `sequence` and `log_index` count within `partition`."""

    sequence: int
    log_index: int
    user_data: int
    session: Session
    partition: int
    is_committed: bool


def _encode_key(routing_key: str | bytes) -> tuple[bytes, int]:
    key = routing_key.encode() if isinstance(routing_key, str) else routing_key
    if not isinstance(key, bytes):
        raise TypeError(f"routing_key is {type(key).__name__}, expected str or bytes")
    return key, len(key)


class MarketClient(NativeObject[MarketOutcome]):
    """Routes each order by its key. The other methods are those of Client, for all partitions."""

    _has_pointers = False

    def __init__(self, cluster_directory: PathArgument, *,
                 uses_connection_per_session: bool = False) -> None:
        super().__init__(_create, _destroy, "QQQII?0Q", encode_directory(cluster_directory),
                         bool(uses_connection_per_session))

    def _convert_results(self, elements: Iterator[tuple[Any, ...]]) -> list[MarketOutcome]:
        return list(map(MarketOutcome._make, elements))

    def open_session(self, firm: int, number: int | None = None, *,
                     fetches_history: bool = False) -> Session:
        [session] = self._read_structure("I", _open_session,
                                         *encode_session_options(firm, number, fetches_history))
        return Session(session)

    def close_session(self, session: Session) -> None:
        self._call_function(_close_session, check_session(session))

    def release_session(self, session: Session) -> None:
        self._call_function(_release_session, check_session(session))

    @hold_lock
    def submit(self, session: Session, routing_key: str | bytes, payload: bytes,
               user_data: int = 0) -> bool:
        """Never blocks. Returns False under back pressure, and while it waits for the map.

        Raises OrderRefusedError for any other refusal, which concerns only the key's partition.
        """
        if not isinstance(payload, bytes):
            raise TypeError(f"payload is {type(payload).__name__}, expected bytes")
        result = _submit(self._handle, check_session(session), *_encode_key(routing_key), payload,
                         len(payload), check_unsigned("user_data", user_data, 64))
        if result and result != BACK_PRESSURE:
            self._raise_error(result)
        return not result

    def flush(self) -> None:
        self._call_function(_flush)

    def wait(self, timeout_seconds: float = 0.1) -> list[MarketOutcome]:
        return self._take_results(_wait, timeout_seconds)

    def wake(self) -> None:
        self._call_wake_function(_wake)

    def watch_descriptor(self, descriptor: int) -> None:
        self._call_function(_watch_descriptor, check_unsigned("descriptor", descriptor, 31))

    def find_partition(self, routing_key: str | bytes) -> int | None:
        """None until the first map has arrived, which needs a session."""
        [partition] = self._read_structure("I", _find_partition, *_encode_key(routing_key))
        return None if partition == _UNKNOWN_PARTITION else int(partition)

    def explain_refusal(self, session: Session, routing_key: str | bytes) -> str:
        return self._read_text(_explain_refusal, check_session(session), *_encode_key(routing_key))

    def get_partition_count(self) -> int:
        return int(self._read_structure("I", _get_partition_count)[0])

    def get_client(self, partition: int) -> ClientQueries:
        """For a session's state and history in that partition."""
        self._read_structure("P", _get_client, check_unsigned("partition", partition, 32))
        return _PartitionView(self, partition)


class _PartitionView(ClientQueries):
    """It keeps no handle, which MarketClient.close() would free."""

    def __init__(self, market: MarketClient, partition: int) -> None:
        self._market = market
        self._partition = partition

    def _get_owner(self) -> NativeObject[Any]:
        return self._market

    def _bind_function(self, function: Callable[..., int]) -> Callable[..., int]:
        def call_function(handle: c_void_p, *arguments: object) -> int:
            view = c_void_p()
            return _get_client(handle, self._partition, byref(view)) or function(view, *arguments)

        return call_function

    def _count_unreturned_outcomes(self, session: Session) -> int:
        return sum((outcome.session, outcome.partition) == (session, self._partition)
                   for outcome in self._market._results)
