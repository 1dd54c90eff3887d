"""A gateway's thread stalls between two steps, while users and operators continue."""

import os
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness.administration import copy_credentials
from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway_steps import (add_user, count_entries, create_gateway, enter_order, log_in,
                                   wait_for_delivery)
from harness.ouch import format_enter_order
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture(autouse=True)
def start_cluster(cluster: Cluster) -> None:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    start_engines(cluster)


class BlockingKeyFile:
    """Replaces a key file with a FIFO, which blocks the next thread that reads the key."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._original_path = path.rename(path.with_suffix(".original"))
        os.mkfifo(path, 0o600)

    @contextmanager
    def block_reader(self) -> Iterator[None]:
        """Waits for that thread, which gets the key after the block. Later ones read the file."""
        descriptors: list[int] = []

        def try_open_fifo() -> bool:
            with suppress(OSError):
                descriptors.append(os.open(self._path, os.O_WRONLY | os.O_NONBLOCK))
            return bool(descriptors)

        wait_until(try_open_fifo, "a thread reads the key")
        with os.fdopen(descriptors[0], "wb") as fifo:
            fifo.write(self._original_path.replace(self._path).read_bytes())
            yield


def test_login_that_is_abandoned_while_its_session_opens_supersedes_nothing(
        cluster: Cluster) -> None:
    request = add_user(cluster, "ALICE", 0)
    standby = create_gateway(cluster, "standby")
    directory = copy_credentials(cluster)
    block_path = directory / "block"
    prefix = cluster.command_prefix
    cluster.command_prefix = [*prefix, "env", f"SLOTLOG_BLOCK_FILE={block_path}",
                              f"LD_PRELOAD={cluster.bin_directory}/stop_before_recv.so"]
    stalled = create_gateway(cluster, "stalled", directory)
    cluster.command_prefix = prefix
    key_file = BlockingKeyFile(directory / "keys" / "firm-0.key")
    earlier = stalled.connect(request)
    with key_file.block_reader():
        block_path.touch()
        earlier.socket.shutdown(socket.SHUT_WR)
        later = log_in(standby, request)
    # The order stage continues before the worker has read the FIN.
    time.sleep(1)
    block_path.unlink()
    assert earlier.read_disconnection() == ("S", "the client closed the connection")
    enter_order(later, 1)
    wait_until(lambda: count_entries(cluster, "order"), "the replica has the order")
    assert count_entries(cluster, "session_open") == 1


def test_pause_within_a_pass_holds_a_removed_users_order(cluster: Cluster) -> None:
    directory = copy_credentials(cluster)
    gateway = create_gateway(cluster, "gateway", directory)
    # Even firms share two workers. A pass serves the first, which gets every other login, first.
    other, removed = (log_in(gateway, add_user(cluster, name, 0)) for name in ("OTHER", "GONE"))
    key_file = BlockingKeyFile(directory / "keys" / "firm-2.key")
    blocked = gateway.connect(add_user(cluster, "LATE", 2))
    with key_file.block_reader():
        gateway.process.pause()
        cluster.read_output("gateway-user", "GONE", "--remove", "--timeout", 60,
                            "--ignore-unreachable-gateways")
        removed.send_orders(format_enter_order(1))
        wait_for_delivery(removed)
        time.sleep(1)
        gateway.process.resume()
        # The second worker forwards the order before the pass continues.
        time.sleep(0.5)
    assert removed.read_disconnection() == ("", "an operator has disconnected the user")
    blocked.read_acceptance()
    wait_until(lambda: count_entries(cluster, "session_close"), "the session closes")
    assert count_entries(cluster, "order") == 0
    other.close()


def test_removal_waits_for_a_gateway_that_accepted_a_login_before_its_first_query(
        cluster: Cluster) -> None:
    request = add_user(cluster, "GONE", 0)
    directory = copy_credentials(cluster)
    key_file = BlockingKeyFile(directory / "keys" / "gateway-0.key")
    gateway = create_gateway(cluster, "gateway", directory)

    def has_named_gateway() -> bool:
        result = cluster.run_command("gateway-user", "GONE", "--remove", "--timeout", 3)
        assert result.returncode == 1, result
        return "has not confirmed it" in result.stderr

    with key_file.block_reader():
        connection = log_in(gateway, request)
        wait_until(has_named_gateway, "the command names the gateway")
    cluster.read_output("gateway-user", "GONE", "--remove")
    assert connection.read_disconnection() == ("", "an operator has disconnected the user")
