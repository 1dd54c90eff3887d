#!/usr/bin/python3
"""Checks the files of record_load and load_engine that docs/internals/testing.md lists."""

import argparse
import json
import sys
from pathlib import Path

from harness.load_checker import find_load_violations, summarize_faults
from harness.load_planting import find_missed_load_plants
from harness.load_record import read_load_record


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--max-latency", type=float, default=1.0,
                        help="seconds that any order may wait outside of an outage")
    arguments = parser.parse_args()
    if not (arguments.directory / "faults.json").exists():
        parser.error(f"{arguments.directory} has no faults.json")
    record = read_load_record(arguments.directory)
    if not record.clients or not record.engines:
        parser.error(f"{arguments.directory} needs at least one .sent and one .received file")

    for summary in summarize_faults(record):
        print(json.dumps(summary))
    violations = (find_load_violations(record, arguments.max_latency)
                  or list(find_missed_load_plants(record)))
    print(json.dumps({"orders": sum(map(len, record.clients.values())), "violations": violations}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
