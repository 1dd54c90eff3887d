"""The archives of a site that another one has replaced for some days."""

import shutil
from pathlib import Path

import pytest

from harness.audit import assert_failure
from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.exchange import Exchange
from harness.standby import copy_client_files, create_copy, promote_site
from harness.waiting import TIMEOUT_SECONDS
from test_engine_copies import close_day, commit_fills, start_exchange

pytestmark = pytest.mark.parametrize("transport", ["network"])


def move_exchange(exchange: Exchange, site: Path, archive_command: str) -> Exchange:
    cluster = exchange.cluster
    shutil.copy(cluster.directory / "cluster.toml", site)
    promote_site(cluster, site, create_copy(cluster, site.parent / f"{site.name}-copy"),
                 "--planned", "--timeout", TIMEOUT_SECONDS,
                 "--set", f"archive_command={archive_command}")
    exchange.stop_engines(*REPLICA_IDS)
    cluster.stop_nodes(*NODES)
    cluster.directory = site
    cluster.start_nodes(*NODES)
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    cluster.read_output("resume")
    exchange.wait_for_equal_states(*REPLICA_IDS)
    return exchange


def test_archive_needs_no_snapshot_of_another_sites_close(cluster: Cluster, tmp_path: Path) -> None:
    archive, first_site = tmp_path / "archive", cluster.directory
    exchange = start_exchange(cluster, archive)
    first_close_index = close_day(cluster)
    exchange = move_exchange(exchange, copy_client_files(first_site, tmp_path / "second"), "true")
    for _ in range(2):
        commit_fills(exchange)
        close_day(cluster)
    exchange = move_exchange(exchange, first_site, f'cp "$1" {archive}/$2/')
    commit_fills(exchange)
    last_close_index = close_day(cluster)
    cluster.read_output("verify", "--archive", archive / "0")

    for path in (archive / "0").glob("*.snapshot"):
        path.unlink()
    result = cluster.run_command("verify", "--archive", archive / "0")
    for index in (first_close_index, last_close_index):
        assert_failure(result, 1, f"lacks the snapshot of the close at index {index}\n")
