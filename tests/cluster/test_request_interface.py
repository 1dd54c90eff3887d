"""The publisher's request server on an interface that is created again."""

import subprocess

import pytest

from harness.cluster import Cluster
from harness.engines import start_engines
from harness.network import Network
from harness.waiting import TIMEOUT_SECONDS, wait_until

CONSUMER = """
import select, socket
feed = socket.socket(type=socket.SOCK_DGRAM)
feed.bind(("127.0.0.1", 16000))
print("bound")
while (packet := feed.recv(2000))[18:20] in (bytes(2), b"\\xff\\xff"):
    pass
requests = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
while not select.select([requests], [], [], 0.1)[0]:
    requests.sendto(packet[:20], ("fe80::1", 17000, 0, socket.if_nametoindex("feed0")))
assert requests.recv(2000) == packet
"""


@pytest.mark.parametrize("transport", ["shm"])
def test_link_local_request_server_follows_its_interface(cluster: Cluster,
                                                         network: Network) -> None:
    def run_ip(arguments: str) -> None:
        subprocess.run([*prefix, "ip", *arguments.split()], check=True)

    def create_interface() -> None:
        for arguments in ("link add feed0 type veth peer name feed1", "link set feed1 up",
                          "link set feed0 up", "address add fe80::1/64 dev feed0 nodad"):
            run_ip(arguments)

    cluster.start()
    start_engines(cluster)
    cluster.read_output("halt")
    cluster.read_output("close-day")
    prefix = network.get_command_prefix(0)
    create_interface()
    publisher = cluster.start_process("publisher", [
        *prefix, cluster.program, "market-data", cluster.directory, "--stream", "itch", "--to",
        "127.0.0.1:16000", "--request-host", "fe80::1%feed0", "--request-port", 17000])
    wait_until(publisher.read_stdout, "the publisher is ready")
    run_ip("link delete feed0")
    create_interface()
    consumer = cluster.start_process("consumer", [*prefix, "/usr/bin/python3", "-uc", CONSUMER])
    wait_until(consumer.read_stdout, "the consumer listens")
    cluster.read_output("close-day", "--day", 2)
    assert consumer.wait_for_exit(TIMEOUT_SECONDS) == 0
