#!/usr/bin/env python3
"""Measures the time from an order's acknowledgment until a reader learns that two disks have it."""

import argparse
import contextlib
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import slotlog

TIMEOUT_SECONDS = 30


def measure_append_us(directory: str) -> float:
    """Returns the median time to append 4 KiB to a file and sync it, as the writer does."""
    durations = []
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        for _ in range(300):
            start = time.perf_counter()
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            durations.append(time.perf_counter() - start)
    return statistics.median(durations) * 1e6


@contextlib.contextmanager
def run_cluster(bin_directory: Path) -> Iterator[str]:
    """Yields the directory of a cluster with three echoing engines."""
    program = bin_directory / "slotlog"
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        subprocess.run([program, "init", directory, "--firms", "8"], check=True,
                       capture_output=True)
        commands: list[list[str | Path]] = [[program, "up", directory]]
        commands += [[bin_directory / "echo_engine", directory, "--replica", replica]
                     for replica in "012"]
        for command in commands:
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL,
                                                           stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)
        subprocess.run([program, "wait-healthy", directory], check=True, capture_output=True)
        yield directory


def poll_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no progress for {TIMEOUT_SECONDS} s")


def measure_delays(name: str, client: slotlog.Client, poll_index: Callable[[], int],
                   order_count: int) -> None:
    """`poll_index` returns an index that the reader has reached."""
    session = client.open_session(firm=0)
    poll_until(lambda: not client.wait(0)
               and client.get_session_state(session).status == slotlog.SessionStatus.OPEN)
    delays_us = []
    for _ in range(order_count):
        # Random pauses sample all phases of the writer's interval.
        time.sleep(random.uniform(0, 0.005))
        poll_until(lambda: not client.wait(0) and client.submit(session, bytes(64)))
        outcomes: list[slotlog.Outcome] = []
        while not outcomes:
            outcomes = client.wait(0)
        start = time.perf_counter()
        poll_until(lambda: poll_index() >= outcomes[0].log_index)
        delays_us.append((time.perf_counter() - start) * 1e6)
    percentiles = statistics.quantiles(delays_us, n=100)
    print(f"{name}: p50 {percentiles[49]:.0f} us, p90 {percentiles[89]:.0f} us")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="TMPDIR selects the disk. It needs the Python package.")
    parser.add_argument("--bin-directory", type=Path, default="build/release/bin")
    parser.add_argument("--orders", type=int, default=200, help="per kind of reader")
    options = parser.parse_args()
    with run_cluster(options.bin_directory) as directory, slotlog.Client(directory) as client:
        print(f"bare append and sync: {measure_append_us(directory):.0f} us")

        def poll_client() -> int:
            client.wait(0)
            return client.get_durable_index()

        measure_delays("Client.get_durable_index()", client, poll_client, options.orders)
        for is_durable in (False, True):
            with slotlog.Subscriber(directory, requires_two_replicas=True,
                                    is_durable=is_durable) as subscriber:
                measure_delays(f"Subscriber(is_durable={is_durable})", client,
                               lambda: max([0, *(entry.log_index for entry in subscriber.wait(0))]),
                               options.orders)
            with slotlog.OutputReader(directory, is_durable=is_durable) as reader:
                reader.open_stream(0)
                measure_delays(f"OutputReader(is_durable={is_durable})", client,
                               lambda: max([0, *(message.log_index for message in reader.wait(0))]),
                               options.orders)


if __name__ == "__main__":
    main()
