"""What a change of a gateway user does to its connection."""

import pytest

from harness.administration import copy_credentials
from harness.audit import assert_failure
from harness.cluster import Cluster
from harness.engines import start_engines
from harness.gateway import Gateway
from harness.gateway_steps import (MissingPacketError, add_user, count_entries, create_gateway,
                                   enter_order, log_in, wait_for_packet)
from harness.ouch import format_enter_order
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def gateway(cluster: Cluster) -> Gateway:
    cluster.start()
    start_engines(cluster)
    gateway = create_gateway(cluster)
    wait_until(lambda: cluster.get_status()["gateways"], "the replicas hear the gateway")
    return gateway


def test_connection_of_a_changed_user_has_ended_when_the_command_returns(
        cluster: Cluster, gateway: Gateway) -> None:
    for number, change in enumerate((["--remove"], ["--allow", "10.0.0.0/8"], ["--firm", "0"],
                                     ["--firm", "0", "--session", "0"], ["--firm", "1"],
                                     ["--firm", "0", "--access", "drop-copy"])):
        connection = log_in(gateway, add_user(cluster, f"USER{number}", 0))
        cluster.read_output("gateway-user", f"USER{number}", *change)
        connection.send_orders(format_enter_order(1))
        assert connection.read_disconnection() == ("", "an operator has disconnected the user")
    assert count_entries(cluster, "order") == 0


def test_paused_gateway_submits_no_order_of_a_user_that_was_removed_meanwhile(
        cluster: Cluster, gateway: Gateway) -> None:
    removed, other = (log_in(gateway, add_user(cluster, name, firm))
                      for firm, name in enumerate(("ACME", "BOLT")))
    gateway.process.pause()
    cluster.read_output("gateway-user", "ACME", "--remove", "--timeout", 60,
                        "--ignore-unreachable-gateways")
    assert_failure(cluster.run_command("gateway-user", "ACME", "--remove", "--timeout", 5), 1,
                   "has not confirmed it")
    removed.send_orders(format_enter_order(1))
    gateway.process.resume()
    enter_order(other, 1)
    wait_for_packet(removed, b"+", b"an operator has disconnected the user")
    wait_until(lambda: count_entries(cluster, "session_close") == 1, "its session has closed")
    assert count_entries(cluster, "order") == 1


@pytest.mark.parametrize("firm", [0, 1])
def test_user_that_was_moved_during_a_pause_of_the_gateway_has_one_connection(
        cluster: Cluster, gateway: Gateway, firm: int) -> None:
    earlier = log_in(gateway, add_user(cluster, "ACME", 0))
    enter_order(earlier, 1)
    gateway.process.pause()
    later = gateway.connect(add_user(cluster, "ACME", firm, "--session", 3, "--timeout", 60,
                                     "--ignore-unreachable-gateways"))
    gateway.process.resume()
    later.read_acceptance()
    enter_order(later, 1)
    # The login races with the gateway's next query for changes.
    assert earlier.read_disconnection()[1] in ("replaced by a new login",
                                               "an operator has disconnected the user")
    wait_until(lambda: count_entries(cluster, "order") == 2, "the replica has both orders")
    assert [entry["type"] for entry in cluster.read_log(0) if entry.get("firm") in (0, 1)] == [
        "session_open", "order", "session_close", "session_open", "order"]


@pytest.mark.xfail(strict=True, raises=MissingPacketError,
                   reason="a gateway without the current gateway key gets no disconnection")
def test_gateway_without_the_current_key_ends_a_removed_users_connection(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    request = add_user(cluster, "ACME", 0)
    gateway = create_gateway(cluster, "gateway", copy_credentials(cluster))
    connection = log_in(gateway, request)
    cluster.read_output("rotate-key", "gateway-0")
    wait_until(lambda: "cannot query" in gateway.process.read_stderr(), "its key is refused")
    cluster.read_output("gateway-user", "ACME", "--remove", "--timeout", 60,
                        "--ignore-unreachable-gateways")
    wait_for_packet(connection, b"+", b"an operator has disconnected the user", timeout_seconds=2)


def test_connection_is_kept_only_with_its_account(cluster: Cluster, gateway: Gateway) -> None:
    connection = log_in(gateway, add_user(cluster, "ACME", 0))
    other = log_in(gateway, add_user(cluster, "BOLT", 1))
    add_user(cluster, "ACME", 0, "--keep-connection")
    cluster.read_output("gateway-user", "ACME", "--allow", "10.0.0.0/8", "--keep-connection")
    for change in (["--firm", "1"], ["--firm", "0", "--session", "0"], ["--stream", "itch"]):
        assert_failure(cluster.run_command("gateway-user", "ACME", *change, "--keep-connection"), 2,
                       "requires the present firm, session number and access")
    assert_failure(cluster.run_command("gateway-user", "ACME", "--remove", "--keep-connection"), 2,
                   "excludes")
    # The gateway applies disconnections in log order.
    cluster.read_output("gateway-user", "BOLT", "--disconnect")
    other.read_disconnection()
    enter_order(connection, 1)
