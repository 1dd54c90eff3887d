"""SoupBinTCP users that record their orders and the answers of load_engine."""

import random
import struct
import threading
import time
from pathlib import Path

import numpy as np

from harness.gateway import Connection, Gateway, format_login, format_packet
from harness.load_record import (ANSWER_INTERVAL, ANSWER_TYPE, CRASHED_SUFFIX, GATEWAY_PREFIX,
                                 ORDER_TYPE, PARTIAL_SUFFIX, Status, write_records)

ORDER_INTERVAL_SECONDS = 0.002
# A write of many orders makes the gateway submit a batch.
BURST_SIZE = 32
BURST_PROBABILITY = 0.02


class RecordedConnection:
    """Sends orders on one logged-in connection until `finish`, or until the gateway closes it."""

    def __init__(self, connection: Connection, firm: int, day: int, first_sequence: int) -> None:
        """`first_sequence` counts the firm's answers of all days."""
        self.next_sequence = first_sequence
        self.has_reached_end_of_day = False
        self._connection = connection
        self._firm = firm
        self._day = day
        # By fingerprint: the time of submission; the index and the time of the answer.
        self._submit_times: dict[int, int] = {}
        self._answers: dict[int, tuple[int, int]] = {}
        # Every answer, also to the orders of the firm's earlier connections.
        self._answer_records: list[tuple[int, ...]] = []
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

    def finish(self, orders_path: Path, answers_path: Path) -> None:
        """Logs out, and writes the record."""
        self.stop_orders()
        self._send_packet(format_packet(b"O"))
        self._reader.join()
        self._connection.close()
        records = []
        for fingerprint, submit_time_ns in self._submit_times.items():
            index, answer_time_ns = self._answers.get(fingerprint, (0, 0))
            records.append((fingerprint, index, submit_time_ns, submit_time_ns, answer_time_ns,
                            self._firm, Status.COMMITTED if index else Status.SENT))
        write_records(orders_path, np.array(records, ORDER_TYPE))
        write_records(answers_path, np.array(self._answer_records, ANSWER_TYPE))

    def _send_packet(self, packet: bytes) -> None:
        try:
            self._connection.socket.sendall(packet)
        except ConnectionError:
            self._is_stopping.set()

    def _send_orders(self) -> None:
        while not self._is_stopping.wait(ORDER_INTERVAL_SECONDS):
            order_count = BURST_SIZE if random.random() < BURST_PROBABILITY else 1
            fingerprints = [random.randrange(0, 1 << 64, ANSWER_INTERVAL)
                            for _ in range(order_count)]
            self._submit_times |= dict.fromkeys(fingerprints, time.time_ns())
            self._send_packet(b"".join(format_packet(b"U", struct.pack("Q", fingerprint))
                                       for fingerprint in fingerprints))

    def _read_answers(self) -> None:
        for packet_type, payload in iter(self._connection.read_packet, None):
            self.has_reached_end_of_day |= packet_type == b"Z"
            if packet_type == b"S":
                fingerprint, index = struct.unpack("QQ", payload)
                self._answers[fingerprint] = (index, time.time_ns())
                self._answer_records.append(
                    (fingerprint, index, index, self.next_sequence, self._firm, self._day))
                self.next_sequence += 1
        self._is_stopping.set()


class GatewayRecorder:
    """One user's successive connections. Each resumes after the last answer of the previous."""

    def __init__(self, gateway: Gateway, firm: int, directory: Path, partition: int = 0) -> None:
        self._credentials = gateway.get_credentials(firm)
        self._firm = firm
        self._directory = directory
        self._partition = partition
        self._connection_count = 0
        self._day = 1
        self._earlier_days_answer_count = 0
        self.connection = self._log_in(gateway, 1)

    def replace_connection(self, gateway: Gateway) -> None:
        """The previous connection, if still open, sends orders until the login has succeeded."""
        previous = self.connection
        if previous.has_reached_end_of_day:
            self._day += 1
            self._earlier_days_answer_count = previous.next_sequence - 1
        self.connection = self._log_in(gateway, previous.next_sequence)
        self._write_record(previous, CRASHED_SUFFIX)

    def finish(self, suffix: str = ".sent") -> None:
        self._write_record(self.connection, suffix)

    def read_day_again(self, gateway: Gateway) -> None:
        """Call after `finish`."""
        self.connection = self._log_in(gateway, self._earlier_days_answer_count + 1)

    def resume_session(self, gateway: Gateway) -> None:
        """Call after `finish` and a promotion. The login has the old name, and gets a new one."""
        old_session = self._session
        self.connection = self._log_in(gateway, self.connection.next_sequence, old_session)
        assert self._session != old_session

    def _log_in(self, gateway: Gateway, first_sequence: int,
                session: str = "") -> RecordedConnection:
        day_sequence = first_sequence - self._earlier_days_answer_count
        connection = Connection(gateway.port + self._partition)
        connection.socket.sendall(format_login(*self._credentials, day_sequence, session))
        session, sequence = connection.read_acceptance()
        self._session = session
        # The name has the number of closed days.
        assert (int(session[4:8]) + 1, sequence) == (self._day, day_sequence), (session, sequence)
        return RecordedConnection(connection, self._firm, self._day, first_sequence)

    def _write_record(self, connection: RecordedConnection, suffix: str) -> None:
        self._connection_count += 1
        prefix = f"{self._directory}/{GATEWAY_PREFIX}{self._firm}-{self._connection_count}"
        connection.finish(Path(prefix + suffix), Path(prefix + PARTIAL_SUFFIX))
