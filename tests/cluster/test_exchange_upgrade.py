"""A replay of the example exchange reproduces the output that an earlier release delivered."""

import re
from pathlib import Path

import pytest

from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.engines import wait_for_states
from harness.exchange import Exchange
from harness.ouch import format_enter_order
from harness.released_data import extract_fixture
from harness.standby import start_standby, wait_until_copied
from harness.waiting import wait_until

VERSIONS = ["0.2.0", "0.3.0", "0.3.0-after-snapshot"]
LAST_LEGACY_INDEXES = dict(zip(VERSIONS, [2**64 - 1, 0, 20]))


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
def test_wiped_engine_keeps_delivered_output(cluster: Cluster, version: str) -> None:
    delivered = start_upgraded_cluster(cluster, version)
    exchange = Exchange(cluster)
    exchange.cluster.remove_engine_directory(2)
    assert read_firm_output(exchange) == delivered


@pytest.mark.parametrize("transport", ["shm"])
def test_wiped_engines_read_the_legacy_index_from_an_earlier_close(cluster: Cluster) -> None:
    """Commit 6403a968 continued 0.3.0-after-snapshot, and logged the index with a close."""
    delivered = start_upgraded_cluster(cluster, "0.3.0-6403a968-legacy-close")
    assert read_firm_output(Exchange(cluster)) == delivered


def delete_output(exchange: Exchange, *engine_ids: int) -> None:
    for engine_id in engine_ids:
        for path in (exchange.get_directory(engine_id) / "output").iterdir():
            path.unlink()


def store_legacy_index(exchange: Exchange, engine_id: int, index: int) -> None:
    """Before its first start, a directory has the file names of its release."""
    directory = exchange.get_directory(engine_id)
    if (directory / "manifest").exists():
        (directory / "last-legacy-index").write_text(f"{index}\n")
    else:
        (directory / "snapshots" / f"{index:020}.legacy").touch()


def wait_for_legacy_event(exchange: Exchange, engine_id: int) -> str:
    read_stderr = exchange.engines[engine_id].read_stderr
    wait_until(lambda: "last legacy index" in read_stderr(), f"engine {engine_id} has searched")
    return read_stderr()


def assert_engines_wait(exchange: Exchange, *engine_ids: int) -> None:
    """Starts and stops all engines. `engine_ids` must apply nothing and name the file."""
    exchange.start_engines(*REPLICA_IDS)
    for engine_id in engine_ids:
        assert "engine/last-legacy-index" in wait_for_legacy_event(exchange, engine_id)
        assert exchange.read_report(engine_id)["applied_index"] == 0
        wait_until(lambda: exchange.cluster.get_status()["engines"][engine_id]["state"]
                   == "lagging", f"status shows engine {engine_id} as lagging")
    exchange.stop_engines(*REPLICA_IDS)


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("version", VERSIONS)
def test_wiped_engines_keep_delivered_output(cluster: Cluster, version: str) -> None:
    delivered = start_upgraded_cluster(cluster, version)
    exchange = Exchange(cluster)
    for engine_id in (1, 2):
        exchange.cluster.remove_engine_directory(engine_id)
    index = LAST_LEGACY_INDEXES[version]
    assert_engines_wait(exchange, 1, 2)
    store_legacy_index(exchange, 1, index)
    assert read_firm_output(exchange) == delivered


@pytest.mark.parametrize("transport", ["shm"])
def test_wiped_engines_do_not_replay_by_the_legacy_index_of_a_liar(cluster: Cluster) -> None:
    delivered = start_upgraded_cluster(cluster, "0.2.0")
    exchange = Exchange(cluster)
    store_legacy_index(exchange, 0, 0)
    for engine_id in (1, 2):
        exchange.cluster.remove_engine_directory(engine_id)
    assert_engines_wait(exchange, 1, 2)
    for engine_id in (1, 2):
        store_legacy_index(exchange, engine_id, LAST_LEGACY_INDEXES["0.2.0"])
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(1, 2)
    assert exchange.read_output(0) == delivered


@pytest.mark.parametrize("transport", ["shm"])
def test_replay_waits_for_a_legacy_index_that_no_file_has(cluster: Cluster) -> None:
    delivered = start_upgraded_cluster(cluster, "0.3.0-after-snapshot")
    exchange = Exchange(cluster)
    delete_output(exchange, *REPLICA_IDS)
    close_day_and_wipe_engines(exchange)
    assert_engines_wait(exchange, *REPLICA_IDS)
    for engine_id in REPLICA_IDS:
        store_legacy_index(exchange, engine_id, 20)
    assert read_firm_output(exchange) == delivered


@pytest.mark.parametrize("transport", ["shm"])
def test_wiped_engine_ignores_a_legacy_index_while_a_peer_is_down(cluster: Cluster) -> None:
    start_upgraded_cluster(cluster, "0.2.0")
    exchange = Exchange(cluster)
    store_legacy_index(exchange, 0, 0)
    exchange.cluster.remove_engine_directory(1)
    exchange.start_engines(0)
    exchange.wait_for_equal_states(0)
    exchange.start_engines(1)
    wait_for_legacy_event(exchange, 1)
    assert exchange.read_report(1)["applied_index"] == 0


