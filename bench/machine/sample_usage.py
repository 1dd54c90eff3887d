#!/usr/bin/env python3
"""Prints what this machine's cores, network devices and disks did during an interval, as JSON."""

import argparse
import json
import os
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512
MIN_REPORTED_VALUE = 0.005


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {f"cores.{state}": int(count) / os.sysconf("SC_CLK_TCK")
            for state, count in zip(CPU_STATES, ticks)}


def read_thread_seconds() -> dict[str, float]:
    """The time that the threads of each name have run, and have waited for a core."""
    nanoseconds: Counter[str] = Counter()
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            name = re.sub(r"[-/ ]?\d.*", "", (thread / "comm").read_text().strip())
            running, queued, _ = (thread / "schedstat").read_text().split()
            nanoseconds.update({f"running.{name}": int(running), f"queued.{name}": int(queued)})
    return {name: count / 1e9 for name, count in nanoseconds.items()}


def read_network_counts() -> dict[str, float]:
    counts: dict[str, float] = {}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *fields = line.replace(":", " ").split()
        counts |= {f"received_mb.{device}": int(fields[0]) / 1e6,
                   f"received_packets.{device}": int(fields[1]),
                   f"sent_mb.{device}": int(fields[8]) / 1e6,
                   f"sent_packets.{device}": int(fields[9])}
    return counts


def read_disk_counts() -> dict[str, float]:
    counts: dict[str, float] = {}
    for disk in Path("/sys/block").iterdir():
        fields = (disk / "stat").read_text().split()
        counts |= {f"written_mb.{disk.name}": int(fields[6]) * SECTOR_BYTES / 1e6,
                   f"disk_busy.{disk.name}": int(fields[9]) / 1e3}
    return counts


def read_counts() -> dict[str, float]:
    return read_cpu_seconds() | read_thread_seconds() | read_network_counts() | read_disk_counts()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start-time", type=float, default=0, help="in Unix seconds")
    parser.add_argument("--duration", type=float, required=True, help="in seconds")
    options = parser.parse_args()
    time.sleep(max(0, options.start_time - time.time()))
    start, before = time.monotonic(), read_counts()
    time.sleep(options.duration)
    seconds, after = time.monotonic() - start, read_counts()
    rates = {name: (count - before.get(name, 0)) / seconds for name, count in after.items()}
    print(json.dumps({name: round(rate, 3) for name, rate in sorted(rates.items())
                      if rate >= MIN_REPORTED_VALUE}))


if __name__ == "__main__":
    main()
