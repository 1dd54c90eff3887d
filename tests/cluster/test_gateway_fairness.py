"""The load of one user or firm does not shut out the gateway's other users."""

import sys
import time

import pytest

from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway_steps import add_user, count_entries, create_gateway, log_in, wait_for_delivery
from harness.ouch import format_enter_order
from harness.python_package import PACKAGE_DIRECTORY
from harness.waiting import wait_until

# Seven readers, each of which replaces its streams of firm 0 as soon as the engines answer.
POLLER_PROGRAM = """
import sys, time, slotlog
readers = [(slotlog.OutputReader(sys.argv[1]), []) for _ in range(7)]
deadline = time.monotonic() + 180
while time.monotonic() < deadline:
    for reader, streams in readers:
        streams += [reader.open_stream(0, 2**63 - 1) for _ in range(12 - len(streams))]
        reader.wait(0)
        for stream in [item for item in streams if reader.get_stream_state(item).status]:
            reader.close_stream(stream)
            streams.remove(stream)
    time.sleep(0.001)
"""


@pytest.mark.parametrize("transport", ["network"])
def test_backlogs_of_other_users_do_not_precede_an_order(cluster: Cluster) -> None:
    cluster.start(disconnect_timeout_us=60_000_000)
    start_engines(cluster)
    gateway = create_gateway(cluster)
    *busy_connections, quiet_connection = [
        log_in(gateway, add_user(cluster, f"U{index}", 0)) for index in range(8)]
    # Four windows each. The link has capacity for fewer than two.
    backlog = [b"?" * 4000] * 64
    quiet_order = b"!" * 4096
    gateway.process.pause()
    for connection in busy_connections:
        connection.send_orders(*backlog)
    quiet_connection.send_orders(quiet_order)
    wait_for_delivery(quiet_connection)
    gateway.process.resume()
    order_count = len(busy_connections) * len(backlog) + 1
    wait_until(lambda: count_entries(cluster, "order") == order_count, "all orders commit")
    payloads = [entry["payload_hex"] for entry in cluster.read_log(0) if entry["type"] == "order"]
    assert payloads.index(quiet_order.hex()) < order_count / 2


@pytest.mark.parametrize("transport", ["network"])
def test_readers_of_the_first_firm_do_not_stall_other_firms(cluster: Cluster) -> None:
    cluster.start(disconnect_timeout_us=60_000_000)
    start_engines(cluster)
    gateway = create_gateway(cluster)
    pollers = [cluster.start_process(f"poller-{index}", [
        "env", f"PYTHONPATH={PACKAGE_DIRECTORY}",
        f"LD_LIBRARY_PATH={cluster.bin_directory.parent / 'lib'}",
        sys.executable, "-B", "-c", POLLER_PROGRAM, cluster.directory]) for index in range(3)]
    # The pollers use up their firm's burst.
    time.sleep(3)
    # The gateway dials the engines with this firm's key.
    gateway.log_in(firm=0)
    connection = gateway.log_in(firm=1)
    # The output exceeds a stream's window, so the engines must read the gateway's credits.
    for first_token in range(0, 20_000, 1000):
        connection.send_orders(*map(format_enter_order, range(first_token, first_token + 1000)))
        connection.read_messages(1000)
    for poller in pollers:
        assert poller.is_running()
        poller.kill()
