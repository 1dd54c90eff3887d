"""A TCP proxy on loopback that limits the rate of responses, and can stall them."""

import contextlib
import queue
import shutil
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness.cluster import Cluster

CHUNK_BYTES = 16 << 10


@contextlib.contextmanager
def run_proxy(target_port: int, bytes_per_second: int, stall_offset: int,
              stall_seconds: float) -> Iterator[int]:
    """Yields its port. Each connection stalls once, after `stall_offset` bytes of responses."""

    def forward_requests(client: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while chunk := client.recv(CHUNK_BYTES):
                target.sendall(chunk)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (contextlib.suppress(OSError),
                  socket.create_connection(("127.0.0.1", target_port)) as target):
                threading.Thread(target=forward_requests, args=(self.request, target),
                                 daemon=True).start()
                offset = 0
                while chunk := target.recv(CHUNK_BYTES):
                    is_stalled = offset <= stall_offset < offset + len(chunk)
                    time.sleep(stall_seconds if is_stalled else len(chunk) / bytes_per_second)
                    self.request.sendall(chunk)
                    offset += len(chunk)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def write_proxied_directory(cluster: Cluster, directory: Path,
                            start_proxy: Callable[[int], int]) -> None:
    """`start_proxy` gets a replica's port, and returns its own."""
    shutil.copytree(cluster.directory / "keys", directory / "keys")
    text = (cluster.directory / "cluster.toml").read_text()
    for address in cluster.read_config()["replica_addresses"]:
        port = int(address.rpartition(":")[2])
        text = text.replace(f':{port}"', f':{start_proxy(port)}"')
    (directory / "cluster.toml").write_text(text)


@contextlib.contextmanager
def proxy_replicas(cluster: Cluster, directory: Path, bytes_per_second: int, stall_offset: int = 0,
                   stall_seconds: float = 0) -> Iterator[Path]:
    """Creates and yields `directory`, whose cluster.toml names a proxy for each replica."""
    with contextlib.ExitStack() as proxies:
        write_proxied_directory(cluster, directory, lambda port: proxies.enter_context(
            run_proxy(port, bytes_per_second, stall_offset, stall_seconds)))
        yield directory


@contextlib.contextmanager
def run_gated_proxy(host: str, port: int, is_forwarding: threading.Event) -> Iterator[None]:
    """Forwards from `host` to the same port of 127.0.0.1 and back while `is_forwarding` is set."""

    def forward_bytes(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(CHUNK_BYTES):
                is_forwarding.wait()
                target.sendall(chunk)
            target.shutdown(socket.SHUT_RDWR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (contextlib.suppress(OSError),
                  socket.create_connection(("127.0.0.1", port)) as target):
                threading.Thread(target=forward_bytes, args=(self.request, target),
                                 daemon=True).start()
                forward_bytes(target, self.request)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    with Server((host, port), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


class DelayingProxy(socketserver.ThreadingTCPServer):
    """Adds `round_trip_seconds` to each connection, and counts the bytes of the responses."""

    daemon_threads = True

    def __init__(self, target_port: int, round_trip_seconds: float) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.response_byte_count = 0
        self._target_port = target_port
        self._delay_seconds = round_trip_seconds / 2

    def finish_request(self, request: Any, client_address: Any) -> None:
        with (contextlib.suppress(OSError),
              socket.create_connection(("127.0.0.1", self._target_port)) as target):
            threading.Thread(target=self._forward_bytes, args=(request, target, False),
                             daemon=True).start()
            self._forward_bytes(target, request, True)

    def _forward_bytes(self, source: socket.socket, target: socket.socket,
                       is_response: bool) -> None:
        chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def send_chunks() -> None:
            with contextlib.suppress(OSError):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while (item := chunks.get())[1]:
                    if (delay_seconds := item[0] - time.monotonic()) > 0:
                        time.sleep(delay_seconds)
                    target.sendall(item[1])
                target.shutdown(socket.SHUT_RDWR)

        sender = threading.Thread(target=send_chunks, daemon=True)
        sender.start()
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 20):
                self.response_byte_count += len(chunk) if is_response else 0
                chunks.put((time.monotonic() + self._delay_seconds, chunk))
        chunks.put((0, b""))
        sender.join()


@contextlib.contextmanager
def delay_replicas(cluster: Cluster, directory: Path,
                   round_trip_seconds: float) -> Iterator[list[DelayingProxy]]:
    """Creates `directory`, whose cluster.toml names one of the yielded proxies for each replica."""
    with contextlib.ExitStack() as stack:
        proxies: list[DelayingProxy] = []

        def start_proxy(port: int) -> int:
            proxies.append(stack.enter_context(DelayingProxy(port, round_trip_seconds)))
            threading.Thread(target=proxies[-1].serve_forever, args=(0.05,), daemon=True).start()
            stack.callback(proxies[-1].shutdown)
            return proxies[-1].server_address[1]

        write_proxied_directory(cluster, directory, start_proxy)
        yield proxies
