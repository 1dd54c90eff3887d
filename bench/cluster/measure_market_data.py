#!/usr/bin/python3
"""Measures `slotlog market-data` on a temporary cluster, over loopback. Prints a line of JSON.

The consumer checks every message. Its latency is that over an OutputReader of the same process.
"""

import argparse
import socket
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path


def find_free_ports() -> tuple[int, int]:
    with socket.socket(type=socket.SOCK_DGRAM) as first, \
            socket.socket(type=socket.SOCK_DGRAM) as second:
        for probe in (first, second):
            probe.bind(("127.0.0.1", 0))
        return first.getsockname()[1], second.getsockname()[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--rate", type=int, default=3_000_000, help="messages per second")
    parser.add_argument("--fanout", type=int, default=10, help="messages per order")
    parser.add_argument("--duration", type=float, default=2, help="seconds")
    parser.add_argument("--loss", type=float, default=0, help="the consumer's share of loss")
    parser.add_argument("--no-durable", action="store_true", help="the publisher's option")
    options = parser.parse_args()
    order_rate = options.rate // options.fanout
    feed_port, request_port = find_free_ports()
    feed, server = f"127.0.0.1:{feed_port}", f"127.0.0.1:{request_port}"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"

        def start_program(name: str, *arguments: object) -> "subprocess.Popen[str]":
            process = subprocess.Popen([options.bin_directory / name, *map(str, arguments)],
                                       stdout=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.terminate)
            return process

        def read_line(process: "subprocess.Popen[str]") -> str:
            assert process.stdout is not None
            line = process.stdout.readline()
            assert line, f"{process.args!r} has exited"
            return line

        # The one firm uses one lane, and other lanes' threads would only spin.
        assert start_program("slotlog", "init", directory, "--firms", 1,
                             "--set", "lane_count=1").wait() == 0
        read_line(start_program("slotlog", "up", directory))
        for replica in range(3):
            start_program("feed_engine", directory, "--replica", replica)
        read_line(start_program("slotlog", "market-data", directory, "--stream", "feed",
                                "--to", feed, "--request-port", request_port,
                                "--no-durable" if options.no_durable else "--durable"))
        print(read_line(start_program(
            "feed_consumers", directory, "--feed", feed, "--server", server, "--measure",
            "--rate", order_rate, "--orders", int(order_rate * options.duration),
            "--fanout", options.fanout, "--loss", options.loss,
            "--timeout", 10 + 2 * options.duration)), end="")


if __name__ == "__main__":
    main()
