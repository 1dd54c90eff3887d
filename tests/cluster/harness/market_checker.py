"""Checks a market's routing from its logs and from probe orders. It uses no code of slotlog."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any

MASK = 2**64 - 1
PRIMES = (0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63,
          0x27D4EB2F165667C5)


def rotate_left(value: int, bit_count: int) -> int:
    value &= MASK
    return (value << bit_count | value >> 64 - bit_count) & MASK


def compute_key_hash(key: str) -> int:
    """XXH64 with seed 0, for a `key` of fewer than 8 bytes."""
    data = key.encode()
    assert len(data) < 8, key
    value = PRIMES[4] + len(data)
    if len(data) >= 4:
        value ^= int.from_bytes(data[:4], "little") * PRIMES[0]
        value = rotate_left(value, 23) * PRIMES[1] + PRIMES[2]
        data = data[4:]
    for byte in data:
        value = rotate_left(value ^ byte * PRIMES[4], 11) * PRIMES[0]
    for shift, factor in ((33, PRIMES[1]), (29, PRIMES[2]), (32, 1)):
        value &= MASK
        value = (value ^ value >> shift) * factor
    return value


@dataclass(frozen=True)
class LogState:
    """A partition's state after the command at `index`. The tables give each key's owner."""

    table: dict[str, int]
    next_table: dict[str, int]
    index: int = 0
    action: str = ""
    day: int = 1
    is_halted: bool = False
    # Of the latest halt or close. Between two orders with one value, the partition kept trading.
    boundary_index: int = 0


def replay_log(entries: list[dict[str, Any]], table: dict[str, int]) -> list[LogState]:
    """Returns the initial state, with `table`, and the state after each command."""
    states = [LogState(table, table)]
    for entry in entries:
        if entry["type"] != "administration":
            continue
        state = replace(states[-1], index=entry["index"], action=entry["action"])
        if state.action == "move_keys":
            state = replace(state, next_table=state.next_table | entry["moves"])
        elif state.action == "close_day":
            state = replace(state, table=state.next_table, day=state.day + 1,
                            boundary_index=state.index)
        elif state.action == "halt":
            state = replace(state, is_halted=True, boundary_index=state.index)
        elif state.action == "resume":
            state = replace(state, is_halted=False)
        states.append(state)
    return states


def find_state(states: list[LogState], index: int) -> LogState:
    return [state for state in states if state.index <= index][-1]


@dataclass
class Probe:
    """An acknowledged order. It committed between the two monotonic times."""

    partition: int
    generation: int
    key: str
    token: int
    index: int
    start_time: float
    end_time: float
    is_accepted: bool = False
    state: LogState | None = field(default=None, repr=False)


@dataclass
class CommandResult:
    """A command without --partition that has exited with 0."""

    arguments: list[str]
    output: dict[str, Any]
    # For each partition that existed at the command's start, an index that preceded the command.
    previous_indexes: list[int]


def find_wrong_answers(probes: list[Probe]) -> Iterator[str]:
    """The engines must accept exactly the keys that their log gives them, unless it is halted."""
    for probe in probes:
        assert probe.state is not None
        is_owner = probe.state.table[probe.key] == probe.partition
        if probe.is_accepted != (is_owner and not probe.state.is_halted):
            yield f"the answer to {probe} contradicts {probe.state}"


def find_double_owners(probes: list[Probe]) -> Iterator[str]:
    """Finds a key that one partition accepted while another kept trading it."""
    periods: dict[tuple[str, int, int, int], list[Probe]] = defaultdict(list)
    accepted = [probe for probe in probes if probe.is_accepted]
    for probe in accepted:
        assert probe.state is not None
        periods[probe.key, probe.partition, probe.generation,
                probe.state.boundary_index].append(probe)
    for period in periods.values():
        first, last = period[0], period[-1]
        others = (probe for probe in accepted
                  if probe.key == first.key and probe.partition != first.partition
                  and first.end_time < probe.start_time and probe.end_time < last.start_time)
        for other in itertools.islice(others, 1):
            yield (f"{first.key} has two owners: partition {other.partition} accepted it at index "
                   f"{other.index}, while partition {first.partition} traded it from index "
                   f"{first.index} to {last.index}")


def list_trading_partitions(rounds: list[list[Probe]]) -> set[int]:
    """Returns those that committed a probe in each of `rounds`, and logged no halt or close."""
    boundaries: dict[int, set[int]] = defaultdict(set)
    partitions = []
    for probes in rounds:
        trading = set()
        for probe in probes:
            assert probe.state is not None
            boundaries[probe.partition].add(probe.state.boundary_index)
            if not probe.state.is_halted:
                trading.add(probe.partition)
        partitions.append(trading)
    return {number for number in set.intersection(*partitions) if len(boundaries[number]) == 1}


def find_missing_owners(rounds: list[list[Probe]], partition_count: int) -> Iterator[str]:
    """Each of the consecutive `rounds` has probed all keys in all partitions."""
    if len(list_trading_partitions(rounds)) < partition_count:
        return
    probes = list(itertools.chain(*rounds))
    for key in sorted({probe.key for probe in probes}):
        if not any(probe.is_accepted for probe in probes if probe.key == key):
            yield f"all partitions trade, but none accepts {key}"


def has_effect(result: CommandResult, partition: int, states: list[LogState]) -> bool:
    subcommand = result.arguments[0]
    previous_index = result.previous_indexes[partition]
    if subcommand == "move-keys":
        keys, owner = result.arguments[1:-2], int(result.arguments[-1])
        first_index = find_state(states, previous_index).index
        return any(state.day + 1 == result.output["first_day"]
                   and all(state.next_table[key] == owner for key in keys)
                   for state in states if state.index >= first_index)
    reports = [report for report in result.output["partitions"] if report["partition"] == partition]
    if not reports:
        return False
    if subcommand == "close-day":
        return any(state.action == "close_day" and state.day - 1 == result.output["day"]
                   and state.index == reports[0]["index"] for state in states)
    return any(state.action == subcommand and state.index > previous_index for state in states)


def find_omissions(results: list[CommandResult], logs: list[list[LogState]]) -> Iterator[str]:
    for result in results:
        for partition in range(len(result.previous_indexes)):
            if not has_effect(result, partition, logs[partition]):
                yield f"{result} exited with 0, but partition {partition} lacks its effect"
