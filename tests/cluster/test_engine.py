"""The three matching engines stay equal, and the firms get their whole output, through faults."""

import itertools
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.administration import copy_credentials, prepare_replacement
from harness.adversary import move_leadership, start_with_adversary
from harness.cluster import FIRM_COUNT, NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.exchange import Exchange
from harness.ouch import format_enter_order
from harness.storage import back_up_replica, flip_bit, wait_until_durable
from harness.waiting import wait_until

ONLY_SHM = pytest.mark.parametrize("transport", ["shm"])
RETENTION = {"retention_bytes": 16 << 10, "segment_bytes": 16 << 10,
             "checkpoint_interval_bytes": 8 << 10}


def get_snapshot_interval(cluster: Cluster) -> int:
    """Gives five snapshots per second of trading."""
    return round(cluster.stream_rate / 5)


@pytest.fixture
def exchange(cluster: Cluster) -> Iterator[Exchange]:
    exchange = Exchange(cluster, "--snapshot-interval", get_snapshot_interval(cluster))
    yield exchange
    exchange.stop_engines(*exchange.engines)


def start_exchange(exchange: Exchange, **settings: object) -> None:
    exchange.cluster.start(**settings)
    exchange.start_engines(*REPLICA_IDS)


def wait_until_trimmed(cluster: Cluster, index: int, *replica_ids: int) -> None:
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["first_index"] > index
                           for replica_id in replica_ids),
               f"replicas {replica_ids} have trimmed index {index}")


def list_snapshots(exchange: Exchange, engine_id: int) -> list[Path]:
    """Omits snapshot 0, which is only the format marker."""
    return sorted(exchange.get_directory(engine_id).glob("snapshots/*.snapshot"))[1:]


@pytest.mark.smoke
@pytest.mark.parametrize("transport, pair_path", [("shm", "signed"), ("network", "unsigned")])
def test_leader_host_and_a_memory_node_killed(cluster: Cluster, exchange: Exchange,
                                              pair_path: str) -> None:
    start_exchange(exchange, pair_path=pair_path)
    with exchange.run_checked_trading():
        leader_id = cluster.find_leader()
        cluster.kill_nodes(f"replica-{leader_id}", "memnode-1")
        exchange.kill_engines(leader_id)
        exchange.wait_for_snapshot(*exchange.engines)
        exchange.start_host(leader_id)
    assert exchange.read_report(leader_id)["restored_index"] > 0


def test_each_replica_and_engine_stopped_in_turn(cluster: Cluster, exchange: Exchange) -> None:
    start_exchange(exchange)
    with exchange.run_checked_trading():
        for host_id in REPLICA_IDS:
            for process in (cluster.nodes[f"replica-{host_id}"], exchange.engines[host_id]):
                process.pause()
                exchange.wait_for_snapshot(*(set(REPLICA_IDS) - {host_id}))
                process.resume()
                exchange.wait_for_snapshot(*REPLICA_IDS)


@ONLY_SHM
def test_two_replicas_killed(cluster: Cluster, exchange: Exchange) -> None:
    start_exchange(exchange)
    with exchange.run_checked_trading():
        cluster.kill_nodes(*REPLICAS[:2])
        wait_until(lambda: not cluster.get_status()["available"], "the cluster is unavailable")
        cluster.start_nodes(*REPLICAS[:2])


def test_every_process_killed_after_the_log_was_trimmed(cluster: Cluster,
                                                        exchange: Exchange) -> None:
    start_exchange(exchange, **RETENTION)
    with exchange.run_checked_trading():
        wait_until_trimmed(cluster, 1, *REPLICA_IDS)
        exchange.kill_engines(*REPLICA_IDS)
        cluster.kill_nodes(*NODES)
        exchange.start_engines(*REPLICA_IDS)
        cluster.start_nodes(*NODES)
    assert all(exchange.read_report(engine_id)["restored_index"] > 0 for engine_id in REPLICA_IDS)


def test_host_wiped_after_the_log_was_trimmed(cluster: Cluster, exchange: Exchange) -> None:
    start_exchange(exchange, **RETENTION)
    with exchange.run_checked_trading():
        exchange.wipe_host(1)
        wait_until_trimmed(cluster, exchange.read_report(0)["applied_index"], 0, 2)
        exchange.start_host(1)
        exchange.wait_for_snapshot(*REPLICA_IDS)
        # The firms now depend on the restored engine.
        exchange.kill_engines(0)
        exchange.wait_for_snapshot(1, 2)
        exchange.start_engines(0)
    assert exchange.read_report(1)["fetched_snapshots"] > 0


