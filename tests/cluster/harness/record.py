"""Everything that clients, subscribers and engines observed of one cluster."""

import json
from dataclasses import dataclass
from pathlib import Path

from harness.checker import Entry, Session, find_stream_violations, make_session, merge_streams
from harness.engine_checker import EngineState, OutputMessage, find_engine_violations


@dataclass(frozen=True)
class Record:
    sessions: list[Session]
    streams: dict[str, list[Entry]]
    engines: dict[str, list[EngineState]]
    outputs: dict[int, list[OutputMessage]]

    def find_violations(self) -> list[str]:
        return [*find_stream_violations(self.sessions, self.streams),
                *find_engine_violations(merge_streams(self.streams), self.engines, self.outputs)]


def read_lines(path: Path) -> list[str]:
    """Omits a last line that its process has not completed."""
    return path.read_text().split("\n")[:-1]


def read_entries(path: Path) -> list[Entry]:
    return [json.loads(line) for line in read_lines(path)]


def read_engine_states(path: Path) -> list[EngineState]:
    return [EngineState(int(index), state) for index, state in map(str.split, read_lines(path))]


def read_output_messages(path: Path) -> list[OutputMessage]:
    return [OutputMessage(int(sequence), int(index), state)
            for sequence, index, state in map(str.split, read_lines(path))]


def read_record(directory: Path) -> Record:
    """docs/internals/testing.md lists the files."""
    def get_firm(path: Path) -> int:
        return int(path.name.split(".")[0].removeprefix("firm-"))

    def list_files(suffix: str) -> list[Path]:
        return sorted(directory.glob(f"*.{suffix}"))

    return Record(
        sessions=[make_session(get_firm(path), list(map(bytes.fromhex, read_lines(path))),
                               read_entries(path.with_suffix(".outcomes")))
                  for path in list_files("orders")],
        streams={path.name: read_entries(path) for path in list_files("entries")},
        engines={path.name: read_engine_states(path) for path in list_files("states")},
        outputs={get_firm(path): read_output_messages(path) for path in list_files("output")})
