"""A TCP proxy on loopback that limits the rate of responses, and can stall them."""

import contextlib
import shutil
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from pathlib import Path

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


@contextlib.contextmanager
def proxy_replicas(cluster: Cluster, directory: Path, bytes_per_second: int, stall_offset: int = 0,
                   stall_seconds: float = 0) -> Iterator[Path]:
    """Creates and yields `directory`, whose cluster.toml names a proxy for each replica."""
    shutil.copytree(cluster.directory / "keys", directory / "keys")
    text = (cluster.directory / "cluster.toml").read_text()
    with contextlib.ExitStack() as proxies:
        for address in cluster.read_config()["replica_addresses"]:
            port = int(address.rpartition(":")[2])
            proxy_port = proxies.enter_context(
                run_proxy(port, bytes_per_second, stall_offset, stall_seconds))
            text = text.replace(f':{port}"', f':{proxy_port}"')
        (directory / "cluster.toml").write_text(text)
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
