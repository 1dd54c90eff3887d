#!/usr/bin/env python3
"""Removes each safety check from a copy of src/ring and expects the named tests to fail."""

import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
COMPILER = [os.environ.get("CXX", "c++"), "-std=c++20", "-O1", "-w"]
LIBRARIES = ["-lgmock_main", "-lgmock", "-lgtest", "-lfmt", "-lxxhash", "-pthread"]
INCLUDE_DIRECTORIES = ["src", "include", "tests"]
TEST_TIMEOUT_SECONDS = 90


@dataclass(frozen=True)
class Mutation:
    name: str
    tests: list[str]
    # Each edit is (file in src/ring, original text, replacement).
    edits: list[tuple[str, str, str]]


READER = "ring_reader.cpp"
NO_BODY_TAG_CHECK = (READER, "return has_valid_tags;", "return true;")
NO_HEAD_REREAD = (
    READER,
    "does not.\n  if (load_word(head) != head_word)",
    "does not.\n  if (false)",
)
NO_INCARNATION_CHECK = [
    (READER, "if (head_word == layout_.make_head_word(position_) &&",
     "if (((head_word ^ layout_.make_head_word(position_)) & kTagMask) == 0 &&"),
    (READER, "header.incarnation != position_", "false"),
    (READER, "compute_checksum(position_,", "compute_checksum(header.incarnation,"),
    NO_HEAD_REREAD,
]
NO_LAP_CHECK = ("slot_format.h", "((position >> lap_shift_) + 1) << kLapShift", "kOneLap")

MUTATIONS = [
    Mutation(
        "no lap or incarnation check",
        ["ReaderStoppedForOneMillisecond", "RefusesReplayedOldLap"],
        [*NO_INCARNATION_CHECK, NO_LAP_CHECK],
    ),
    Mutation(
        "tag compared, incarnation not",
        ["RefusesPauseOfOneTagPeriodBeforeTheCopy", "RefusesReplayFromOneTagPeriodAgo"],
        NO_INCARNATION_CHECK,
    ),
    Mutation(
        "no tag check on body words",
        ["LargeBodiesUnderConstantPolling", "WordsLandingInRandomOrder",
         "RefusesLengthOneHeaderIntoTheNextRecord", "HalfWrittenRecord"],
        [NO_BODY_TAG_CHECK],
    ),
    Mutation(
        "no length bound",
        ["RefusesLengthOfAllOnes"],
        [(READER, "if (header.length >", "if (false && header.length >")],
    ),
    Mutation(
        "length bound one header too long",
        ["RefusesLengthOneHeaderAboveTheLimit"],
        [(READER, "if (header.length >", "if (header.length > kHeaderSize +")],
    ),
    Mutation(
        "no head re-read",
        ["RefusesPauseOfOneTagPeriodDuringTheCopy"],
        [NO_HEAD_REREAD],
    ),
    Mutation(
        "no checksum",
        ["RefusesSlotRewrittenUnderTheSameTag"],
        [(READER, "!= header.checksum", "!= header.checksum && false")],
    ),
    Mutation(
        "checksum omits the incarnation",
        ["RefusesOldRecordUnderNewIncarnation"],
        [("checksum.h", "seed = incarnation ^", "seed = 0 * incarnation ^")],
    ),
    Mutation(
        "head and body lines share a kind",
        ["NeverResynchronizesOnAHeaderInsideABody"],
        [("slot_format.h", "kBodyKind = Word{2}", "kBodyKind = Word{1}")],
    ),
    Mutation(
        "idle tag trusted",
        ["DetectsPauseThatEndsOnTheIdleTag"],
        [(READER, "return previous_word ==", "return true || previous_word ==")],
    ),
]


def build_tests(mutation: Mutation, directory: Path) -> Path:
    ring_directory = directory / "ring"
    shutil.copytree(REPOSITORY / "src/ring", ring_directory)
    for file_name, original, replacement in mutation.edits:
        source = (ring_directory / file_name).read_text()
        if source.count(original) != 1:
            sys.exit(f"{mutation.name}: {file_name} must contain {original!r} exactly once")
        (ring_directory / file_name).write_text(source.replace(original, replacement))
    sources = [
        *ring_directory.glob("*.cpp"),
        *Path(__file__).parent.glob("*.cpp"),
        REPOSITORY / "src/base/errors.cpp",
        REPOSITORY / "src/base/mapping.cpp",
        REPOSITORY / "src/base/vector_hash.cpp",
    ]
    includes = [f"-I{directory}", *(f"-I{REPOSITORY / name}" for name in INCLUDE_DIRECTORIES)]
    program = directory / "ring_test"
    subprocess.run(
        [*COMPILER, *includes, *map(str, sources), *LIBRARIES, "-o", str(program)], check=True
    )
    return program


def run_test(program: Path, test: str) -> bool:
    """Returns True if the tests whose names contain `test` pass."""
    result = subprocess.run(
        [program, f"--gtest_filter=*{test}*"], capture_output=True, timeout=TEST_TIMEOUT_SECONDS
    )
    return result.returncode == 0


def check_mutation(mutation: Mutation) -> bool:
    """Returns True if every test named by `mutation` fails, or passes if it has no edits."""
    is_expected = True
    with tempfile.TemporaryDirectory() as directory:
        program = build_tests(mutation, Path(directory))
        for test in mutation.tests:
            has_passed = run_test(program, test)
            print(f"{mutation.name}: {test} {'passes' if has_passed else 'fails'}", flush=True)
            is_expected &= has_passed == (not mutation.edits)
    return is_expected


def main() -> int:
    control = Mutation("unmodified source", ["Ring"], [])
    with ThreadPoolExecutor(max_workers=min(6, os.cpu_count() or 1)) as executor:
        is_success = all(list(executor.map(check_mutation, [control, *MUTATIONS])))
    print("every mutation was caught" if is_success else "FAILED: a result above is unexpected")
    return 0 if is_success else 1


if __name__ == "__main__":
    sys.exit(main())
