#!/usr/bin/env python3
"""Loads the gateways of any release as `slotlog bench --interface gateway` loads its own.

Each row has a new local cluster under TMPDIR. Engines echo the first 64 B of each order, and each
answer is checked. The answered rate counts until the last answer.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
OWN_BIN_DIRECTORY = REPOSITORY / "build/release/bin"
sys.path.insert(0, str(REPOSITORY / "tests" / "cluster"))

from harness.cluster import NODES, Cluster  # noqa: E402
from harness.engines import start_engines  # noqa: E402
from harness.waiting import wait_until  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=OWN_BIN_DIRECTORY,
                        help="slotlog and echo_engine of the release to measure")
    parser.add_argument("--generator", type=Path, default=OWN_BIN_DIRECTORY / "gateway_benchmark")
    parser.add_argument("--transport", choices=("shm", "network"), default="shm")
    parser.add_argument("--gateways", type=int, nargs="+", default=[1])
    parser.add_argument("--rate", type=int, nargs="+", default=[100_000, 1_500_000])
    parser.add_argument("--firms", type=int, default=600)
    parser.add_argument("--size", default="64", help="bytes per order, or mix")
    parser.add_argument("--threads", type=int, help="generator threads (default: by rate)")
    parser.add_argument("--duration", type=float, default=1, help="seconds per row")
    return parser.parse_args()


def start_gateway(cluster: Cluster) -> int:
    """Returns its port. Unlike a test's gateway, it has the release's default options."""
    gateway = cluster.start_command("gateway", "--port", 0)
    wait_until(lambda: gateway.read_stdout().endswith("\n"), "the gateway listens")
    return int(gateway.read_stdout().rpartition(":")[2])


def add_user(cluster: Cluster, firm: int) -> str:
    return f"{firm} {cluster.read_output('gateway-user', firm, '--firm', firm).strip()}"


def assign_ports(ports: list[int], firm_count: int) -> list[int]:
    """Returns each firm's port, so that the gateways get about equal parts of Zipf shares."""
    shares = dict.fromkeys(ports, 0.0)
    firm_ports = []
    for rank in range(1, firm_count + 1):
        firm_ports.append(min(ports, key=shares.__getitem__))
        shares[firm_ports[-1]] += 1 / rank
    return firm_ports


def measure_gateways(cluster: Cluster, gateway_count: int, rate: int,
                     arguments: argparse.Namespace) -> list[float]:
    cluster.read_output("init", "--firms", arguments.firms, "--transport", arguments.transport)
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    start_engines(cluster, "echo_engine")
    ports = assign_ports([start_gateway(cluster) for _ in range(gateway_count)], arguments.firms)
    with ThreadPoolExecutor(4) as executor:
        users = executor.map(lambda firm: add_user(cluster, firm), range(arguments.firms))
    users_path = cluster.directory / "users.txt"
    users_path.write_text("".join(f"127.0.0.1 {port} {user}\n" for port, user in zip(ports, users)))
    command = [arguments.generator, users_path, "--rate", rate, "--duration", arguments.duration]
    if arguments.size != "mix":
        command += ["--size", arguments.size]
    if arguments.threads:
        command += ["--threads", arguments.threads]
    report = json.loads(subprocess.check_output(list(map(str, command))))
    return [report["throughput"], report["latency_us"]["p50"], report["latency_us"]["p99"],
            report["generator_lag_us"]["p50"], report["read_lag_us"]["p50"]]


def main() -> None:
    arguments = parse_arguments()
    print("gateways offered_per_second answered_per_second p50_us p99_us generator_lag_p50_us "
          "read_lag_p50_us")
    for gateway_count, rate in itertools.product(arguments.gateways, arguments.rate):
        cluster = Cluster(arguments.bin_directory.resolve(), Path(tempfile.mkdtemp()),
                          arguments.transport)
        try:
            row = measure_gateways(cluster, gateway_count, rate, arguments)
            print(gateway_count, rate, *(round(value) for value in row), flush=True)
        finally:
            cluster.release_resources(keeps_files=False)


if __name__ == "__main__":
    main()
