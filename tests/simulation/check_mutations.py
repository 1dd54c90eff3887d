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


def list_compile_commands(path: Path, build_directory: Path) -> dict[Path, str]:
    """That of a source file, or those of the files of a header's library that include it."""
    commands = {}
    library_directory = SOURCE_DIRECTORY / path.relative_to(SOURCE_DIRECTORY).parts[0]
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        source = Path(entry["file"])
        if path.suffix == ".h" and source.is_relative_to(library_directory):
            arguments = shlex.split(entry["command"])
            dependencies = subprocess.check_output(
                ["ninja", "-t", "deps", arguments[arguments.index("-o") + 1]],
                cwd=build_directory, text=True)
            if f"{path.relative_to(SOURCE_DIRECTORY)}\n" in dependencies:
                commands[source] = entry["command"]
        elif source == path:
            commands[source] = entry["command"]
    return commands


def compile_copies(sources: dict[Path, str], build_directory: Path,
                   output_directory: Path) -> list[str]:
    """Compiles the patched files with their own flags, and returns the object files' paths."""
    commands: dict[Path, str] = {}
    copy_paths = {}
    for path, text in sources.items():
        copy_paths[path] = output_directory / path.relative_to(SOURCE_DIRECTORY)
        copy_paths[path].parent.mkdir(parents=True, exist_ok=True)
        copy_paths[path].write_text(text)
        commands |= list_compile_commands(path, build_directory)
    object_paths = []
    for number, (path, command) in enumerate(commands.items()):
        object_path = output_directory / f"{number}.o"
        arguments = shlex.split(command.replace(str(path), str(copy_paths.get(path, path))))
        subprocess.run([*replace_output(arguments, object_path), "-iquote", output_directory, "-w",
                        "-fno-lto"], check=True)
        object_paths.append(str(object_path))
    return object_paths


def build_mutant(mutation: Mutation, build_directory: Path, output_directory: Path) -> Path:
    """Links the patched objects ahead of the static libraries, whose originals they hide."""
    objects = compile_copies(patch_sources(mutation), build_directory, output_directory)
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
    # The simulator names the seed of a failed assertion on stderr.
    with subprocess.Popen([program, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True) as process:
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
