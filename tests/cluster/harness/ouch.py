"""OUCH 4.2 messages whose order tokens are numbers."""

import struct


def format_enter_order(token: int, stock: str = "ACME") -> bytes:
    """A day order to buy 100 shares at $100."""
    return struct.pack(">c14scI8sII4s3sI2s", b"O", b"%014d" % token, b"B", 100,
                       stock.ljust(8).encode(), 1_000_000, 99999, b"FIRM", b"YAN", 0, b"NR")


def format_cancel_order(token: int) -> bytes:
    return struct.pack(">c14sI", b"X", b"%014d" % token, 0)


def get_token(message: bytes) -> int:
    """The token of a message from the engine."""
    return int(message[9:23])
