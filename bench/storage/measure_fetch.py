#!/usr/bin/env python3
"""Measures how fast a wiped replica fetches a session table and its older segments.

The cluster is under TMPDIR, and needs 4 times --log-mib there. `slow-link` needs root.
"""

import argparse
import contextlib
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests/cluster"))

from harness import rejoining  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.network import Network  # noqa: E402

FIRM_COUNT = 600
CASES = ("shm", "network", "slow-link")


def format_transfer(transfer: rejoining.Transfer) -> str:
    megabytes = transfer.byte_count / 1e6
    text = f"{megabytes:.1f} MB at {megabytes / transfer.seconds:.2f} MB/s"
    if not transfer.link_byte_count:
        return text
    minimum_bytes = transfer.byte_count * rejoining.LINK_BYTES_PER_BYTE
    return (f"{text} ({minimum_bytes * 8e-6 / transfer.seconds:.1f} Mbit/s with framing; the host "
            f"received {transfer.link_byte_count / minimum_bytes:.3f} times that)")


def measure_case(case: str, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="slotlog-fetch-")))
    network = Network() if case == "slow-link" else None
    if network:
        stack.callback(network.delete_hosts)
        network.create_hosts()
    cluster = Cluster(arguments.bin_directory.resolve(), directory,
                      "shm" if case == "shm" else "network")
    stack.callback(cluster.release_resources, keeps_files=False)
    log_bytes = (48 if network else arguments.log_mib) << 20
    rejoining.start_cluster(cluster, network, FIRM_COUNT, retention_bytes=log_bytes,
                            segment_bytes=log_bytes // 8,
                            checkpoint_interval_bytes=min(log_bytes // 8, 64 << 20),
                            idle_mode="sleep")
    rejoining.fill_session_table(cluster, FIRM_COUNT, 1 if network else 4)
    print(f"{case}: writing {log_bytes >> 20} MiB of log", file=sys.stderr, flush=True)
    rejoining.commit_until_trimmed(cluster, "--rate", 100_000 if network else 3_000_000)
    for run in range(arguments.runs):
        rejoining.wipe_replica(cluster)
        if network and run == 0:
            network.limit_bandwidth(rejoining.WIPED_ID, arguments.mbit_per_second)
        rejoin = rejoining.rejoin_replica(cluster, network)
        print(f"{case}: table {format_transfer(rejoin.table)}; "
              f"backfill {format_transfer(rejoin.backfill)}", flush=True)
    cluster.read_output("verify")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--case", action="append", choices=CASES, help="default: all")
    parser.add_argument("--log-mib", type=int, default=2048, help="except for slow-link")
    parser.add_argument("--mbit-per-second", type=int, default=50)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    for case in arguments.case or CASES:
        with contextlib.ExitStack() as stack:
            measure_case(case, arguments, stack)


if __name__ == "__main__":
    main()
