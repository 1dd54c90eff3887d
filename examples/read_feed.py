"""A MoldUDP64 consumer: prints the first Add Order of the example exchange's ITCH 5.0 feed.

    python3 read_feed.py HOST:PORT

It does not request lost packets, as a production consumer must.
"""

import socket
import struct
import sys

PACKET_HEADER_BYTES = 20

if len(sys.argv) != 2:
    sys.exit("usage: read_feed.py HOST:PORT")
host, _, port = sys.argv[1].rpartition(":")

with socket.socket(type=socket.SOCK_DGRAM) as feed:
    feed.bind((host, int(port)))
    print("listening", flush=True)
    while True:
        blocks = feed.recv(65536)[PACKET_HEADER_BYTES:]
        while blocks:
            end = 2 + struct.unpack_from(">H", blocks)[0]
            message, blocks = blocks[2:end], blocks[end:]
            if message[:1] == b"A":
                side, shares, stock, price = struct.unpack_from(">cI8sI", message, 19)
                print(f"add order: {'buy' if side == b'B' else 'sell'} {shares} "
                      f"{stock.decode().strip()} at ${price / 10_000:g}")
                sys.exit()
