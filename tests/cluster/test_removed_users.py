"""A removed user does not trade at a gateway that has missed the removal."""

import time

import pytest

from harness.cluster import REPLICAS, Cluster
from harness.engines import start_engines
from harness.gateway import Connection, Gateway
from harness.gateway_steps import add_user, count_entries, create_gateway, enter_order, log_in
from harness.ouch import format_enter_order
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def pause_gateway_with_a_user(cluster: Cluster) -> tuple[Gateway, Connection]:
    cluster.start(disconnect_timeout_us=60_000_000, client_grace_period_us=60_000_000)
    start_engines(cluster)
    gateway = create_gateway(cluster, "gateway")
    connection = log_in(gateway, add_user(cluster, "GONE", 0))
    enter_order(connection, 1)
    wait_until(lambda: cluster.get_status()["gateways"], "the replicas hear the gateway")
    gateway.process.pause()
    return gateway, connection


def test_paused_gateway_holds_orders_while_its_query_times_out(cluster: Cluster) -> None:
    gateway, connection = pause_gateway_with_a_user(cluster)
    wait_until(lambda: [row["state"] for row in cluster.get_status()["gateways"]]
               == ["unreachable"], "the gateway is unreachable")
    cluster.read_output("gateway-user", "GONE", "--remove", "--ignore-unreachable-gateways")
    connection.send_orders(format_enter_order(2))
    for node in REPLICAS:
        cluster.nodes[node].pause()
    gateway.process.resume()
    # Longer than two of the gateway's queries.
    time.sleep(3)
    for node in REPLICAS:
        cluster.nodes[node].resume()
    connection.read_disconnection()
    wait_until(lambda: count_entries(cluster, "session_close"), "the session closes")
    assert count_entries(cluster, "order") == 1


def test_removal_waits_for_a_gateway_that_one_of_two_replicas_knows(cluster: Cluster) -> None:
    gateway, _ = pause_gateway_with_a_user(cluster)
    cluster.stop_nodes("replica-1")
    cluster.start_nodes("replica-1")
    cluster.wait_for_full_view()
    cluster.stop_nodes("replica-2")

    def has_named_gateway() -> bool:
        result = cluster.run_command("gateway-user", "GONE", "--remove", "--timeout", 3)
        assert result.returncode == 1, result
        return "has not confirmed it" in result.stderr

    wait_until(has_named_gateway, "the command names the gateway")
    gateway.process.resume()
    cluster.read_output("gateway-user", "GONE", "--remove")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="the replicas keep the gateways' reports only in memory")
def test_removal_waits_for_a_gateway_that_was_silent_during_restarts(cluster: Cluster) -> None:
    pause_gateway_with_a_user(cluster)
    for node in REPLICAS:
        cluster.stop_nodes(node)
        cluster.start_nodes(node)
        cluster.wait_for_full_view()
    result = cluster.run_command("gateway-user", "GONE", "--remove")
    if result.returncode == 0:
        pytest.fail("the command has not waited for the gateway")
    assert "has not confirmed it" in result.stderr


class UnconfirmedRemovalError(AssertionError):
    """`gateway-user` has succeeded without the confirmation of a gateway."""


@pytest.mark.xfail(strict=True, raises=UnconfirmedRemovalError,
                   reason="a replica that restarts forgets the gateways that no longer report")
def test_removal_waits_for_a_silent_gateway_after_a_rolling_restart(cluster: Cluster) -> None:
    gateway, _ = pause_gateway_with_a_user(cluster)
    for node in REPLICAS:
        cluster.stop_nodes(node)
        cluster.start_nodes(node)
        cluster.wait_for_full_view()
    result = cluster.run_command("gateway-user", "GONE", "--remove", "--timeout", 30)
    gateway.process.resume()
    if result.returncode == 0:
        raise UnconfirmedRemovalError(result)
    assert "has not confirmed it" in result.stderr
