"""Checks what recording_engine received, and what firms read from it, against the log."""

import hashlib
from collections.abc import Iterator
from typing import NamedTuple

from harness.checker import Entry

# In the order of slotlog::EntryKind.
ENTRY_TYPES = ("order", "session_open", "session_close", "session_disconnect", "administration",
               "tick")
STATE_SIZE = 8


class EngineState(NamedTuple):
    """One line of recording_engine."""

    log_index: int
    state: str


class OutputMessage(NamedTuple):
    """One line of record_output."""

    sequence: int
    log_index: int
    state: str


def compute_states(log: list[Entry]) -> dict[int, str]:
    """The state of a correct engine after each index. `log` begins at index 1."""
    states = {}
    state = b""
    for entry in log:
        fields = (entry["index"], entry["timestamp_ns"], ENTRY_TYPES.index(entry["type"]),
                  *(entry.get(key) or 0 for key in ("firm", "session", "generation", "sequence")))
        data = "".join(f"{field} " for field in fields).encode()
        data += bytes.fromhex(entry.get("payload_hex", ""))
        state = hashlib.sha256(state + data).digest()[:STATE_SIZE]
        states[entry["index"]] = state.hex()
    return states


def compute_output(log: list[Entry], states: dict[int, str], firm: int) -> list[OutputMessage]:
    indexes = (entry["index"] for entry in log
               if entry["type"] == "order" and entry["firm"] == firm)
    return [OutputMessage(sequence, index, states[index])
            for sequence, index in enumerate(indexes, start=1)]


def find_engine_violations(log: list[Entry], engines: dict[str, list[EngineState]],
                           outputs: dict[int, list[OutputMessage]]) -> Iterator[str]:
    """`engines` is keyed by process name and `outputs` by firm. `log` was read after both.

    A state covers all earlier entries, so one that is lost, repeated, reordered or altered shows
    in every later state, also across a snapshot.
    """
    states = compute_states(log)
    for name, engine in engines.items():
        index = next((index for index, state in engine if states.get(index) != state), None)
        if index is not None:
            yield f"engine: the state of {name} differs from the log's at index {index}"
    for firm, messages in outputs.items():
        if messages != compute_output(log, states, firm):
            yield f"output: the {len(messages)} messages of firm {firm} do not answer its orders"
