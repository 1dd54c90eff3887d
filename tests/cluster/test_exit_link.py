"""On the network, peers learn of a killed replica before its sockets close."""

import ctypes
import os
import select
import socket
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.waiting import wait_until

SYS_PIDFD_GETFD = 438


def duplicate_tcp_sockets(pid: int, stack: ExitStack) -> list[list[socket.socket]]:
    """Returns the process's connections, grouped by remote address."""
    process = os.pidfd_open(pid)
    stack.callback(os.close, process)
    sockets_by_address = defaultdict(list)
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            if not os.readlink(path).startswith("socket:"):
                continue
            descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, int(path.name), 0)
            if descriptor < 0:
                continue
            duplicate = stack.enter_context(socket.socket(fileno=descriptor))
            if (duplicate.family, duplicate.type) == (socket.AF_INET, socket.SOCK_STREAM):
                sockets_by_address[duplicate.getpeername()].append(duplicate)
    if not sockets_by_address:
        pytest.skip("pidfd_getfd is unavailable")
    return list(sockets_by_address.values())


def has_closed_connection(sockets: list[socket.socket]) -> bool:
    poller = select.poll()
    for connection in sockets:
        poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


@pytest.mark.parametrize("transport", ["network"])
def test_peers_close_their_link_to_a_killed_replica_whose_sockets_stay_open(
        cluster: Cluster) -> None:
    """The duplicates keep the sockets open, as the kernel does while it frees the memory."""
    cluster.start()
    wait_until(lambda: not cluster.get_status()["replicas"][0]["missing_links"],
               "replica-0 has dialed all of its links")
    with ExitStack() as stack:
        # Replica 0 dials several links to each peer, and two to each memory node.
        groups = duplicate_tcp_sockets(cluster.nodes["replica-0"].pid, stack)
        peer_groups = [sockets for sockets in groups if len(sockets) > 2]
        assert len(peer_groups) == 2
        cluster.kill_nodes("replica-0")
        wait_until(lambda: all(map(has_closed_connection, peer_groups)),
                   "both peers have closed a link to replica-0")
