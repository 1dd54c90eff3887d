#!/usr/bin/env python3
"""Builds each wrong variant of mutations.toml from a patched copy, and expects a test to fail."""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
MUTATIONS_PATH = Path(__file__).with_name("mutations.toml")
SIMULATOR = "slotlog-simulator"


@dataclass(frozen=True)
class Mutation:
    name: str
    edits: list[list[str]]
    test: list[str] = field(default_factory=list)
    violation: str = ""

    def get_target(self) -> str:
        return self.test[0] if self.test else SIMULATOR


def patch_sources(mutation: Mutation) -> dict[Path, str]:
    sources: dict[Path, str] = {}
    for file_name, original, replacement in mutation.edits:
        path = SOURCE_DIRECTORY / file_name
        text = sources.get(path) or path.read_text()
        if text.count(original) != 1:
            sys.exit(f"{mutation.name}: {file_name} must contain {original!r} exactly once")
        sources[path] = text.replace(original, replacement)
    return sources


def replace_output(command: list[str], output_path: Path) -> list[str]:
    index = command.index("-o")
    return [*command[:index + 1], str(output_path), *command[index + 2:]]


def compile_copy(path: Path, text: str, build_directory: Path, output_directory: Path) -> str:
    """Compiles `text` with the flags of `path`, and returns the path of the object file."""
    entries = json.loads((build_directory / "compile_commands.json").read_text())
    command = next(entry["command"] for entry in entries if Path(entry["file"]) == path)
    copy_path = output_directory / path.name
    copy_path.write_text(text)
    object_path = copy_path.with_suffix(".o")
    arguments = shlex.split(command.replace(str(path), str(copy_path)))
    subprocess.run([*replace_output(arguments, object_path), "-w", "-fno-lto"], check=True)
    return str(object_path)


def build_mutant(mutation: Mutation, build_directory: Path, output_directory: Path) -> Path:
    """Links the patched objects ahead of the static libraries, whose originals they hide."""
    objects = [compile_copy(path, text, build_directory, output_directory)
               for path, text in patch_sources(mutation).items()]
    link_line = subprocess.run(["ninja", "-t", "commands", "-s", f"bin/{mutation.get_target()}"],
                               cwd=build_directory, check=True, capture_output=True, text=True)
    linker, *arguments = shlex.split(link_line.stdout.split(" && ")[1])
    program = output_directory / "mutant"
    subprocess.run([linker, "-Wl,--allow-multiple-definition", *objects,
                    *replace_output(arguments, program)],
                   cwd=build_directory, check=True)
    return program


def find_failure(program: Path, mutation: Mutation, seed_count: int) -> str | None:
    """Returns the line of output that shows the expected failure."""
    if mutation.test:
        arguments = [f"--gtest_filter={mutation.test[1]}"]
        pattern = r"\[  FAILED  \]"
    else:
        arguments = ["--seeds", f"1..{seed_count}", "--max-failures", str(seed_count)]
        pattern = rf"seed \d+: ({mutation.violation})"
    with subprocess.Popen([program, *arguments], stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        failure = next((line for line in process.stdout if re.match(pattern, line)), None)
        process.kill()
    return failure and failure.strip()


def check_mutation(mutation: Mutation, build_directory: Path, seed_count: int) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        program = build_mutant(mutation, build_directory, Path(directory))
        failure = find_failure(program, mutation, seed_count)
    print(f"{mutation.name}: {failure or 'NOT CAUGHT'}", flush=True)
    return failure is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the variants to check; by default all")
    parser.add_argument("--build-directory", type=Path, default=Path("build/release"))
    parser.add_argument("--seed-count", type=int, default=20_000)
    parser.add_argument("-j", "--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    table = tomllib.loads(MUTATIONS_PATH.read_text())
    if unknown_names := set(options.names) - table.keys():
        parser.error(f"unknown variants: {', '.join(sorted(unknown_names))}")
    mutations = [Mutation(name, **table[name]) for name in options.names or table]
    for mutation in mutations:
        patch_sources(mutation)
    targets = sorted({mutation.get_target() for mutation in mutations})
    subprocess.run(["cmake", "--build", options.build_directory, "-j", str(options.jobs),
                    "--target", *targets], check=True, stdout=subprocess.DEVNULL)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(
            lambda mutation: check_mutation(mutation, options.build_directory, options.seed_count),
            mutations))
    print(f"{sum(results)} of {len(results)} wrong variants were caught")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
