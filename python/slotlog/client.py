"""Submitting orders."""

import abc
from array import array
from collections.abc import Callable, Iterator, Sequence
from ctypes import byref, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from functools import partial
from typing import Any, NamedTuple, NewType, cast

from slotlog._library import (RECOVERY_FORMAT, ArrayOutput, ExtensibleEnum, PathArgument,
                              check_unsigned, declare_function, encode_directory, encode_optional)
from slotlog._native_object import NativeObject, hold_lock
from slotlog.errors import Recovery

MAX_ORDER_SIZE = 4096
_SESSION_WINDOW = 256
BACK_PRESSURE = 1
_ANY_SESSION_NUMBER = 0xFFFFFFFF

_create = declare_function("client_create", c_char_p, c_uint32, c_void_p)
_destroy = declare_function("client_destroy", c_void_p)
_open_session = declare_function("client_open_session", c_void_p, c_uint32, c_uint32, c_uint32,
                                 c_void_p)
_close_session = declare_function("client_close_session", c_void_p, c_uint32)
_release_session = declare_function("client_release_session", c_void_p, c_uint32)
_submit = declare_function("client_submit", c_void_p, c_uint32, c_char_p, c_size_t, c_uint64)
_submit_batch = declare_function("client_submit_batch", c_void_p, c_uint32, c_char_p, c_char_p,
                                 c_size_t, c_uint64, c_void_p)
_flush = declare_function("client_flush", c_void_p)
_wait = declare_function("client_wait", c_void_p, c_uint64, c_void_p, c_void_p)
_wake = declare_function("client_wake", c_void_p)
_watch_descriptor = declare_function("client_watch_descriptor", c_void_p, c_int)
_is_available = declare_function("client_is_available", c_void_p, c_void_p)
_get_session_state = declare_function("client_get_session_state", c_void_p, c_uint32, c_void_p)
_explain_refusal = declare_function("client_explain_refusal", c_void_p, c_uint32, c_void_p)
_get_history = declare_function("client_get_history_from", c_void_p, c_uint32, c_uint64, c_void_p,
                                c_void_p)
_resolve_order = declare_function("client_resolve_order", c_void_p, c_uint32, c_uint64, c_uint64,
                                  c_uint64, c_void_p)
_get_durable_index = declare_function("client_get_durable_index", c_void_p, c_void_p)
_get_cluster_generation = declare_function("client_get_cluster_generation", c_void_p, c_void_p)
_find_recovery = declare_function("client_find_recovery", c_void_p, c_uint64, c_void_p)

Session = NewType("Session", int)


class SessionStatus(ExtensibleEnum):
    OPENING = 0
    OPEN = 1
    CLOSING = 2
    CLOSED = 3
    SUPERSEDED = 4
    REJECTED = 5


class SessionState(NamedTuple):
    firm: int
    number: int
    generation: int
    # The log index of the latest disconnect entry; 0 if the session has none.
    disconnect_index: int
    outstanding_count: int
    status: SessionStatus


class Outcome(NamedTuple):
    """If `is_committed` is false, the session ended before the order was resolved."""

    sequence: int
    log_index: int
    user_data: int
    session: Session
    is_committed: bool


# Unlike Outcome._make, it runs no Python code.
_make_outcome = cast(Callable[[tuple[Any, ...]], Outcome], partial(tuple.__new__, Outcome))


class CommittedOrder(NamedTuple):
    generation: int
    sequence: int
    log_index: int


class OrderState(ExtensibleEnum):
    # The history cannot answer. Only the log can.
    UNKNOWN = 0
    COMMITTED = 1
    NOT_COMMITTED = 2


class OrderResolution(NamedTuple):
    state: OrderState
    # 0 unless the order is committed and among the last 256.
    log_index: int


def check_session(session: Session) -> int:
    return check_unsigned("session", session, 32)


def encode_session_options(firm: int, number: int | None,
                           fetches_history: bool) -> tuple[int, int, bool]:
    number = _ANY_SESSION_NUMBER if number is None else check_unsigned("number", number, 31)
    return check_unsigned("firm", firm, 32), number, bool(fetches_history)


