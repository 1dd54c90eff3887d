"""A `slotlog gateway` process, and a minimal SoupBinTCP client that can also break the protocol."""

import socket
import struct
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.waiting import TIMEOUT_SECONDS, wait_until

Packet = tuple[bytes, bytes]


def format_packet(packet_type: bytes, payload: bytes = b"") -> bytes:
    return struct.pack(">H", 1 + len(payload)) + packet_type + payload


def format_login(name: str, password: str, sequence: int = 1, session: str = "") -> bytes:
    return format_packet(b"L", f"{name:6}{password:10}{session:>10}{sequence:20}".encode())


class Connection:
    def __init__(self, port: int) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._input = self.socket.makefile("rb")

    def send_orders(self, *orders: bytes) -> None:
        self.socket.sendall(b"".join(format_packet(b"U", order) for order in orders))

    def read_packet(self) -> Packet | None:
        """Returns None once the gateway has closed the connection."""
        try:
            length = int.from_bytes(self._input.read(2))
            packet = self._input.read(length)
        except ConnectionResetError:
            return None
        return (packet[:1], packet[1:]) if packet and len(packet) == length else None

    def read_acceptance(self) -> tuple[str, int]:
        """Returns the session and the sequence of a Login Accepted."""
        packet = self.read_packet()
        assert packet and packet[0] == b"A", packet
        return packet[1][:10].decode(), int(packet[1][10:])

    def read_messages(self, message_count: int) -> list[bytes]:
        messages: list[bytes] = []
        while len(messages) < message_count:
            packet = self.read_packet()
            assert packet and packet[0] in b"SH+", packet
            if packet[0] == b"S":
                messages.append(packet[1])
        return messages

    def read_notice(self) -> str:
        """Returns the text of the next Debug packet, before which only heartbeats may come."""
        while (packet := self.read_packet()) == (b"H", b""):
            self.socket.sendall(format_packet(b"R"))
        assert packet and packet[0] == b"+", packet
        return packet[1].decode()

    def read_to_end_of_session(self) -> list[bytes]:
        """Returns the remaining messages. End of Session must be the last packet."""
        packets = list(iter(self.read_packet, None))
        self.close()
        assert packets[-1:] == [(b"Z", b"")], packets[-3:]
        return [payload for packet_type, payload in packets if packet_type == b"S"]

    def read_disconnection(self) -> tuple[str, str]:
        """Reads to the end. Returns the reject code, if any, and the text of the Debug packet."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        payloads = {}
        for packet_type, payload in iter(self.read_packet, None):
            assert time.monotonic() < deadline, "the gateway has not closed the connection"
            payloads[packet_type] = payload
        self.close()
        return payloads.get(b"J", b"").decode(), payloads.get(b"+", b"").decode()

    def close(self) -> None:
        self._input.close()
        self.socket.close()


class Gateway:
    """Firm N has the user FIRMN, cut to its last 6 characters.

    The gateway counts as a node: a test ends with its clean exit.
    """

    def __init__(self, cluster: Cluster, *arguments: object, name: str = "gateway",
                 directory: Path | None = None, worker_count: int = 3) -> None:
        self._directory = directory
        self.port = 0
        self._name = name
        self._cluster = cluster
        self._arguments = (f"--workers={worker_count}", "--login-threads=2", *arguments)
        self._passwords: dict[int, str] = {}
        self.start()

    def start(self) -> None:
        """A restart keeps the port."""
        self.process = self._cluster.nodes[self._name] = self._cluster.start_command(
            "gateway", "--port", self.port, *self._arguments, directory=self._directory)
        wait_until(lambda: self.process.read_stdout().endswith("\n"), "the gateway listens")
        self.port = int(self.process.read_stdout().removeprefix("ready 127.0.0.1:"))

    def get_credentials(self, firm: int) -> tuple[str, str]:
        name = f"FIRM{firm}"[-6:]
        if firm not in self._passwords:
            output = self._cluster.read_output("gateway-user", name, "--firm", firm)
            self._passwords[firm] = output.strip()
        return name, self._passwords[firm]

    def connect(self, data: bytes = b"") -> Connection:
        connection = Connection(self.port)
        connection.socket.sendall(data)
        return connection

    def request_login(self, firm: int, sequence: int = 1, session: str = "") -> Connection:
        return self.connect(format_login(*self.get_credentials(firm), sequence, session))

    def log_in(self, firm: int, sequence: int = 1) -> Connection:
        connection = self.request_login(firm, sequence)
        assert connection.read_acceptance()[1] == sequence
        return connection
