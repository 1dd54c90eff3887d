#!/usr/bin/env python3
"""Runs the standard workload with durability = "disk", and compares it with the bare sync time."""

import argparse
import contextlib
import json
import mmap
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

FILE_BYTES = 64 << 20
SAMPLE_COUNT = 1000


def measure_sync_us(write_bytes: int) -> float:
    """Returns the median time of one direct write to allocated blocks and its fdatasync."""
    with tempfile.NamedTemporaryFile() as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
        memory = memoryview(mmap.mmap(-1, FILE_BYTES))
        os.pwrite(descriptor, memory, 0)
        os.fdatasync(descriptor)
        durations = []
        for index in range(SAMPLE_COUNT):
            start = time.perf_counter()
            os.pwrite(descriptor, memory[:write_bytes], index * write_bytes % FILE_BYTES)
            os.fdatasync(descriptor)
            durations.append(time.perf_counter() - start)
        os.close(descriptor)
    return statistics.median(durations) * 1e6


@contextlib.contextmanager
def run_cluster(program: str, disk_nodes: list[str], is_pair: bool) -> Iterator[str]:
    """Yields the directory of a cluster whose nodes are on tmpfs, except for `disk_nodes`."""
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        disk_directory = stack.enter_context(tempfile.TemporaryDirectory())
        # With the default timeout, replicas on tmpfs exclude one on a disk as slow.
        subprocess.run([program, "init", directory, "--firms", "600", "--set", "durability=disk",
                        "--set", "minimum_failure_timeout_us=500000"],
                       check=True, capture_output=True)
        for node in disk_nodes:
            Path(directory, node).symlink_to(shutil.move(Path(directory, node), disk_directory))
        for role in ("memnode", "replica"):
            for node_id in "012":
                process = stack.enter_context(subprocess.Popen(
                    [program, role, directory, "--id", node_id], stderr=subprocess.DEVNULL))
                stack.callback(process.terminate)
        subprocess.run([program, "wait-healthy", directory], check=True, capture_output=True)
        if is_pair:
            process.terminate()
            process.wait()
        yield directory


def describe_views(program: str, directory: str) -> str:
    """A pair of replicas on tmpfs would commit without the disk."""
    output = subprocess.check_output([program, "status", directory, "--json"])
    replica = json.loads(output)["replicas"][0]
    return f"members {replica['members']} after {replica['view_change_count']} view changes"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="TMPDIR selects the disk.")
    parser.add_argument("--program", default="build/release/bin/slotlog")
    parser.add_argument("--rates", type=int, nargs="+", default=[1000, 300_000, 1_500_000])
    parser.add_argument("--duration", type=float, default=3)
    parser.add_argument("--disk-nodes", nargs="*", default=["replica-1"],
                        help="the nodes that share the disk; the others use tmpfs")
    parser.add_argument("--pair", action="store_true", help="stop replica-2 first")
    options = parser.parse_args()
    sync_us = measure_sync_us(4096)
    print(f"bare sync: {sync_us:.0f} us for 4 KiB, {measure_sync_us(256 << 10):.0f} us for 256 KiB")
    with run_cluster(options.program, options.disk_nodes, options.pair) as directory:
        print(f"at the start: {describe_views(options.program, directory)}")
        for rate in options.rates:
            result = subprocess.run([options.program, "bench", directory, "--rate", str(rate),
                                     "--duration", str(options.duration), "--json"],
                                    check=False, capture_output=True, text=True)
            if not result.stdout:
                raise SystemExit(result.stderr)
            report = json.loads(result.stdout)
            latency = report["latency_us"]
            print(f"{rate}/s offered: {report['throughput']:.0f}/s committed, "
                  f"{report['refused']} refused, p50 {latency['p50']:.0f} us "
                  f"({latency['p50'] / sync_us:.1f} syncs), p99 {latency['p99']:.0f} us, "
                  f"{describe_views(options.program, directory)}")


if __name__ == "__main__":
    main()
