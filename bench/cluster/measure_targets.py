#!/usr/bin/env python3
"""Runs `slotlog bench` once for each row of docs/performance.md, with the logs on tmpfs.

Prints a line per row: its name, millions of commits per second, the p50, p99 and generator's p50
lag in microseconds, in an overload the quiet firms' p50 and p99, and the vCPU-seconds that the host
stole. Exits with 1 if a run failed. A release that lacks a row's options prints no line for it.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

USAGE_EXIT_STATUS = 2
NETWORK = "--transport network --size 64"
XDP = "--transport xdp --size 64 --until answer"
GATEWAY = "--transport network --interface gateway"
ANSWER = "--transport network --until answer"
# A row lasts 10 s, the default. An overload is offered for less, and then takes that long to drain.
ROWS = {
    "standard": "",
    "clients": "--client-per-firm",
    "5M": "--rate 5000000",
    "10M": "--size 64 --rate 10000000",
    "overload": "--size 64 --rate 24000000 --duration 6",
    "clients-overload": "--size 64 --rate 24000000 --duration 5 --client-per-firm",
    "4KB": "--size 4096 --rate 800000 --duration 5",
    "sessions": "--firms 10000",
    "runaway": "--runaway-rate 1000000 --runaway-size 4096 --duration 3",
    "net-0.1M": f"{NETWORK} --rate 100000",
    "net": NETWORK,
    "net-overload": f"{NETWORK} --rate 12000000 --duration 5",
    "net-mix": "--transport network",
    "net-4KB": "--transport network --size 4096 --rate 20000",
    "net-clients": f"{NETWORK} --client-per-firm",
    "net-sessions": f"{NETWORK} --firms 10000",
    "answer-0.1M": f"{ANSWER} --size 64 --rate 100000",
    "answer": f"{ANSWER} --size 64",
    "answer-mix": ANSWER,
    "xdp-0.1M": f"{XDP} --rate 100000",
    "xdp": XDP,
    "gateway-0.1M": f"{GATEWAY} --size 64 --rate 100000",
    "gateway": f"{GATEWAY} --size 64",
    "gateway-mix": GATEWAY,
    "gateway-users": f"{GATEWAY} --size 64 --firms 10000",
}


def read_steal_seconds() -> float:
    """The sum over all cores since the boot."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def measure_row(program: Path, name: str) -> bool:
    """Returns false if the run failed."""
    initial_steal_seconds = read_steal_seconds()
    result = subprocess.run([str(program), "bench", "--json", *ROWS[name].split()], text=True,
                            capture_output=True, env=os.environ | {"TMPDIR": "/dev/shm"})
    if result.returncode == USAGE_EXIT_STATUS:
        return True
    if not result.stdout:
        print(f"{name} exited with {result.returncode}: {result.stderr[-100:]}", flush=True)
        return False
    report = json.loads(result.stdout)
    latencies = [report["latency_us"]["p50"], report["latency_us"]["p99"],
                 report["generator_lag_us"]["p50"]]
    if "fairness" in report:
        latencies += [report["fairness"]["quiet_latency_us"][key] for key in ("p50", "p99")]
    failure = (f" FAILED with {report['committed']} of {report['submitted']} committed"
               if result.returncode != 0 else "")
    print(f"{name} {report['throughput'] / 1e6:.3f}",
          *(f"{latency:.{1 if latency < 100 else 0}f}" for latency in latencies),
          f"steal={read_steal_seconds() - initial_steal_seconds:.1f}{failure}", flush=True)
    return result.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the slotlog program")
    parser.add_argument("--row", action="append", choices=ROWS, help="by default, all")
    options = parser.parse_args()
    results = [measure_row(options.program, name) for name in options.row or ROWS]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
