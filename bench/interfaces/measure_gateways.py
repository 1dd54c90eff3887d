#!/usr/bin/env python3
"""Loads gateways with SoupBinTCP firms, on a new local cluster under TMPDIR for each gateway count.

The firms have Zipf shares and send 64 B orders in an open loop. Engines echo them, and each answer
is checked. The answered rate counts until the last answer.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests" / "cluster"))

from harness.cluster import NODES, Cluster  # noqa: E402
from harness.engines import start_engines  # noqa: E402
from harness.gateway import Gateway  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--transport", choices=("shm", "network"), default="shm")
    parser.add_argument("--gateways", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--rate", type=int, nargs="+", default=[100_000, 750_000, 1_500_000])
    parser.add_argument("--firms", type=int, default=600)
    parser.add_argument("--threads", type=int, default=4, help="load threads, for all gateways")
    parser.add_argument("--duration", type=float, default=0.5, help="seconds per rate")
    return parser.parse_args()


def measure_gateways(cluster: Cluster, gateway_count: int, arguments: argparse.Namespace) -> str:
    cluster.read_output("init", "--firms", arguments.firms, "--transport", arguments.transport)
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    start_engines(cluster, "echo_engine")
    command: list[object] = [
        cluster.bin_directory / "gateway_benchmark", cluster.directory, "--firms", arguments.firms,
        "--threads", max(1, arguments.threads // gateway_count), "--duration", arguments.duration]
    for index in range(gateway_count):
        # The first firms are silent while the later ones' users are logged.
        gateway = Gateway(cluster, "--idle-timeout=600", name=f"gateway-{index}")
        command += ["--port", gateway.port]
    for rate in arguments.rate:
        command += ["--rate", rate]
    return subprocess.check_output(list(map(str, command)), text=True)


def main() -> None:
    arguments = parse_arguments()
    print("gateways offered_per_second answered_per_second p50_us p99_us")
    for gateway_count in arguments.gateways:
        cluster = Cluster(arguments.bin_directory.resolve(), Path(tempfile.mkdtemp()),
                          arguments.transport)
        try:
            for row in measure_gateways(cluster, gateway_count, arguments).splitlines():
                print(gateway_count, row, flush=True)
        finally:
            cluster.release_resources(keeps_files=False)


if __name__ == "__main__":
    main()
