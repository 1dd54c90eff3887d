"""Loads the C library, and converts the arguments and results that its functions share."""

import ctypes
import enum
import os
import struct
from collections.abc import Callable, Iterator
from typing import Any, NoReturn, Self

from slotlog.errors import (IndexNotRetainedError, InputError, NoFreeSessionError,
                            OrderRefusedError, Recovery, RecoveryError, SlotlogError,
                            SubscriptionError)

SONAME = "libslotlog_c.so.1"
ERROR_TYPES = {-1: InputError, -2: NoFreeSessionError, -3: SubscriptionError,
               -4: IndexNotRetainedError, -6: RecoveryError}
RECOVERY_FORMAT = "QQ?0Q"

try:
    library = ctypes.CDLL(SONAME)
except OSError as load_error:
    raise ImportError(f"{load_error}; install slotlog, or add the directory of {SONAME} to "
                      "LD_LIBRARY_PATH") from load_error
library.slotlog_get_version.restype = ctypes.c_char_p
library.slotlog_get_error_message.restype = ctypes.c_char_p

PathArgument = str | os.PathLike[str]


def get_library_version() -> str:
    return str(library.slotlog_get_version().decode())


def declare_function(name: str, *parameter_types: Any) -> Callable[..., int]:
    """Returns `slotlog_<name>`, whose result is a SlotlogResult."""
    function = library[f"slotlog_{name}"]
    function.argtypes = parameter_types
    return function


def raise_error(result: int) -> NoReturn:
    error_type = OrderRefusedError if result > 0 else ERROR_TYPES.get(result, SlotlogError)
    error = error_type(library.slotlog_get_error_message().decode(errors="replace"))
    if isinstance(error, RecoveryError):
        output = ctypes.create_string_buffer(struct.calcsize(RECOVERY_FORMAT))
        library.slotlog_get_error_recovery(output)
        error.recovery = Recovery._make(struct.unpack(RECOVERY_FORMAT, output))
    raise error


def check_unsigned(name: str, value: int, bit_count: int) -> int:
    """ctypes would truncate a value that does not fit."""
    if value >> bit_count:
        raise InputError(f"{name} is {value}, expected 0 to {(1 << bit_count) - 1}")
    return value


def encode_optional(name: str, value: int | None) -> int:
    """The C functions take 0 for a generation or an index that is not given."""
    if value == 0:
        raise InputError(f"{name} is 0, expected None or at least 1")
    return check_unsigned(name, value or 0, 64)


def encode_directory(path: PathArgument) -> bytes:
    """The C library would ignore what follows a null byte."""
    encoded_path = os.fsencode(path)
    if b"\0" in encoded_path:
        raise InputError(f"cluster_directory is {path!r}, expected a path without a null byte")
    return encoded_path


def convert_timeout(timeout_seconds: float) -> int:
    """Returns nanoseconds. A deadline that has passed gives 0."""
    return int(min(max(timeout_seconds, 0), 1e9) * 1e9)


class ExtensibleEnum(enum.IntEnum):
    """A later C library may add values. Each becomes a member named UNKNOWN_<value>."""

    @classmethod
    def _missing_(cls, value: object) -> Self | None:
        if not isinstance(value, int):
            return None
        member = int.__new__(cls, value)
        member._name_, member._value_ = f"UNKNOWN_{value}", value
        return member


# Unlike ctypes.string_at(), it runs no Python code, and so no signal handler, before it copies.
copy_bytes = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t)(
    ("PyBytes_FromStringAndSize", ctypes.pythonapi))


class ArrayOutput:
    """The pair of output parameters through which a function returns an array of structures."""

    def __init__(self, element_format: str) -> None:
        self._element = struct.Struct(element_format)
        self._address = ctypes.c_void_p()
        self.count = ctypes.c_size_t()
        self.arguments = (ctypes.byref(self._address), ctypes.byref(self.count))

    def unpack_elements(self) -> Iterator[tuple[Any, ...]]:
        size = self.count.value * self._element.size
        return self._element.iter_unpack(copy_bytes(self._address, size))