@ONLY_SHM
def test_log_is_not_trimmed_above_the_snapshots_of_a_dead_engine(cluster: Cluster,
                                                                 exchange: Exchange) -> None:
    start_exchange(exchange, **RETENTION)
    with exchange.run_checked_trading():
        exchange.kill_engines(2)
        snapshot_index = int(list_snapshots(exchange, 2)[-1].stem)
        wait_until_trimmed(cluster, 2 * snapshot_index, 0, 1)
        assert cluster.get_replica_status(2)["first_index"] <= snapshot_index
        exchange.start_engines(2)
        wait_until_trimmed(cluster, snapshot_index, 2)


def test_engine_replays_from_its_peers_what_its_replica_has_trimmed(cluster: Cluster) -> None:
    """Replica 2 trims without limit, because its engine has never run."""
    exchange = Exchange(cluster)
    cluster.start(**RETENTION)
    exchange.start_engines(0, 1)
    exchange.wait_for_equal_states(0, 1)
    cluster.commit_orders(1000)
    wait_until_trimmed(cluster, 1, 2)
    exchange.start_engines(2)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    cluster.kill_nodes("replica-0")
    cluster.commit_orders(10)
    assert exchange.wait_for_equal_states(2, 1)["snapshot_index"] == 0


def test_damaged_snapshots_are_repaired_from_a_peer(cluster: Cluster, exchange: Exchange) -> None:
    start_exchange(exchange, **RETENTION)
    with exchange.run_checked_trading():
        wait_until_trimmed(cluster, 1, 0)
        exchange.stop_engines(0)
        paths = list_snapshots(exchange, 0)
        for path in paths:
            flip_bit(path, path.stat().st_size - 1)
        exchange.start_engines(0)
    report = exchange.read_report(0)
    assert report["damaged_snapshots"] == len(paths) and report["fetched_snapshots"] > 0


@ONLY_SHM
@pytest.mark.parametrize("behavior", ["equivocate", "alter-order", "false-timestamps",
                                      "false-acknowledgments", "random-slots"])
def test_leader_lies(cluster: Cluster, exchange: Exchange, behavior: str) -> None:
    cluster.initialize()
    adversary = start_with_adversary(cluster, 0, behavior, censored_firm=0)
    exchange.start_engines(*REPLICA_IDS)
    with exchange.run_checked_trading(engine_ids=(1, 2)):
        move_leadership(cluster, (0,))
        adversary.send_signal(signal.SIGUSR1)
        wait_until(lambda: "injected" in adversary.read_stderr(), "the adversary misbehaves")
    exchange.wipe_host(0)
    exchange.start_host(0)
    exchange.wait_for_equal_states(1, 2, 0)


@ONLY_SHM
def test_recovery_that_cuts_the_log_voids_later_snapshots(cluster: Cluster,
                                                          exchange: Exchange) -> None:
    start_exchange(exchange)
    with exchange.run_checked_trading():
        pass
    wait_until_durable(cluster)
    backup = back_up_replica(cluster, "replica-1")
    with exchange.run_checked_trading():
        pass
    exchange.stop_engines(*REPLICA_IDS)
    cluster.stop_nodes(*reversed(NODES))
    for replica in REPLICAS:
        shutil.rmtree(cluster.get_data_directory(replica))
    shutil.copytree(backup, cluster.get_data_directory("replica-1"))

    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    exchange.start_engines(*REPLICA_IDS)
    with exchange.run_checked_trading():
        assert "operator recovery" in exchange.engines[0].read_stderr()


@ONLY_SHM
def test_engines_continue_after_two_replicas_trimmed_without_them(cluster: Cluster) -> None:
    exchange = Exchange(cluster, "--snapshot-interval", 100)
    cluster.start(**RETENTION)
    exchange.start_engines(*REPLICA_IDS)
    cluster.commit_orders(150)
    exchange.wait_for_value("snapshot_index", 100, *REPLICA_IDS)
    exchange.stop_engines(1, 2)
    for engine_id in (1, 2):
        exchange.cluster.remove_engine_directory(engine_id)

    def is_trimmed() -> bool:
        cluster.commit_orders(50, payload_size=1000)
        return all(cluster.get_replica_status(host_id)["first_index"] > 200 for host_id in (1, 2))

    wait_until(is_trimmed, "replicas 1 and 2 have trimmed index 200")
    exchange.start_engines(1, 2)
    exchange.wait_for_equal_states(*REPLICA_IDS)