class ClientQueries(abc.ABC):
    """What a Client, and each partition of a MarketClient, reports."""

    @abc.abstractmethod
    def _get_owner(self) -> NativeObject[Any]:
        """The object whose lock and handle a query uses."""

    def _bind_function(self, function: Callable[..., int]) -> Callable[..., int]:
        """Adapts a function of SlotlogClient to the owner's handle."""
        return function

    @abc.abstractmethod
    def _count_unreturned_outcomes(self, session: Session) -> int:
        """Those that an interrupted wait() has left in the owner."""

    def _query_structure(self, structure_format: str, function: Callable[..., int],
                         *arguments: object) -> tuple[Any, ...]:
        return self._get_owner()._read_structure(structure_format, self._bind_function(function),
                                                 *arguments)

    def is_available(self) -> bool:
        return bool(self._query_structure("?", _is_available)[0])

    def get_session_state(self, session: Session) -> SessionState:
        def read_state(_: object) -> SessionState:
            *fields, outstanding_count, status = self._query_structure(
                "IIQQIi", _get_session_state, check_session(session))
            outstanding_count += self._count_unreturned_outcomes(session)
            return SessionState._make([*fields, outstanding_count, SessionStatus(status)])

        return hold_lock(read_state)(self._get_owner())

    def explain_refusal(self, session: Session) -> str:
        """Why the session accepts no orders now. Empty if it does."""
        return self._get_owner()._read_text(self._bind_function(_explain_refusal),
                                            check_session(session))

    def resolve_order(self, session: Session, cluster_generation: int, generation: int,
                      sequence: int) -> OrderResolution:
        """Whether an order of an earlier session committed. Requires `fetches_history`."""
        index, state = self._query_structure(
            "Qi0Q", _resolve_order, check_session(session),
            check_unsigned("cluster_generation", cluster_generation, 64),
            check_unsigned("generation", generation, 64), check_unsigned("sequence", sequence, 64))
        return OrderResolution(OrderState(state), index)

    def get_history(self, session: Session,
                    from_generation: int | None = None) -> list[CommittedOrder]:
        """The last 256 orders of earlier generations. One that is not listed may have committed.

        Requires `fetches_history`. Raises RecoveryError if there was a recovery after the cluster
        generation `from_generation`, by default 1.
        """
        def read_history(owner: NativeObject[Any]) -> list[CommittedOrder]:
            orders = ArrayOutput("QQQ")
            owner._call_function(self._bind_function(_get_history), check_session(session),
                                 encode_optional("from_generation", from_generation),
                                 *orders.arguments)
            return list(map(CommittedOrder._make, orders.unpack_elements()))

        return hold_lock(read_history)(self._get_owner())

    def get_durable_index(self) -> int:
        """The highest index that two replicas have reported on disk."""
        return int(self._query_structure("Q", _get_durable_index)[0])

    def get_cluster_generation(self) -> int:
        return int(self._query_structure("Q", _get_cluster_generation)[0])

    def find_recovery(self, from_generation: int) -> Recovery | None:
        """Reads cluster.toml again. None unless a recovery followed that cluster generation."""
        recovery = Recovery._make(self._query_structure(
            RECOVERY_FORMAT, _find_recovery,
            check_unsigned("from_generation", from_generation, 64)))
        return recovery if recovery.first_void_index else None


class Client(NativeObject[Outcome], ClientQueries):
    """Connects, reconnects and resends inside wait(), so call it regularly."""

    _has_pointers = False

    def __init__(self, cluster_directory: PathArgument, *,
                 uses_connection_per_session: bool = False) -> None:
        super().__init__(_create, _destroy, "QQQI?0Q", encode_directory(cluster_directory),
                         bool(uses_connection_per_session))

    def _convert_results(self, elements: Iterator[tuple[Any, ...]]) -> list[Outcome]:
        return list(map(_make_outcome, elements))

    def _get_owner(self) -> NativeObject[Any]:
        return self

    def _count_unreturned_outcomes(self, session: Session) -> int:
        return sum(outcome.session == session for outcome in self._results)

    def open_session(self, firm: int, number: int | None = None, *,
                     fetches_history: bool = False) -> Session:
        """Returns at once. By default, `number` is the lowest that no local process uses."""
        [session] = self._read_structure("I", _open_session,
                                         *encode_session_options(firm, number, fetches_history))
        return Session(session)

    def close_session(self, session: Session) -> None:
        """Logs a close entry after the outstanding orders. The status then becomes CLOSED."""
        self._call_function(_close_session, check_session(session))

    def release_session(self, session: Session) -> None:
        """Frees a session that has ended. open_session() may then return the same value."""
        self._call_function(_release_session, check_session(session))

    @hold_lock
    def submit(self, session: Session, payload: bytes, user_data: int = 0) -> bool:
        """Never blocks. Returns False under back pressure: wait, then submit the order again.

        Raises OrderRefusedError for any other refusal.
        """
        if not isinstance(payload, bytes):
            raise TypeError(f"payload is {type(payload).__name__}, expected bytes")
        # The two calls would take a tenth of this method's time.
        if session >> 32 or user_data >> 64:
            check_session(session)
            check_unsigned("user_data", user_data, 64)
        result = _submit(self._handle, session, payload, len(payload), user_data)
        if result and result != BACK_PRESSURE:
            self._raise_error(result)
        return not result

    @hold_lock
    def submit_batch(self, session: Session, payloads: Sequence[bytes],
                     first_user_data: int = 0) -> int:
        """Submits a prefix of `payloads` in one call, and returns its length.

        Order N has the user data `first_user_data` + N. Only a refusal of the first order raises
        OrderRefusedError, so that the count of accepted orders is never lost.
        """
        payloads = payloads[:_SESSION_WINDOW]
        data, sizes = b"".join(payloads), array("I", map(len, payloads))
        if sum(sizes) != len(data):
            raise TypeError("payloads has an element whose items are not bytes")
        check_session(session)
        accepted_count = c_size_t()
        result = _submit_batch(self._handle, session, data, sizes.tobytes(), len(sizes),
                               check_unsigned("first_user_data", first_user_data, 64),
                               byref(accepted_count))
        if not self._handle or (result and result != BACK_PRESSURE and not accepted_count.value):
            self._raise_error(result)
        return accepted_count.value

    def flush(self) -> None:
        """Transmits the submitted orders without waiting."""
        self._call_function(_flush)

    def wait(self, timeout_seconds: float = 0.1) -> list[Outcome]:
        """Polls until there are outcomes, a status changes or the timeout expires; once for 0."""
        return self._take_results(_wait, timeout_seconds)

    def wake(self) -> None:
        """Ends the current or next wait() from another thread."""
        self._call_wake_function(_wake)

    def watch_descriptor(self, descriptor: int) -> None:
        """From now on, wait() also ends while `descriptor` is readable."""
        self._call_function(_watch_descriptor, check_unsigned("descriptor", descriptor, 31))
