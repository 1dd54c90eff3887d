"""Waits on conditions. The timeout only detects a hang; no test asserts a speed with it."""

import time
from collections.abc import Callable
from typing import TypeVar

TIMEOUT_SECONDS = 60.0

Result = TypeVar("Result")


def wait_until(condition: Callable[[], Result | None], description: str) -> Result:
    """Polls until `condition` returns a true value, and returns that."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS} s until {description}")
        time.sleep(0.02)
    return result
