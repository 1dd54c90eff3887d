#!/usr/bin/env python3
"""Times one firm's orders through each interface, on a new local cluster under TMPDIR."""

import argparse
import itertools
import subprocess
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests" / "cluster"))

from harness.cluster import NODES, Cluster  # noqa: E402
from harness.engines import start_engines  # noqa: E402
from harness.gateway import Gateway  # noqa: E402

PATHS = ("cpp", "c", "python", "python-batch", "submit", "submit-hex", "cpp-echo", "gateway")
SUBMIT_INPUT_BYTES = 128 << 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--path", nargs="+", choices=PATHS, default=PATHS)
    parser.add_argument("--size", type=int, nargs="+", default=[64, 4096], help="bytes per order")
    parser.add_argument("--window", type=int, nargs="+", default=[1, 256],
                        help="outstanding orders")
    parser.add_argument("--duration", type=float, default=0.5, help="seconds per row")
    parser.add_argument("--repeat", type=int, default=1)
    return parser.parse_args()


def start_cluster(cluster: Cluster) -> Gateway:
    cluster.read_output("init")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    start_engines(cluster, "echo_engine")
    return Gateway(cluster)


def measure_submit(cluster: Cluster, firm: int, size: int, is_hex: bool) -> str:
    """Orders per second of `slotlog submit` from a file, without the time of a single order."""
    order_count = SUBMIT_INPUT_BYTES // max(size, 128)
    line = b"5a" * size + b"\n" if is_hex else b"Z" * size + b"\n"
    durations = []
    for line_count in (1, order_count):
        with tempfile.TemporaryFile() as file:
            file.write(line * line_count)
            file.seek(0)
            start = time.monotonic()
            subprocess.run([cluster.bin_directory / "slotlog", "submit", cluster.directory,
                            f"--firm={firm}", *(["--hex"] if is_hex else [])],
                           stdin=file, stdout=subprocess.DEVNULL, check=True)
            durations.append(time.monotonic() - start)
    return f"{order_count / (durations[1] - durations[0]):.0f} - -"


def measure_path(cluster: Cluster, gateway: Gateway, path: str, firm: int, size: int, window: int,
                 duration: float) -> str:
    if path.startswith("submit"):
        return measure_submit(cluster, firm, size, path == "submit-hex") if window > 1 else "- - -"
    command: list[object] = [
        cluster.bin_directory / "interface_benchmark", cluster.directory, "--path", path, "--firm",
        firm, "--size", size, "--window", window, "--duration", duration, "--port", gateway.port]
    if path.startswith("python"):
        command = ["env", f"LD_LIBRARY_PATH={cluster.bin_directory.parent / 'lib'}",
                   f"PYTHONPATH={REPOSITORY / 'python'}", sys.executable,
                   Path(__file__).with_name("python_benchmark.py"), cluster.directory, firm, size,
                   window, duration, path]
    return subprocess.check_output(list(map(str, command)), text=True).strip()


def main() -> None:
    arguments = parse_arguments()
    cluster = Cluster(arguments.bin_directory.resolve(), Path(tempfile.mkdtemp()), "shm")
    try:
        gateway = start_cluster(cluster)
        print("size window path orders_per_second p50_us p99_us")
        rows = itertools.product(range(arguments.repeat), arguments.size, arguments.window,
                                 arguments.path)
        for firm, (_, size, window, path) in enumerate(rows):
            result = measure_path(cluster, gateway, path, firm, size, window, arguments.duration)
            print(size, window, path, result, flush=True)
    finally:
        cluster.release_resources(keeps_files=False)


if __name__ == "__main__":
    main()
