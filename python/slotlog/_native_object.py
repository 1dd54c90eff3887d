"""Ownership of one object of the C library."""

import abc
import contextlib
import ctypes
import functools
import itertools
import os
import struct
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Generic, Self, TypeVar, cast

from slotlog._library import ArrayOutput, convert_timeout, raise_error
from slotlog.errors import InputError

Result = TypeVar("Result")
Method = TypeVar("Method", bound=Callable[..., Any])

# By id, because a subclass may not be hashable.
_objects: "weakref.WeakValueDictionary[int, NativeObject[Any]]" = weakref.WeakValueDictionary()


def _reset_locks() -> None:
    """A forked child lacks the threads that hold the locks of the objects that it inherits."""
    for native_object in _objects.values():
        native_object._create_locks()


os.register_at_fork(after_in_child=_reset_locks)


def hold_lock(method: Method) -> Method:
    """Runs a method of a NativeObject under the object's lock.

    A thread that releases a lock usually acquires it again before a blocked thread has run. So a
    blocked thread holds `_queue_lock`, which the next call needs first.
    """
    @functools.wraps(method)
    def call_method(self: Any, *arguments: Any, **keywords: Any) -> Any:
        if self._lock._is_owned():
            return method(self, *arguments, **keywords)
        if self._queue_lock._is_owned():
            # A signal handler has interrupted a blocked call, which releases `_queue_lock`.
            with self._lock:
                return method(self, *arguments, **keywords)
        try:
            self._queue_lock.acquire()
            with self._lock:
                self._queue_lock.release()
                return method(self, *arguments, **keywords)
        except BaseException:
            # A signal handler may have raised while this thread held it.
            with contextlib.suppress(RuntimeError):
                self._queue_lock.release()
            raise

    return cast(Method, call_method)


class NativeObject(abc.ABC, Generic[Result]):
    """ctypes releases the GIL, so a lock admits one thread at a time to the C object.

    A signal handler may raise after any call, or at the end of a loop's iteration. So the results
    of a wait stay in this object until they are returned, and no call separates the two steps.
    """

    # Whether the elements of a wait point to memory that the next call may free.
    _has_pointers = True

    def __init__(self, create: Callable[..., int], destroy: Callable[..., int],
                 result_format: str, *arguments: object) -> None:
        # Its count is 0 once the elements are in `_results`.
        self._output = ArrayOutput(result_format)
        self._results: list[Result] = []
        # Incremented whenever the elements of `_output` are stored or discarded.
        self._output_version = 0
        self._create_locks()
        _objects[id(self)] = self
        # Null after close(), which the C functions report as an error.
        self._handle = ctypes.c_void_p()
        if result := create(*arguments, ctypes.byref(self._handle)):
            raise_error(result)
        self._destroy = weakref.finalize(self, destroy, self._handle.value)
        # At exit, a daemon thread may still be inside a call.
        self._destroy.atexit = False

    def _create_locks(self) -> None:
        self._lock = threading.RLock()
        self._queue_lock = threading.RLock()
        # Guards the handle during a wake-up, which must not wait for `_lock`.
        self._wake_lock = threading.RLock()

    @hold_lock
    def close(self) -> None:
        """Frees the object and drops its connections. Later calls raise InputError."""
        with self._wake_lock:
            self._handle.value, self._output.count.value, self._results = None, 0, []
            self._output_version += 1
            self._destroy()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @abc.abstractmethod
    def _convert_results(self, elements: Iterator[tuple[Any, ...]]) -> list[Result]:
        """Copies what each element points to, with copy_bytes() and before any other call."""

    def _store_results(self) -> None:
        """A signal handler may use this object meanwhile, and store and free the same elements."""
        if not self._output.count.value:
            return
        version = self._output_version
        elements = self._output.unpack_elements()
        if self._has_pointers:
            elements = itertools.takewhile(lambda _: self._output_version == version, elements)
        results = self._convert_results(elements)
        if self._output_version == version:
            self._results += results
            self._output.count.value, self._output_version = 0, version + 1

    @hold_lock
    def _fetch_results(self, wait: Callable[..., int], timeout_seconds: float) -> None:
        self._store_results()
        if not self._results:
            self._call_function(wait, convert_timeout(timeout_seconds), *self._output.arguments)
            self._store_results()

    def _take_results(self, wait: Callable[..., int], timeout_seconds: float) -> list[Result]:
        self._fetch_results(wait, timeout_seconds)
        results, self._results = self._results, []
        return results

    @hold_lock
    def _call_function(self, function: Callable[..., int], *arguments: object) -> None:
        # The call may invalidate the array of an interrupted wait.
        self._store_results()
        if result := function(self._handle, *arguments):
            self._raise_error(result)

    def _call_wake_function(self, function: Callable[..., int]) -> None:
        with self._wake_lock:
            if result := function(self._handle):
                self._raise_error(result)

    def _read_structure(self, structure_format: str, function: Callable[..., int],
                        *arguments: object) -> tuple[Any, ...]:
        """Calls a function whose last parameter receives one structure."""
        output = ctypes.create_string_buffer(struct.calcsize(structure_format))
        self._call_function(function, *arguments, output)
        return struct.unpack(structure_format, output)

    @hold_lock
    def _read_text(self, function: Callable[..., int], *arguments: object) -> str:
        text = ctypes.c_char_p()
        self._call_function(function, *arguments, ctypes.byref(text))
        return (text.value or b"").decode(errors="replace")

    def _raise_error(self, result: int) -> None:
        if not self._handle:
            raise InputError(f"the {type(self).__name__} is closed")
        raise_error(result)
