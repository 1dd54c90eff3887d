"""A SoupBinTCP user of the example exchange, which requires one answer to each order."""

import threading
import time
from itertools import count

from harness.gateway import Connection, format_login
from harness.ouch import format_enter_order, get_token
from soak_load import SoakError

BURST_SIZE = 32
BURST_INTERVAL_SECONDS = 0.01
# The offsets of two fields in an Enter Order message.
STOCK_OFFSET, TIME_IN_FORCE_OFFSET = 20, 32


class GatewayUser:
    """Sends bursts of immediate-or-cancel orders on a thread, and logs in again after each close.

    The stocks vary, so on a market the partition rejects some. Any other end of the connection
    than End of Session is a failure.
    """

    def __init__(self, port: int, credentials: tuple[str, str]) -> None:
        self.accepted_count = 0
        self.day_count = 0
        # The wall time and the round trip of each burst.
        self.round_trips: list[tuple[float, float]] = []
        self._port = port
        self._credentials = credentials
        self._tokens = count(1)
        self._error: Exception | None = None
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._run_days, daemon=True)
        self._thread.start()

    def check_answers(self) -> None:
        if self._error:
            raise SoakError(f"the gateway's user on port {self._port} failed: {self._error!r}")

    def stop_orders(self) -> None:
        self._is_stopping.set()
        self._thread.join()
        self.check_answers()

    def _run_days(self) -> None:
        try:
            while not self._is_stopping.is_set():
                connection = Connection(self._port)
                connection.socket.sendall(format_login(*self._credentials))
                connection.read_acceptance()
                self.day_count += 1
                while not self._is_stopping.wait(BURST_INTERVAL_SECONDS):
                    if not self._exchange_burst(connection):
                        break
                connection.close()
        except (AssertionError, OSError) as error:
            self._error = error

    def _exchange_burst(self, connection: Connection) -> bool:
        """Returns False at End of Session."""
        tokens = [next(self._tokens) for _ in range(BURST_SIZE)]
        start_time = time.time()
        connection.send_orders(*map(format_immediate_order, tokens))
        notices: list[bytes] = []
        while tokens:
            packet = connection.read_packet()
            assert packet, f"the connection ended without End of Session, after {notices}"
            packet_type, payload = packet
            if packet_type == b"Z":
                return False
            if packet_type == b"+":
                notices.append(payload)
            # An order that is accepted and does not execute may also get a Canceled message.
            if packet_type == b"S" and payload[:1] != b"C":
                token = tokens.pop(0)
                assert get_token(payload) == token, f"expected token {token}, got {payload!r}"
                self.accepted_count += payload[:1] == b"A"
        self.round_trips.append((start_time, time.time() - start_time))
        return True


def format_immediate_order(token: int) -> bytes:
    order = bytearray(format_enter_order(token))
    order[STOCK_OFFSET:STOCK_OFFSET + 8] = b"SOAK%-4d" % (token % BURST_SIZE)
    order[TIME_IN_FORCE_OFFSET:TIME_IN_FORCE_OFFSET + 4] = bytes(4)
    return bytes(order)
