"""A market's gateway, where the partitions differ."""

import pytest

from harness.cluster import Cluster
from harness.market import Market
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def test_gateway_serves_an_added_partition_that_never_had_a_removed_user(cluster: Cluster) -> None:
    market = Market(cluster)
    market.start(2)
    cluster.read_output("gateway-user", "OLD", "--firm", 0)
    cluster.read_output("gateway-user", "OLD", "--remove")
    cluster.read_output("add-partition", "--partition", 2)
    market.start_partitions(2)
    gateway = cluster.nodes["gateway"] = cluster.start_command("gateway", "--port", 0)
    wait_until(lambda: all(item["gateways"] for item in cluster.get_status()["partitions"]),
               "the gateway reports in each partition")
    cluster.read_output("gateway-user", "OLD", "--remove")
    assert "lacked" not in gateway.read_stderr()
