"""Orders that reach a gateway during a halt."""

import re
import threading
from contextlib import ExitStack

import pytest

from harness.administration import copy_credentials
from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway import format_packet
from harness.gateway_steps import count_entries, create_gateway, wait_for_packet
from harness.proxy import run_gated_proxy

PROXY_HOST = "127.0.0.3"

# echo_engine answers each order, and does not declare that it answers halted orders.
ORDER = b"order"
HALT_REASON = "trading is halted, and the engines do not answer halted orders"


@pytest.mark.parametrize("transport", ["shm"])
def test_halted_order_ends_the_connection_unless_engines_answer_it(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster, "echo_engine")
    gateway = create_gateway(cluster)
    idle_connection = gateway.log_in(firm=1)
    cluster.read_output("halt")
    connection = gateway.log_in(firm=0)
    connection.send_orders(ORDER, ORDER)
    assert HALT_REASON in connection.read_disconnection()[1]
    cluster.read_output("resume")
    gateway.log_in(firm=0)
    idle_connection.send_orders(ORDER)
    wait_for_packet(idle_connection, b"S")
    assert count_entries(cluster, "order") == 1


@pytest.mark.parametrize("transport", ["network"])
def test_order_that_a_halt_blocks_in_flight_ends_the_connection(cluster: Cluster) -> None:
    cluster.start(network_path="tcp", disconnect_timeout_us=60_000_000,
                  client_grace_period_us=60_000_000)
    start_engines(cluster, "echo_engine")
    config = cluster.read_config()
    directory = copy_credentials(cluster)
    path = directory / "cluster.toml"
    path.write_text(re.sub(r"127\.0\.0\.1(?=:\d)", PROXY_HOST, path.read_text()))
    is_forwarding = threading.Event()
    is_forwarding.set()
    with ExitStack() as proxies:
        for address in config["replica_addresses"]:
            for offset in (0, config["engine_port_offset"]):
                port = int(address.rpartition(":")[2]) + offset
                proxies.enter_context(run_gated_proxy(PROXY_HOST, port, is_forwarding))
        gateway = create_gateway(cluster, "gateway", directory)
        connection = gateway.log_in(firm=0)
        is_forwarding.clear()
        cluster.read_output("halt")
        connection.send_orders(ORDER)
        # The gateway has read the order when it closes this later connection.
        gateway.connect(format_packet(b"?")).read_disconnection()
        is_forwarding.set()
        assert HALT_REASON in connection.read_disconnection()[1]
        cluster.read_output("resume")
        connection = gateway.log_in(firm=0)
        connection.send_orders(ORDER)
        wait_for_packet(connection, b"S")
        assert count_entries(cluster, "order") == 1
