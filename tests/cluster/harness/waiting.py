"""Waits on conditions. The timeout only detects a hang; no test asserts a speed with it."""

import time
from collections.abc import Callable

TIMEOUT_SECONDS = 60.0


def wait_until(condition: Callable[[], object], description: str) -> None:
    """Polls until `condition` returns a true value."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS} s until {description}")
        time.sleep(0.02)
