"""Steps that the tests of a gateway under faults share."""

import fcntl
import termios
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.gateway import Connection, Gateway, format_login
from harness.ouch import format_enter_order, get_token
from harness.waiting import TIMEOUT_SECONDS, wait_until


class MissingPacketError(AssertionError):
    """The gateway did not send an expected packet."""


def create_gateway(cluster: Cluster, name: str = "gateway", directory: Path | None = None, /,
                   **timeouts: float) -> Gateway:
    """A timeout that the test does not set is too long to expire on a loaded machine."""
    options = dict(login_timeout=600, idle_timeout=600, order_timeout=600) | timeouts
    return Gateway(cluster, *(f"--{option.replace('_', '-')}={value}"
                              for option, value in options.items()), name=name, directory=directory)


def add_user(cluster: Cluster, name: str, firm: int, *arguments: object,
             sequence: int = 1) -> bytes:
    """Returns the user's Login Request."""
    password = cluster.read_output("gateway-user", name, "--firm", firm, *arguments).strip()
    return format_login(name, password, sequence)


def log_in(gateway: Gateway, login_request: bytes) -> Connection:
    connection = gateway.connect(login_request)
    connection.read_acceptance()
    return connection


def wait_for_delivery(connection: Connection) -> None:
    wait_until(lambda: fcntl.ioctl(connection.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4),
               "the gateway's socket has the packets")


def wait_for_packet(connection: Connection, packet_type: bytes, text: bytes = b"",
                    timeout_seconds: float = TIMEOUT_SECONDS) -> bytes:
    """Returns the next payload of `packet_type` that contains `text`."""
    deadline = time.monotonic() + timeout_seconds
    skipped_packets = []
    while time.monotonic() < deadline and (packet := connection.read_packet()):
        if packet[0] == packet_type and text in packet[1]:
            return packet[1]
        if packet[0] != b"H":
            skipped_packets.append(packet)
    raise MissingPacketError(f"expected {packet_type!r} with {text!r}, got {skipped_packets[-3:]}")


def enter_order(connection: Connection, token: int,
                timeout_seconds: float = TIMEOUT_SECONDS) -> None:
    """Requires that the next message accepts the order."""
    connection.send_orders(format_enter_order(token))
    message = wait_for_packet(connection, b"S", timeout_seconds=timeout_seconds)
    assert (message[:1], get_token(message)) == (b"A", token)


def count_entries(cluster: Cluster, entry_type: str) -> int:
    return sum(entry["type"] == entry_type for entry in cluster.read_log(0))
