"""A SoupBinTCP user that records its orders and the answers of load_engine."""

import random
import struct
import threading
import time
from pathlib import Path

import numpy as np

from harness.gateway import Connection, format_packet
from harness.load_record import ORDER_TYPE, Status, write_records

ORDER_INTERVAL_SECONDS = 0.002


class GatewayRecorder:
    """Sends orders on one logged-in connection until `finish`, or until the gateway closes it."""

    def __init__(self, connection: Connection, firm: int) -> None:
        self._connection = connection
        self._firm = firm
        # By fingerprint: the time of submission; the index and the time of the answer.
        self._submit_times: dict[int, int] = {}
        self._answers: dict[int, tuple[int, int]] = {}
        # Every answer, also to the orders of the firm's earlier connections.
        self.answered_indexes: list[int] = []
        self._is_stopping = threading.Event()
        self._sender = threading.Thread(target=self._send_orders, daemon=True)
        self._reader = threading.Thread(target=self._read_answers, daemon=True)
        self._sender.start()
        self._reader.start()

    def is_connected(self) -> bool:
        return self._reader.is_alive()

    def stop_orders(self) -> None:
        self._is_stopping.set()
        self._sender.join()

    def has_all_answers(self) -> bool:
        return all(fingerprint in self._answers for fingerprint in self._submit_times)

    def finish(self, path: Path) -> None:
        """Logs out, and writes the record to `path`."""
        self.stop_orders()
        self._send_packet(format_packet(b"O"))
        self._reader.join()
        self._connection.close()
        records = []
        for fingerprint, submit_time_ns in self._submit_times.items():
            index, answer_time_ns = self._answers.get(fingerprint, (0, 0))
            records.append((fingerprint, index, submit_time_ns, submit_time_ns, answer_time_ns,
                            self._firm, Status.COMMITTED if index else Status.SENT))
        write_records(path, np.array(records, ORDER_TYPE))

    def _send_packet(self, packet: bytes) -> None:
        try:
            self._connection.socket.sendall(packet)
        except ConnectionError:
            self._is_stopping.set()

    def _send_orders(self) -> None:
        while not self._is_stopping.wait(ORDER_INTERVAL_SECONDS):
            fingerprint = random.getrandbits(64)
            self._submit_times[fingerprint] = time.time_ns()
            self._send_packet(format_packet(b"U", struct.pack("Q", fingerprint)))

    def _read_answers(self) -> None:
        for packet_type, payload in iter(self._connection.read_packet, None):
            if packet_type == b"S":
                fingerprint, index = struct.unpack("QQ", payload)
                self._answers[fingerprint] = (index, time.time_ns())
                self.answered_indexes.append(index)
