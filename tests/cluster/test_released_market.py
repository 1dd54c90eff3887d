"""Markets that a released version wrote open whole in this one."""

import json

import pytest

from harness.cluster import NODES, Cluster
from harness.market import Market
from harness.released_data import FIXTURE_DIRECTORY
from harness.released_market import (PARTITIONS, extract_market, read_output, start_engines,
                                     submit_order)
from harness.routing import start_partition

ARCHIVE_NAMES = sorted(path.name for path in (FIXTURE_DIRECTORY / "market").glob("*.tar.xz"))


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_released_market_continues(cluster: Cluster, archive_name: str) -> None:
    extract_market(cluster, archive_name)
    market = Market(cluster)
    record = json.loads((cluster.directory / "record.json").read_text())
    cluster.remove_engine_directory(2)
    start_partition(cluster, 0)
    start_partition(cluster, 1, tuple(node for node in NODES if not node.endswith("-1")))
    cluster.nodes["spare-0"] = cluster.start_command("spare", "--id", 0, "--partition", 1)
    start_engines(cluster)
    assert not any("recovering" in node.read_stderr() for node in cluster.nodes.values())
    assert cluster.get_status()["partitions"][1]["spares"][0]["seats"] == ["memnode-1", "replica-1"]
    assert market.read_json("routes")["moves"] == {"ACME": 0}

    submit_order(cluster, 4, "AAPL")
    cluster.read_output("halt")
    assert market.read_json("close-day")["archived"]
    cluster.read_output("resume")
    submit_order(cluster, 5, "ACME")
    for partition, released in zip(PARTITIONS, record):
        assert market.read_log(partition)[:len(released["log"])] == released["log"]
        output = read_output(cluster, partition, partition + 2)
        assert output[:len(released["output"])] == released["output"]
    cluster.read_output("verify", "--archive", cluster.directory / "archives/{partition}/0")
