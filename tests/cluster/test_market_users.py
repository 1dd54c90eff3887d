"""The partitions of a market converge on one key for a firm, and on one account for a user."""

import json
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import FIRM_COUNT, Cluster
from harness.market import Market
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def market(cluster: Cluster) -> Market:
    return Market(cluster)


def read_users(market: Market, partition: int) -> dict[str, dict[str, Any]]:
    output = market.cluster.read_output("list-gateway-users", "--partition", partition)
    return {user["name"]: user for user in map(json.loads, output.splitlines())}


def test_added_partition_keeps_the_number_of_a_removed_user(market: Market) -> None:
    cluster = market.cluster
    market.start(1)
    cluster.read_output("gateway-user", "OLD", "--firm", 0)
    cluster.read_output("gateway-user", "OLD", "--remove")
    cluster.read_output("add-partition", "--partition", 1)
    market.start_partitions(1)
    market.stop_partitions(0)
    result = cluster.run_command("gateway-user", "NEW", "--firm", 0, "--timeout", 1)
    assert result.returncode == 1 and not result.stdout and "partition 0" in result.stderr
    market.start_partitions(0)
    cluster.read_output("gateway-user", "NEW", "--firm", 0)
    assert [read_users(market, partition)["NEW"]["session"] for partition in (0, 1)] == [6, 6]
    assert "remove_gateway_user" in [entry.get("action") for entry in market.read_log(1)]


@pytest.mark.parametrize("option, value", [("--access", "drop-copy"), ("--allow", "192.0.2.7")])
def test_new_password_does_not_undo_an_incomplete_restriction(market: Market, option: str,
                                                              value: str) -> None:
    cluster, command = market.cluster, ("gateway-user", "DESK", "--firm=0")
    market.start(2)
    cluster.read_output(*command)
    market.stop_partitions(0)
    market.run_incomplete(0, *command, option, value)
    restricted_users = read_users(market, 1)
    market.start_partitions(0)
    result = cluster.run_command(*command)
    assert result.returncode == 2 and f"give {option}" in result.stderr, result
    assert read_users(market, 1) == restricted_users

    cluster.read_output("wait-healthy", "--ignore", "agreement")
    result = cluster.run_command("wait-healthy", "--timeout", 2)
    assert result.returncode == 1, result
    cluster.read_output(*command, option, value)
    cluster.wait_until_healthy()
    assert read_users(market, 0) == restricted_users


def test_restrictions_do_not_wait_for_a_partition_that_is_down(market: Market) -> None:
    cluster, timeout = market.cluster, ("--timeout", 10 * TIMEOUT_SECONDS)
    market.start(2)
    cluster.read_output("gateway-user", "DESK", "--firm", 0)
    market.stop_partitions(0)
    processes = [
        cluster.start_command("rotate-key", "firm-1", *timeout),
        cluster.start_command("gateway-user", "DESK", "--firm=0", "--access=drop-copy", *timeout)]
    wait_until(lambda: "rotate_firm_key" in [entry.get("action") for entry in market.read_log(1)],
               "partition 1 has the new key")
    wait_until(lambda: read_users(market, 1)["DESK"]["access"] == "drop-copy",
               "partition 1 has the restriction")
    market.start_partitions(0)
    assert [process.wait_for_exit() for process in processes] == [0, 0]
    market.wait_for_disagreements()


def test_concurrent_users_get_one_number_each(market: Market) -> None:
    market.start(2)
    for firm in range(3):
        processes = [market.cluster.start_command("gateway-user", f"{letter}{firm}", "--firm", firm)
                     for letter in "ABCDEF"]
        for process in processes:
            assert process.wait_for_exit() == 0, process.read_stderr()
    assert len(read_users(market, 0)) == 18
    market.wait_for_disagreements()


def test_import_leaves_one_password(market: Market, tmp_path: Path) -> None:
    cluster, path = market.cluster, tmp_path / "users.csv"
    path.write_text("name,firm\nDESK,0\n")
    market.start(2)
    market.stop_partitions(0)
    result = cluster.run_command("import-gateway-users", path, "--timeout", 1)
    assert result.returncode == 1 and not result.stdout
    market.start_partitions(0)
    cluster.read_output("import-gateway-users", path)
    market.wait_for_disagreements()

    # An import must not copy a user or a password that an incomplete command has replaced.
    cluster.read_output("gateway-user", "DESK", "--remove", "--partition", 0)
    results = [cluster.run_command("import-gateway-users", path)]
    market.stop_partitions(1)
    market.run_incomplete(1, "gateway-user", "DESK", "--firm", 0)
    market.start_partitions(1)
    results.append(cluster.run_command("import-gateway-users", path))
    for result in results:
        assert result.returncode == 2 and "disagree on user DESK" in result.stderr, result


def test_revocation_ends_an_incomplete_addition(market: Market) -> None:
    cluster = market.cluster
    market.start(2)
    market.stop_partitions(1)
    market.run_incomplete(1, "add-firm")
    market.start_partitions(1)
    cluster.read_output("revoke-firm", "--firm", FIRM_COUNT, "--partition", 0)
    result = cluster.run_command("add-firm")
    assert result.returncode == 2 and "repeat `slotlog revoke-firm" in result.stderr, result
    cluster.read_output("revoke-firm", "--firm", FIRM_COUNT)
    assert market.read_json("add-firm")["firm"] == FIRM_COUNT + 1
    market.wait_for_disagreements()
