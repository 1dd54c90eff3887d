#!/usr/bin/env python3
"""Checks files that were recorded from any cluster. docs/internals/testing.md lists them."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from harness.planting import find_missed_plants
from harness.record import read_record

MAX_PRINTED_VIOLATIONS = 20


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--plant", action="store_true",
                        help="also require that violations planted in the record are found")
    arguments = parser.parse_args()
    record = read_record(arguments.directory)
    if not record.sessions or not record.streams:
        parser.error(f"{arguments.directory} needs at least one .orders and one .entries file")

    violations = record.find_violations()
    if arguments.plant and not violations:
        violations = list(find_missed_plants(record))
    print(json.dumps({
        "orders": Counter(submission.status for session in record.sessions
                          for submission in session.submissions),
        "entries": sum(map(len, record.streams.values())),
        "engine_states": sum(map(len, record.engines.values())),
        "output_messages": sum(map(len, record.outputs.values())),
        "violation_count": len(violations),
        "violations": violations[:MAX_PRINTED_VIOLATIONS],
    }))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
