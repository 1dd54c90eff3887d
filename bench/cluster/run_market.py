#!/usr/bin/env python3
"""The steps of a measurement of a market on many machines. Each step acts on this machine only.

Run `create` once, and copy the directory and the program to every machine. Then run `serve` on
each host and spare, `load` on each client, `watch` on one more machine, and `verify` on the hosts.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

STATUS_KEYS = ("available", "tolerates_fault", "has_three_copies")


def make_command(options: argparse.Namespace, subcommand: str, *arguments: object) -> list[str]:
    return [options.program, subcommand, *map(str, (options.directory, *arguments))]


def create_market(options: argparse.Namespace, extra_arguments: list[str]) -> int:
    subprocess.run(make_command(
        options, "init", "--partitions", options.partitions, "--hosts", options.hosts,
        "--colocate-memnodes", "--spare-hosts", options.spare_hosts, "--base-port",
        options.base_port, *extra_arguments), check=True)
    # Every machine gets the whole directory, and `up` selects the nodes by their addresses.
    shutil.rmtree(options.directory / "bundles")
    return 0


def serve_market(options: argparse.Namespace, extra_arguments: list[str]) -> int:
    """Leaves `slotlog up` running, and prints its process id once the local nodes listen."""
    options.log_directory.mkdir(parents=True, exist_ok=True)
    log_path = options.log_directory / "up.log"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            make_command(options, "up", "--restart", "--log-directory", options.log_directory,
                         *extra_arguments), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    while "ready" not in log_path.read_text().splitlines():
        if process.poll() is not None:
            sys.exit(log_path.read_text())
        time.sleep(0.05)
    print(process.pid)
    return 0


def load_market(options: argparse.Namespace, extra_arguments: list[str]) -> int:
    """Writes the report of `slotlog bench`, and prints its totals."""
    firm_count = options.firms // options.client_count
    result = subprocess.run(make_command(
        options, "bench", "--json", "--first-firm", options.client_index * firm_count, "--firms",
        firm_count, "--seed", options.client_index + 1, "--rate",
        options.total_rate / options.client_count, *extra_arguments), stdout=subprocess.PIPE)
    options.report.write_bytes(result.stdout)
    report = json.loads(result.stdout or "{}")
    print(json.dumps({key: report.get(key) for key in (
        "submitted", "committed", "refused", "unknown", "verified", "throughput", "latency_us",
        "generator_lag_us")}))
    return result.returncode


def watch_market(options: argparse.Namespace, extra_arguments: list[str]) -> int:
    """Prints the Unix time of each change in the partitions that lack one of STATUS_KEYS."""
    deadline = time.monotonic() + options.seconds
    previous: dict[str, object] = {}
    while time.monotonic() < deadline:
        status = json.loads(subprocess.check_output(
            make_command(options, "status", "--json", *extra_arguments)))
        partitions = list(enumerate(status.get("partitions", [status])))
        state: dict[str, object] = {
            f"not_{key}": [number for number, item in partitions if not item[key]]
            for key in STATUS_KEYS}
        state["replaced"] = [number for number, item in partitions if item["membership_changes"]]
        if state != previous:
            print(json.dumps({"time": round(time.time(), 1), **state}), flush=True)
        previous = state
        time.sleep(0.5)
    return 0


def verify_market(options: argparse.Namespace, extra_arguments: list[str]) -> int:
    """Prints partition, replica, last index and chain digest of each log here that has entries."""
    result = subprocess.run(make_command(options, "verify", "--json", *extra_arguments),
                            stdout=subprocess.PIPE)
    report = json.loads(result.stdout or "{}")
    for partition in report.get("partitions", [report]):
        for replica in partition.get("replicas", []):
            if replica["last_index"] > 0 or replica["damage"]:
                print(partition.get("partition", 0), replica["id"], replica["last_index"],
                      replica["chain_digest"][:16], "DAMAGED" if replica["damage"] else "ok")
    return result.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Further options go to the step's slotlog command.")
    parser.add_argument("program", help="the slotlog executable")
    parser.add_argument("directory", type=Path)
    steps = parser.add_subparsers(required=True)
    step_parsers = {}
    for function in (create_market, serve_market, load_market, watch_market, verify_market):
        name = function.__name__.removesuffix("_market")
        step_parsers[name] = steps.add_parser(name, help=function.__doc__, allow_abbrev=False)
        step_parsers[name].set_defaults(run_step=function)
    step_parsers["create"].add_argument("--partitions", type=int, required=True)
    step_parsers["create"].add_argument("--hosts", required=True)
    step_parsers["create"].add_argument("--spare-hosts", required=True)
    step_parsers["create"].add_argument("--base-port", type=int, default=10_000)
    step_parsers["serve"].add_argument("--log-directory", type=Path, required=True)
    step_parsers["load"].add_argument("--client-index", type=int, required=True)
    step_parsers["load"].add_argument("--client-count", type=int, required=True)
    step_parsers["load"].add_argument("--total-rate", type=float, required=True)
    step_parsers["load"].add_argument("--firms", type=int, default=600, help="of all clients")
    step_parsers["load"].add_argument("--report", type=Path, required=True)
    step_parsers["watch"].add_argument("--seconds", type=float, required=True)
    options, extra_arguments = parser.parse_known_args()
    return int(options.run_step(options, extra_arguments))


if __name__ == "__main__":
    sys.exit(main())
