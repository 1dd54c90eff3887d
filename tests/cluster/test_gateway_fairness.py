"""Users that share a link to the replicas take turns under back pressure."""

import pytest

from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway_steps import add_user, count_entries, create_gateway, log_in, wait_for_delivery
from harness.waiting import wait_until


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
