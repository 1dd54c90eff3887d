"""A SoupBinTCP firm of the example exchange: enters one OUCH order and prints its answer.

    python3 gateway_order.py HOST:PORT USER PASSWORD_FILE
"""

import socket
import struct
import sys
import time
from pathlib import Path

if len(sys.argv) != 4:
    sys.exit("usage: gateway_order.py HOST:PORT USER PASSWORD_FILE")
host, _, port = sys.argv[1].rpartition(":")
user, password = sys.argv[2], Path(sys.argv[3]).read_text().strip()

connection = socket.create_connection((host, int(port)))
reader = connection.makefile("rb")


def send_packet(packet: bytes) -> None:
    connection.sendall(struct.pack(">H", len(packet)) + packet)


def receive_packet(expected_type: bytes) -> bytes:
    """Skips packets of other types, and prints the text of Debug packets."""
    while len(header := reader.read(2)) == 2:
        packet = reader.read(struct.unpack(">H", header)[0])
        if packet[:1] == expected_type:
            return packet[1:]
        if packet[:1] == b"+":
            print(packet[1:].decode(), file=sys.stderr)
    sys.exit("the gateway closed the connection")


# A blank session selects the current trading day, and sequence 0 its most recent message.
send_packet(f"L{user:<6}{password:<10}{'':>10}{0:>20}".encode())
receive_packet(b"A")

# The exchange ignores an order whose token the account has used today.
token = b"%014d" % (time.time_ns() // 1000 % 10**14)
send_packet(b"U" + struct.pack(">c14scI8sII4s3sI2s", b"O", token, b"B", 100, b"ACME    ",
                               1_000_000, 99999, b"FIRM", b"YAN", 0, b"NR"))
while (answer := receive_packet(b"S"))[9:23] != token:
    pass
send_packet(b"O")
if answer[:1] != b"A":
    sys.exit(f"rejected with reason {answer[23:24].decode()}")
print("accepted: buy 100 ACME at $100")
