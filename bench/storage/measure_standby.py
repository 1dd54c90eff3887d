#!/usr/bin/env python3
"""Measures a standby's lag under the standard load, through proxies that add a round trip.

The cluster and the copy are under TMPDIR, and need 1 GB per second of load.
"""

import argparse
import json
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests/cluster"))

from harness.cluster import Cluster  # noqa: E402
from harness.load_campaign import start_with_product_defaults  # noqa: E402
from harness.proxy import DelayingProxy, delay_replicas  # noqa: E402
from harness.standby import read_report, start_standby, wait_until_copied  # noqa: E402
from harness.waiting import wait_until  # noqa: E402


def freeze_source(cluster: Cluster, proxies: list[DelayingProxy], seconds: float) -> None:
    counts = [proxy.response_byte_count for proxy in proxies]
    source = cluster.nodes[f"replica-{counts.index(max(counts))}"]
    source.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    source.send_signal(signal.SIGCONT)


def measure_lag(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, object]:
    start_with_product_defaults(cluster, 600, subscriber_transport="network")
    site, copy = cluster.directory.with_name("site"), cluster.directory.with_name("copy")
    with delay_replicas(cluster, site, arguments.round_trip_ms / 1000) as proxies:
        standby = start_standby(cluster, copy, directory=site)
        wait_until(lambda: read_report(standby).get("connected_replicas") == 3, "it is connected")
        bench = cluster.start_command("bench", "--json", "--rate", arguments.rate, "--duration",
                                      arguments.duration, "--timeout", 60)
        wait_until(lambda: "started" in bench.read_stderr(), "the load has started")
        first_line = standby.read_stdout().count("\n")
        time.sleep(arguments.duration / 2)
        if arguments.freeze_source:
            freeze_source(cluster, proxies, arguments.duration / 2)
        else:
            time.sleep(arguments.duration / 2)
        lines = standby.read_stdout().split("\n")[first_line:-1]
        sent_megabytes = [round(proxy.response_byte_count / 1e6) for proxy in proxies]
        wait_until_copied(cluster, standby)
    bench.wait_for_exit()
    report = json.loads(bench.read_stdout())
    lags = [json.loads(line)["lag_seconds"] for line in lines]
    return {"median_lag_s": round(statistics.median(lags), 3), "max_lag_s": round(max(lags), 3),
            "sent_mb_per_replica": sent_megabytes,
            "copy_mb": round(sum(path.stat().st_size for path in copy.glob("segments/*")) / 1e6),
            "refused": report["refused"], "verified": report["verified"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--rate", type=int, default=1_500_000)
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--duration", type=float, default=10, help="of the load, in seconds")
    parser.add_argument("--freeze-source", action="store_true", help="for the second half")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.bin_directory.resolve(),
                      Path(tempfile.mkdtemp(prefix="slotlog-standby-")), "shm")
    try:
        print(json.dumps(measure_lag(cluster, arguments)))
    finally:
        cluster.release_resources(keeps_files=False)


if __name__ == "__main__":
    main()