@ONLY_SHM
def test_engine_without_its_next_entry_is_shown_as_lagging(cluster: Cluster) -> None:
    cluster.start(**RETENTION)

    def is_trimmed() -> bool:
        cluster.commit_orders(50, payload_size=1000)
        return all(cluster.get_replica_status(host_id)["first_index"] > 1
                   for host_id in REPLICA_IDS)

    wait_until(is_trimmed, "the replicas have trimmed index 1")
    exchange = Exchange(cluster)
    exchange.start_engines(0)
    wait_until(lambda: "has trimmed index 1" in exchange.engines[0].read_stderr(),
               "engine-0 waits for index 1")
    states = {cluster.get_status()["engines"][0]["state"] for _ in range(20)}
    assert states - {"unknown"} == {"lagging"}
    exchange.stop_engines(0)
    wait_until(lambda: cluster.get_status()["engines"][0]["state"] == "unreachable",
               "the stopped engine-0 is unreachable")


@pytest.mark.parametrize("transport, host_groups, damages_index_file", [
    ("shm", [(0,), (1,), (2,)], False), ("network", [(0,), (1,), (2,)], False),
    ("shm", [(1,), (0,)], True), ("shm", [(0, 1)], False), ("network", [(0, 1)], False)])
def test_output_survives_the_loss_of_engine_files(cluster: Cluster,
                                                  host_groups: list[tuple[int, ...]],
                                                  damages_index_file: bool) -> None:
    exchange = Exchange(cluster, "--snapshot-interval", 2000)
    start_exchange(exchange, **RETENTION)
    submitter = cluster.start_submitter(0)
    tokens = itertools.count(1)

    def is_trimmed() -> bool:
        submitter.send_payloads([format_enter_order(next(tokens)) for _ in range(500)])
        submitter.wait_for_outcomes()
        exchange.wait_for_equal_states(*REPLICA_IDS)
        return all(cluster.get_replica_status(replica_id)["first_index"] > 2000
                   for replica_id in REPLICA_IDS)

    wait_until(is_trimmed, "the replicas have trimmed index 2000")
    submitter.finish()
    exchange.wait_for_equal_states(*REPLICA_IDS)
    expected_output = exchange.read_output(0)
    if damages_index_file:
        min((exchange.get_directory(0) / "output").glob("*.index")).write_bytes(b"damaged")
    for host_ids in host_groups:
        exchange.stop_engines(*host_ids)
        for host_id in host_ids:
            exchange.cluster.remove_engine_directory(host_id)
        exchange.start_engines(*host_ids)
        exchange.wait_for_value("restored_index", 1, *host_ids)
        cluster.wait_until_healthy()
    assert exchange.read_output(0) == expected_output


@ONLY_SHM
def test_recovery_that_keeps_the_trimmed_log_keeps_its_snapshots(cluster: Cluster,
                                                                 exchange: Exchange) -> None:
    start_exchange(exchange, **RETENTION)
    with exchange.run_checked_trading():
        wait_until_trimmed(cluster, 1, 1)
    wait_until_durable(cluster)
    exchange.wipe_host(0)
    exchange.wipe_host(2)
    exchange.stop_engines(1)
    cluster.stop_nodes(*sorted(cluster.nodes, reverse=True))

    cluster.read_output("recover", "--confirm")
    # The wiped replicas start before their engines, and must not trim above the snapshot.
    assert all((exchange.get_directory(host_id) / "retain-from-index").read_text() == "1\n"
               for host_id in (0, 2))
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    exchange.start_engines(*REPLICA_IDS)
    with exchange.run_checked_trading():
        assert exchange.read_report(0)["fetched_snapshots"] > 0


@ONLY_SHM
def test_engines_with_new_keys_restore_the_snapshot_of_the_recovered_host(
        cluster: Cluster) -> None:
    exchange = Exchange(cluster, "--snapshot-interval", 100)
    start_exchange(exchange, **RETENTION)

    def is_trimmed() -> bool:
        cluster.commit_orders(50, payload_size=1000)
        return bool(cluster.get_replica_status(1)["first_index"] > 1)

    wait_until(is_trimmed, "replica 1 has trimmed index 1")
    wait_until_durable(cluster)
    for host_id in (0, 2):
        exchange.wipe_host(host_id)
    exchange.stop_engines(1)
    cluster.stop_nodes(*sorted(cluster.nodes, reverse=True))
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for host_id in (0, 2):
        cluster.read_output("rotate-key", f"engine-{host_id}")
    exchange.start_engines(*REPLICA_IDS)
    report = exchange.wait_for_equal_states(*REPLICA_IDS)
    assert report["fetched_snapshots"] > 0


