"""What clients and engines observed under full load. programs/load_record.h writes the files."""

import json
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
ORDER_TYPE = np.dtype([("fingerprint", "u8"), ("index", "i8"), ("schedule_time_ns", "i8"),
                       ("submit_time_ns", "i8"), ("outcome_time_ns", "i8"), ("firm", "u4"),
                       ("status", "u4")])
ENTRY_TYPE = np.dtype([("fingerprint", "u8"), ("index", "i8"), ("timestamp_ns", "i8"),
                       ("state", "u8"), ("firm", "u4"), ("kind", "u2"), ("action", "u2")])
ANSWER_TYPE = np.dtype([("fingerprint", "u8"), ("payload_index", "i8"), ("index", "i8"),
                        ("sequence", "i8"), ("firm", "u4"), ("day", "u4")])
ORDER_KIND = 0
COMMAND_KIND = 4
# The engines answer each order whose fingerprint is a multiple of this.
ANSWER_INTERVAL = 4
COUNT_SIZE = 8
CRASHED_SUFFIX = ".crashed.sent"
PARTIAL_SUFFIX = ".partial.answers"
GATEWAY_PREFIX = "gateway-"


class Action(IntEnum):
    """The values of AdminAction that the checker interprets."""

    SUSPEND_FIRM = 1
    RESUME_FIRM = 2
    HALT = 11
    RESUME = 12
    CLOSE_DAY = 13


class Status(IntEnum):
    WAITING = 0
    SENT = 1
    COMMITTED = 2
    REFUSED = 3


@dataclass(frozen=True)
class Fault:
    """An interval on the clients' clock. During an outage, orders may wait or be refused."""

    name: str
    start_ns: int
    end_ns: int
    kind: Literal["tolerated", "outage", "no quorum"] = "tolerated"
    # If set, refusals must end by then. After `end_ns`, a firm may only continue its refusals.
    refusal_end_ns: int | None = None
    # If set, the fault excuses only this firm's orders.
    firm: int | None = None


@dataclass(frozen=True)
class LoadRecord:
    # By file name. A firm's orders in one file are one session's, in submission order.
    clients: dict[str, Array]
    engines: dict[str, Array]
    faults: list[Fault]
    # By file name. A firm's answers in one file are one stream's, in the order of delivery.
    readers: dict[str, Array] = field(default_factory=dict)


def read_records(path: Path, record_type: np.dtype[Any], max_count: int | None = None) -> Array:
    """Maps the last `max_count` records, or all. The writer may still run."""
    count = int(np.fromfile(path, "u8", 1)[0])
    skipped_count = 0 if max_count is None else max(0, count - max_count)
    file_bytes = np.memmap(path, mode="r")
    return np.frombuffer(file_bytes, record_type, count, COUNT_SIZE)[skipped_count:]


def write_records(path: Path, records: Array) -> None:
    path.write_bytes(np.uint64(len(records)).tobytes() + records.tobytes())


def read_load_record(directory: Path) -> LoadRecord:
    """docs/internals/testing.md lists the files."""
    def read_files(suffix: str, record_type: np.dtype[Any]) -> dict[str, Array]:
        return {path.name: read_records(path, record_type)
                for path in sorted(directory.glob(f"*.{suffix}"))}

    faults = json.loads((directory / "faults.json").read_text())
    return LoadRecord(read_files("sent", ORDER_TYPE), read_files("received", ENTRY_TYPE),
                      [Fault(**fault) for fault in faults], read_files("answers", ANSWER_TYPE))


def cut_record(record: LoadRecord, last_index: int) -> LoadRecord:
    """The log through `last_index` with its orders and answers, as if all had then crashed."""
    def cut_files(files: dict[str, Array], suffix: str = "") -> dict[str, Array]:
        return {name if name.endswith(suffix) else name + suffix:
                records[records["index"] <= last_index] for name, records in files.items()}

    return LoadRecord(cut_files(record.clients, CRASHED_SUFFIX), cut_files(record.engines),
                      record.faults, cut_files(record.readers, PARTIAL_SUFFIX))