@pytest.mark.parametrize("transport", ["shm"])
def test_restarted_engines_keep_a_stated_legacy_index(cluster: Cluster) -> None:
    delivered = start_upgraded_cluster(cluster, "0.2.0")
    exchange = Exchange(cluster)
    for engine_id in REPLICA_IDS:
        exchange.cluster.remove_engine_directory(engine_id)
    assert_engines_wait(exchange, *REPLICA_IDS)
    for engine_id in (0, 1):
        store_legacy_index(exchange, engine_id, LAST_LEGACY_INDEXES["0.2.0"])
    assert read_firm_output(exchange) == delivered
    cluster.read_output("halt")
    assert read_firm_output(exchange) == delivered


def close_day_and_wipe_engines(exchange: Exchange, has_single_copy: bool = False) -> None:
    """With `has_single_copy`, only engine 2 has the early output, and must report that."""
    exchange.start_engines(*REPLICA_IDS)
    if has_single_copy:
        wait_until(lambda: "engine-2: no other engine has" in exchange.cluster.run_command(
            "wait-healthy", "--timeout", 0.5).stderr, "wait-healthy names the only copy")
        wait_for_states(exchange.cluster, "running", "running", "lagging")
    else:
        exchange.cluster.wait_until_healthy()
    exchange.cluster.read_output("close-day")
    exchange.stop_engines(*REPLICA_IDS)
    for engine_id in REPLICA_IDS:
        exchange.cluster.remove_engine_directory(engine_id)


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("is_third_lying", [False, True])
def test_engines_without_early_output_do_not_outvote_the_third(cluster: Cluster,
                                                               is_third_lying: bool) -> None:
    delivered = start_upgraded_cluster(cluster, "0.3.0-after-snapshot")
    exchange = Exchange(cluster)
    delete_output(exchange, 0, 1)
    if is_third_lying:
        store_legacy_index(exchange, 2, 0)
    close_day_and_wipe_engines(exchange, has_single_copy=True)
    assert_engines_wait(exchange, *REPLICA_IDS)
    for engine_id in REPLICA_IDS:
        store_legacy_index(exchange, engine_id, 20)
    # Alone, an engine cannot fetch a peer's snapshot in place of its replay.
    for engine_id in (0, 1):
        exchange.start_engines(engine_id)
        exchange.wait_for_equal_states(engine_id)
        exchange.stop_engines(engine_id)
    assert read_firm_output(exchange) == delivered


@pytest.mark.parametrize("transport", ["shm"])
def test_wiped_engines_keep_uncertified_output_if_one_replays_first(cluster: Cluster) -> None:
    delivered = start_upgraded_cluster(cluster, "0.3.0-after-snapshot")
    exchange = Exchange(cluster)
    delete_output(exchange, 0, 1)
    close_day_and_wipe_engines(exchange, has_single_copy=True)
    assert_engines_wait(exchange, *REPLICA_IDS)
    for engine_id in REPLICA_IDS:
        store_legacy_index(exchange, engine_id, 20)
    exchange.start_engines(0)
    exchange.wait_for_equal_states(0)
    exchange.start_engines(1, 2)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    assert exchange.read_output(0) == delivered


def accept_unchecked_build(exchange: Exchange) -> None:
    """Starts and stops all engines, which must apply nothing before the command."""
    exchange.start_engines(*REPLICA_IDS)
    for engine in exchange.engines.values():
        wait_until(lambda: "names no build" in engine.read_stderr(), "the engine gives its reason")
    assert [exchange.read_report(index)["applied_index"] for index in REPLICA_IDS] == [0] * 3
    match = re.search(r"accept-build DIR (\w{64})", exchange.engines[0].read_stderr())
    assert match
    exchange.stop_engines(*REPLICA_IDS)
    exchange.cluster.read_output("accept-build", match[1])


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize(("version", "closes_day"), [
    *((version, True) for version in VERSIONS), ("0.2.0", False),
    ("0.3.0", False)])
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
    result = cluster.run_command("init", "--from-cluster", predecessor, "--from-archive",
                                 tmp_path / "copy")
    assert result.returncode == 0 and "the copy has no certified snapshot" in result.stderr
    cluster.start_nodes(*NODES)
    exchange = Exchange(cluster)
    if not closes_day:
        accept_unchecked_build(exchange)
        assert_engines_wait(exchange, *REPLICA_IDS)
        for engine_id in REPLICA_IDS:
            store_legacy_index(exchange, engine_id, LAST_LEGACY_INDEXES[version])
    assert read_firm_output(exchange) == delivered


@pytest.mark.parametrize("transport", ["shm"])
def test_new_cluster_has_the_current_rules_before_an_engines_first_start(cluster: Cluster) -> None:
    cluster.start()
    # Release 0.3.0 accepted a stock of two words.
    order = format_enter_order(1, "AC ME").hex()
    assert cluster.run_command("submit", "--firm", 0, "--hex", stdin=order).returncode == 0
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    report = exchange.wait_for_equal_states(*REPLICA_IDS)
    assert (report["accepted"], report["rejected"]) == (0, 1)
