"""An unfinished `add-spare` in a market is repeated with the same or with other arguments."""

import fcntl
import os
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.market import Market, get_partition_directory, read_config
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])
ADDRESS_OPTION = "--address=127.0.0.20:9"


@pytest.fixture
def market(cluster: Cluster) -> Market:
    started_market = Market(cluster)
    started_market.start(2)
    return started_market


def list_spare_addresses(market: Market) -> list[list[str]]:
    return [[spare["replica_address"]
             for spare in read_config(market.cluster.directory, partition).get("spares", [])]
            for partition in (0, 1)]


def add_spare_to_first_partition(market: Market) -> None:
    market.stop_partitions(1)
    market.run_incomplete(1, "add-spare", ADDRESS_OPTION)
    market.start_partitions(1)


def test_an_incomplete_addition_refuses_other_arguments(market: Market) -> None:
    add_spare_to_first_partition(market)
    for arguments in (["--address=127.0.0.20:109"], ["--address=127.0.0.21:9"],
                      [ADDRESS_OPTION, "--role=memnode"]):
        result = market.cluster.run_command("add-spare", *arguments)
        assert result.returncode == 2 and "127.0.0.20:9 --role replica" in result.stderr, result
    # The second repeat follows a success.
    assert [market.read_json("add-spare", ADDRESS_OPTION)["spare"] for _ in range(2)] == [0, 0]
    assert list_spare_addresses(market) == [["127.0.0.20:9"], ["127.0.0.20:18"]]


def test_a_refused_or_removed_spare_blocks_no_addition(market: Market) -> None:
    assert market.cluster.run_command("add-spare", "--address=a b:9").returncode == 2
    add_spare_to_first_partition(market)
    market.cluster.read_output("remove-spare", "--id", 0)
    assert market.read_json("add-spare", "--address=127.0.0.21:9")["spare"] == 0
    assert list_spare_addresses(market) == [["127.0.0.21:9"], ["127.0.0.21:18"]]


def test_an_addition_that_is_killed_before_its_bundle_can_be_repeated(market: Market) -> None:
    directory = market.cluster.directory
    key_paths = [get_partition_directory(Path(), partition) / "keys" / "spare-0.key"
                 for partition in (0, 1)]
    (directory / "bundles").mkdir(exist_ok=True)
    descriptor = os.open(directory / "bundles", os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        process = market.cluster.start_command("add-spare", ADDRESS_OPTION)
        wait_until(lambda: all((directory / path).exists() for path in key_paths),
                   "both partitions have saved spare-0.key")
        process.kill()
    finally:
        os.close(descriptor)
    output = market.read_json("add-spare", ADDRESS_OPTION)
    assert output["spare"] == 0
    assert all((directory / "bundles" / "spare-0" / path).exists() for path in key_paths)
