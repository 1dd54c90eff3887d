"""What an archive holds after an upgrade, or after its replica was away."""

import shutil
from pathlib import Path

import pytest

from harness.audit import parse_entries, start_archiving_cluster
from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.exchange import Exchange
from harness.released_data import TWO_DAY_VERSIONS, extract_fixture
from harness.waiting import wait_until
from test_engine_copies import close_day, commit_fills, fail_over, start_exchange

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.parametrize("version", TWO_DAY_VERSIONS)
def test_first_close_after_an_upgrade_archives_the_earlier_output(cluster: Cluster,
                                                                  version: str) -> None:
    extract_fixture(cluster, f"exchange/{version}-two-days.tar.xz")
    delivered = (cluster.directory / "delivered.txt").read_text()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    # The snapshot of this close is then certified while the engines agree on the earlier output.
    cluster.run_command("close-day", "--day", 2, "--timeout", 2)
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    close_day(cluster, "--day", 2)
    assert "warning" not in fail_over(exchange, cluster.directory / "archive" / "0")
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    assert exchange.read_output(0).startswith(delivered)


def test_engines_recompute_the_output_of_a_restored_log(cluster: Cluster, tmp_path: Path) -> None:
    """`restore` writes no file of an engine."""
    exchange = start_exchange(cluster, tmp_path / "archive")
    commit_fills(exchange)
    delivered = exchange.read_output(0)
    close_day(cluster)
    exchange.kill_engines(*REPLICA_IDS)
    cluster.cut_power(*NODES)
    for replica_id in REPLICA_IDS:
        cluster.remove_engine_directory(replica_id)
        shutil.rmtree(cluster.get_data_directory(f"replica-{replica_id}"))
    cluster.get_data_directory("replica-0").mkdir()
    cluster.read_output("restore", "--replica", 0, "--archive", tmp_path / "archive" / "0")
    cluster.read_output("recover", "--confirm")
    cluster.set_setting("archive_command", "true")
    cluster.start_nodes(*NODES)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    assert delivered and exchange.read_output(0).startswith(delivered)


@pytest.mark.xfail(reason="peers keep no log for an absent replica, which cannot read archives",
                   raises=pytest.fail.Exception, strict=True)
def test_archive_of_a_returning_replica_has_every_entry(cluster: Cluster, tmp_path: Path) -> None:
    def has_trimmed() -> bool:
        cluster.commit_orders(300, payload_size=2000)
        return all(cluster.get_replica_status(peer)["first_index"] > 100 for peer in (0, 1))

    start_archiving_cluster(cluster, tmp_path / "archive")
    cluster.stop_nodes("replica-2")
    wait_until(has_trimmed, "both peers have trimmed entries that replica 2 lacks")
    cluster.start_nodes("replica-2")
    cluster.wait_until_healthy()
    cluster.read_output("close-day")
    index = cluster.get_last_acknowledged_index()
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["archived_index"] >= index
                           for replica_id in REPLICA_IDS), "all replicas have archived the day")
    indexes = [[entry["index"] for entry in parse_entries(cluster.run_command(
        "tail", "--archive", tmp_path / "archive" / node, "--json").stdout)][:index]
        for node in ("replica-0", "replica-2")]
    assert indexes[0] == [*range(1, index + 1)]
    if indexes[1] != indexes[0]:
        pytest.fail("the archive of replica 2 lacks entries that the others have")
