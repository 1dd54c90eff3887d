"""A replay of the example exchange reproduces the output that an earlier release delivered."""

import shutil
from pathlib import Path

import pytest

from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.exchange import Exchange
from harness.released_data import extract_fixture
from harness.standby import start_standby, wait_until_copied

VERSIONS = ["0.2.0", "0.3.0", "0.3.0-after-snapshot"]


def read_firm_output(exchange: Exchange) -> str:
    """Runs the engines to the end of the log, and returns one line per message of firm 0."""
    cluster = exchange.cluster
    cluster.wait_for_full_view()
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    output = exchange.read_output(0)
    exchange.stop_engines(*REPLICA_IDS)
    return output


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize(("version", "message_count"), [("0.2.0", 2), ("0.3.0", 4)])
def test_replay_keeps_delivered_output(cluster: Cluster, version: str, message_count: int) -> None:
    extract_fixture(cluster, f"exchange/{version}.tar.xz")
    delivered = (cluster.directory / "delivered.txt").read_text()
    assert len(delivered.splitlines()) == message_count
    cluster.start_nodes(*NODES)
    for _ in range(2):
        assert read_firm_output(Exchange(cluster)) == delivered


def start_upgraded_cluster(cluster: Cluster, version: str) -> str:
    """Returns the output that `version` delivered."""
    extract_fixture(cluster, f"exchange/{version}.tar.xz")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    return (cluster.directory / "delivered.txt").read_text()


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("version", VERSIONS)
def test_wiped_engines_keep_delivered_output(cluster: Cluster, version: str) -> None:
    delivered = start_upgraded_cluster(cluster, version)
    exchange = Exchange(cluster)
    for engine_id in (1, 2):
        shutil.rmtree(exchange.get_directory(engine_id))
    assert read_firm_output(exchange) == delivered


@pytest.mark.parametrize("transport", ["shm"])
def test_engines_without_early_output_do_not_outvote_the_third(cluster: Cluster) -> None:
    delivered = start_upgraded_cluster(cluster, "0.3.0-after-snapshot")
    exchange = Exchange(cluster)
    for engine_id in (0, 1):
        for path in (exchange.get_directory(engine_id) / "output").iterdir():
            path.unlink()
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    cluster.read_output("close-day")
    exchange.stop_engines(*REPLICA_IDS)
    for engine_id in REPLICA_IDS:
        shutil.rmtree(exchange.get_directory(engine_id))
    assert read_firm_output(exchange) == delivered


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize(("version", "closes_day"), [
    *((version, True) for version in VERSIONS), ("0.2.0", False),
    pytest.param("0.3.0", False, marks=pytest.mark.xfail(
        reason="0.3.0 did not log its replay", raises=AssertionError, strict=True))])
def test_failover_keeps_delivered_output(cluster: Cluster, tmp_path: Path, version: str,
                                         closes_day: bool) -> None:
    delivered = start_upgraded_cluster(cluster, version)
    if closes_day:
        exchange = Exchange(cluster)
        exchange.start_engines(*REPLICA_IDS)
        cluster.wait_until_healthy()
        cluster.read_output("close-day")
        exchange.stop_engines(*REPLICA_IDS)
    standby = start_standby(cluster, tmp_path / "copy")
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    cluster.cut_power(*NODES)

    predecessor, cluster.directory = cluster.directory, cluster.directory.with_name("successor")
    cluster.read_output("init", "--from-cluster", predecessor, "--from-archive", tmp_path / "copy")
    cluster.start_nodes(*NODES)
    assert read_firm_output(Exchange(cluster)) == delivered