@ONLY_SHM
def test_running_engine_fetches_a_deleted_output_segment(exchange: Exchange) -> None:
    start_exchange(exchange)
    with exchange.run_checked_trading():
        exchange.wait_for_snapshot(*REPLICA_IDS)
    engine_id = 0
    path = max(exchange.get_directory(engine_id).glob("output/*.index"))
    for suffix in (".index", ".output"):
        path.with_suffix(suffix).unlink()
    wait_until(path.exists, f"engine {engine_id} has fetched the segment")


@ONLY_SHM
def test_engines_keep_running_through_a_new_subscriber_key(cluster: Cluster,
                                                           exchange: Exchange) -> None:
    start_exchange(exchange)
    with exchange.run_checked_trading():
        cluster.read_output("rotate-key", "subscriber-0")


def test_every_host_is_replaced_while_the_same_firms_trade(cluster: Cluster,
                                                           exchange: Exchange) -> None:
    start_exchange(exchange, **RETENTION)
    with exchange.run_checked_trading():
        wait_until_trimmed(cluster, 1, *REPLICA_IDS)
        for host_id in REPLICA_IDS:
            exchange.kill_engines(host_id)
            cluster.kill_nodes(f"replica-{host_id}")
            exchange.cluster.remove_engine_directory(host_id)
            prepare_replacement(cluster, f"replica-{host_id}")
            exchange.start_host(host_id)
            cluster.read_output("wait-healthy", "--timeout", 55)
            exchange.wait_for_snapshot(*REPLICA_IDS)


@ONLY_SHM
def test_two_wiped_engines_with_new_keys_fetch_all_output(cluster: Cluster,
                                                          exchange: Exchange) -> None:
    start_exchange(exchange, **RETENTION)
    with exchange.run_checked_trading():
        wait_until_trimmed(cluster, 1, *REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    expected_output = exchange.read_output(0)
    exchange.stop_engines(*REPLICA_IDS)
    for engine_id in REPLICA_IDS:
        cluster.read_output("rotate-key", f"engine-{engine_id}")
    for engine_id in (0, 1):
        exchange.cluster.remove_engine_directory(engine_id)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    exchange.stop_engines(2)
    assert exchange.read_output(0)[:len(expected_output)] == expected_output


@ONLY_SHM
def test_output_access_follows_the_operators_commands(cluster: Cluster, exchange: Exchange) -> None:
    def read_output(firm: int, directory: Path) -> str:
        reader = cluster.start_process(
            "read-output", [cluster.bin_directory / "read_output", directory, firm])
        return reader.read_stdout() if reader.wait_for_exit() == 0 else reader.read_stderr()

    start_exchange(exchange, spare_firm_count=1)
    cluster.read_output("add-firm")
    firms = (1, 2, FIRM_COUNT)
    for firm in firms:
        submitter = cluster.start_submitter(firm)
        submitter.send_payloads([format_enter_order(1)])
        assert submitter.finish() == 0
    old_directory = copy_credentials(cluster)
    cluster.read_output("rotate-key", "firm-1")
    cluster.read_output("revoke-firm", "--firm", 2)
    # The restarted engines know the commands only from their snapshots.
    cluster.commit_orders(get_snapshot_interval(cluster))
    exchange.wait_for_value("snapshot_index", 1, *REPLICA_IDS)
    exchange.kill_engines(*REPLICA_IDS)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)

    assert ["type A" in read_output(firm, cluster.directory) for firm in firms] == [
        True, False, True]
    assert "two engines rejected" in read_output(1, old_directory)


def test_orders_of_a_dead_client_are_canceled(cluster: Cluster, exchange: Exchange) -> None:
    start_exchange(exchange, disconnect_timeout_us=2_000_000)
    submitter = cluster.start_submitter(firm=3)
    submitter.send_payloads(format_enter_order(token) for token in (1, 2, 2, 3))
    exchange.wait_for_value("accepted", 3, *REPLICA_IDS)
    submitter.abort()
    wait_until(lambda: cluster.read_log(0)[-1]["type"] == "session_disconnect",
               "the replicas log the disconnect")
    report = exchange.wait_for_equal_states(*REPLICA_IDS)
    assert (report["repeated_tokens"], report["open_orders"]) == (1, 0)


def test_quorum_tail_reads_the_log_with_any_replica_down(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(300)
    wait_until_durable(cluster)
    expected = cluster.read_output("tail", "--replica", 0, "--json")
    cluster.kill_nodes("replica-0")
    assert cluster.read_output("tail", "--quorum", "--json") == expected
    cluster.kill_nodes("replica-1")
    result = cluster.run_command("tail", "--quorum", "--timeout", 0.5)
    assert (result.returncode, result.stdout) == (1, "") and "replica-1" in result.stderr
