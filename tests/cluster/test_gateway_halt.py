"""Orders that reach a gateway during a halt, and the example exchange's answers."""

import re
import threading
import time
from contextlib import ExitStack

import pytest

from harness.administration import copy_credentials
from harness.audit import read_entries
from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway import Connection, format_packet
from harness.gateway_steps import count_entries, create_gateway, enter_order, wait_for_packet
from harness.ouch import format_cancel_order, format_enter_order, get_token
from harness.proxy import run_gated_proxy

PROXY_HOST = "127.0.0.3"

# echo_engine answers each order, and does not declare that it answers halted orders.
ORDER = b"order"
HALT_REASON = "trading is halted, and the engines do not answer halted orders"


def describe_answers(connection: Connection, message_count: int) -> list[tuple[bytes, int, bytes]]:
    """Returns each message's type, token and last byte, which is the reason, if it has one."""
    return [(message[:1], get_token(message), message[-1:])
            for message in connection.read_messages(message_count)]


def test_example_exchange_answers_orders_during_a_halt(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    connection = create_gateway(cluster).log_in(firm=0)
    for token in (1, 2):
        enter_order(connection, token)
    cluster.read_output("halt")
    assert "Trading is halted" in cluster.read_output("status")
    connection.send_orders(format_enter_order(3), format_cancel_order(1))
    assert describe_answers(connection, 2) == [(b"J", 3, b"H"), (b"C", 1, b"U")]
    cluster.read_output("resume")
    cluster.read_output("send-message", "cancel ACME")
    assert describe_answers(connection, 1) == [(b"C", 2, b"S")]
    enter_order(connection, 4)
    assert count_entries(cluster, "halted_order") == 2


@pytest.mark.parametrize("transport", ["shm"])
def test_log_position_decides_the_answer_across_halts(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    connection = create_gateway(cluster).log_in(firm=0)
    order_count = 0
    for name in ("halt", "resume") * 3:
        command = cluster.start_command(name)
        while command.is_running():
            connection.send_orders(format_enter_order(order_count))
            order_count += 1
            time.sleep(0.0005)
        assert command.wait_for_exit() == 0
        connection.send_orders(format_enter_order(order_count))
        order_count += 1
    answers = [answer[:2] for answer in describe_answers(connection, order_count)]
    expected_answers: list[tuple[bytes, int]] = []
    answer_type = b"A"
    for entry in read_entries(cluster, "--quorum"):
        answer_type = {"halt": b"J", "resume": b"A"}.get(entry.get("action", ""), answer_type)
        if entry["type"] in ("order", "halted_order"):
            assert (entry["type"] == "halted_order") == (answer_type == b"J")
            expected_answers.append((answer_type, len(expected_answers)))
    assert answers == expected_answers and {answer[0] for answer in answers} == {b"A", b"J"}


@pytest.mark.parametrize("transport", ["shm"])
def test_new_cluster_rejects_a_malformed_stock(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    connection = create_gateway(cluster).log_in(firm=0)
    connection.send_orders(format_enter_order(1).replace(b"ACME    ", b"ACME\0\0\0\0"))
    assert describe_answers(connection, 1) == [(b"J", 1, b"S")]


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
