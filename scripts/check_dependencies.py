#!/usr/bin/env python3
"""Checks that each directory of src/ includes only the directories below it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src"

# Direct dependencies. A directory may also include what its dependencies may include.
DEPENDENCIES: dict[str, list[str]] = {
    "base": [],
    "ring": ["base"],
    "crypto": ["base"],
    "link": ["ring", "crypto"],
    "protocol": ["crypto"],
    "fetch": ["protocol"],
    "consensus": ["fetch"],
    "storage": ["fetch"],
    "config": ["link", "storage"],
    "membership": ["config"],
    "memnode": ["membership"],
    "client": ["config"],
    "engine_store": ["client"],
    "migrate": ["engine_store", "memnode"],
    "c_api": [],
    "engine": ["migrate"],
    "gateway": ["admin", "client"],
    "audit": ["engine_store"],
    "replica": ["consensus", "engine_store", "membership"],
    "admin": ["migrate"],
    "market_data": ["gateway"],
    "bench": ["engine", "gateway"],
    "cli": ["audit", "bench", "gateway", "market_data", "replica"],
}

# The same within src/consensus. Lanes and the core run on different threads and have only shared/
# in common. The safety rules in agreement/ do not depend on the liveness policy in membership/.
# "" stands for the files directly in src/consensus.
CONSENSUS_DEPENDENCIES: dict[str, list[str]] = {
    "shared": [],
    "orders": ["shared"],
    "admission": ["orders", "lane"],
    "lane": ["admission"],
    "checkpoint": ["shared"],
    "time": ["state"],
    "state": ["shared", "time"],
    "log": ["state"],
    "peers": ["state"],
    "catch_up": ["log", "peers"],
    "agreement": ["catch_up"],
    "membership": ["agreement"],
    "": ["membership", "checkpoint"],
}

# A simulator drives these directories, so they must have no I/O, threads or clock of their own.
DETERMINISTIC_DIRECTORIES = ("consensus", "fetch", "protocol")
NONDETERMINISM = re.compile(
    r"#include <(thread|mutex|filesystem|fstream|iostream|unistd\.h|sys/.*|spdlog/.*)>"
    r"|_clock::now|random_device|fill_random")


def get_allowed_directories(dependencies: dict[str, list[str]], directory: str) -> set[str]:
    allowed = {directory}
    while added := {name for member in allowed for name in dependencies[member]} - allowed:
        allowed |= added
    return allowed


def check_consensus_file(path: Path) -> Iterator[str]:
    directory = "/".join(path.relative_to(SOURCE_DIRECTORY / "consensus").parts[:-1])
    if directory not in CONSENSUS_DEPENDENCIES:
        yield f"{path}: {directory} is missing from CONSENSUS_DEPENDENCIES in {__file__}"
        return
    allowed_directories = get_allowed_directories(CONSENSUS_DEPENDENCIES, directory)
    for line_number, line in enumerate(path.read_text().splitlines(), start=1):
        include = re.match(r'#include "consensus/(.*)"', line)
        if include and include[1].rpartition("/")[0] not in allowed_directories:
            yield f"{path}:{line_number}: consensus/{directory} may not include {include[1]}"


def check_file(path: Path) -> Iterator[str]:
    directory = path.relative_to(SOURCE_DIRECTORY).parts[0]
    if directory not in DEPENDENCIES:
        yield f"{path}: {directory} is missing from DEPENDENCIES in {__file__}"
        return
    if directory == "consensus":
        yield from check_consensus_file(path)
    allowed_directories = get_allowed_directories(DEPENDENCIES, directory) | {"slotlog"}
    for line_number, line in enumerate(path.read_text().splitlines(), start=1):
        include = re.match(r'#include "([^"/]*)', line)
        if include and include[1] not in allowed_directories:
            yield f"{path}:{line_number}: {directory} may not depend on {include[1]}"
        if directory in DETERMINISTIC_DIRECTORIES and NONDETERMINISM.search(line):
            yield f"{path}:{line_number}: {directory} may not use I/O, threads or a clock"


def main() -> int:
    paths = sorted([*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cpp")])
    errors = [error for path in paths for error in check_file(path)]
    print("\n".join(errors) or f"The includes of {len(paths)} files follow the dependency order.")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
