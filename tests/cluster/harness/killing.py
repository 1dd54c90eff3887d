"""Kills a command before one of its file operations."""

import itertools
import signal
from collections.abc import Iterator

from harness.cluster import Cluster
from harness.process import Process


def run_killed(cluster: Cluster, step: int, *arguments: str) -> Process | None:
    """Returns None if the command has fewer steps, and so has succeeded."""
    cluster.command_prefix = ["env", f"LD_PRELOAD={cluster.bin_directory}/kill_at_operation.so",
                              f"SLOTLOG_FATAL_OPERATION={step}"]
    process = cluster.start_command(*arguments)
    cluster.command_prefix = []
    assert process.wait_for_exit() in (0, -signal.SIGKILL), process.read_stderr()
    assert process.wait_for_exit() != 0 or step > 4
    return process if process.wait_for_exit() else None


def kill_at_each_step(cluster: Cluster, *arguments: str,
                      stride: int = 1) -> Iterator[tuple[int, Process]]:
    """Formats each argument with the step, which counts from 1."""
    for step in itertools.count(1, stride):
        process = run_killed(cluster, step, *(argument.format(step) for argument in arguments))
        if process is None:
            return
        yield step, process
