"""`promote`, unplanned and planned."""

import itertools
import json
import re
import shutil
import signal
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import pytest

from harness.audit import SMALL_SEGMENTS, assert_failure, commit_mixed_orders, read_entries
from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.engines import start_engines, wait_for_states
from harness.exchange import Exchange, read_driver_results
from harness.gateway import Connection, Gateway, format_login
from harness.load import Load
from harness.market import Market
from harness.process import Process
from harness.standby import (copy_client_files, create_copy, promote_site, read_report,
                             start_standby, wait_until_copied)
from harness.storage import flip_bit
from harness.waiting import TIMEOUT_SECONDS, wait_until

ONLY_SHM = pytest.mark.parametrize("transport", ["shm"])
ONLY_NETWORK = pytest.mark.parametrize("transport", ["network"])
PLANNED = ("--planned", "--timeout", TIMEOUT_SECONDS)


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path.relative_to(directory): path.read_bytes()
            for path in directory.rglob("*") if path.is_file()}


def assert_site_is_fenced(cluster: Cluster) -> None:
    assert_failure(cluster.run_command("resume"), 2, "ended this site's log")
    result = cluster.run_command("submit", "--firm", 4, stdin="order\n")
    assert json.loads(result.stdout)["reason"].startswith("halted"), result
    wait_until(lambda: "The halt is terminal" in cluster.run_command("status").stdout,
               "`status` shows the terminal halt")


def commit_fills(exchange: Exchange) -> None:
    driver = exchange.start_driver("--firms", 2, "--rate", 2000, "--duration", 0.2)
    assert read_driver_results(driver)["fills"] > 0


@ONLY_SHM
def test_a_promoted_directory_continues_the_copy_and_keeps_the_old_files(cluster: Cluster,
                                                                         tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    commit_mixed_orders(cluster, 5)
    wait_until_copied(cluster, standby)
    assert_failure(cluster.run_command("promote", "--standby", copy), 2, "is running")
    cluster.kill_nodes(*NODES)
    assert_failure(cluster.run_command("promote", "--standby", copy), 1, "stop it first")
    assert_failure(
        cluster.run_command("promote", "--standby", cluster.get_data_directory("replica-0")), 2,
        "not a standby's copy")
    standby.kill()
    copied_files, old_files = read_files(copy), read_files(cluster.directory / "replica-1")

    assert "with a higher index is lost" in promote_site(cluster, cluster.directory, copy)
    generation = cluster.read_config()["generation"]
    assert read_files(cluster.directory / f"before-generation-{generation}/replica-1") == old_files
    *sealed_segments, last_segment = sorted((copy / "segments").iterdir())
    assert {path.stat().st_nlink for path in sealed_segments[:-1]} == {4}
    assert last_segment.stat().st_nlink == 1
    cluster.start_nodes(*NODES)
    commit_mixed_orders(cluster, 2)
    cluster.check_promises()
    cluster.read_output("verify")
    assert read_files(copy) == copied_files

    cluster.stop_nodes(*NODES)
    assert "already promoted" in promote_site(cluster, cluster.directory, copy)
    assert cluster.read_config()["generation"] == generation
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    assert read_entries(cluster, "--archive", create_copy(cluster, copy)) == cluster.read_log(1)


@ONLY_SHM
def test_a_replica_that_continues_a_linked_segment_changes_no_other_copy(cluster: Cluster,
                                                                         tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 5)
    copy = create_copy(cluster, tmp_path / "copy")
    cluster.cut_power(*NODES)
    copied_files = read_files(copy)
    promote_site(cluster, cluster.directory, copy)
    directory = cluster.get_data_directory("replica-2")
    shutil.rmtree(directory / "checkpoints")
    for path in sorted((directory / "segments").glob("*.segment"))[1:]:
        path.unlink()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    commit_mixed_orders(cluster, 1)
    cluster.check_promises()
    assert read_files(copy) == copied_files


@ONLY_SHM
def test_a_damaged_last_segment_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    commit_mixed_orders(cluster, 2)
    copy = create_copy(cluster, tmp_path / "copy")
    flip_bit(max((copy / "segments").iterdir()), 4096 + 200)
    site = copy_client_files(cluster.directory, tmp_path / "second-site")
    files = read_files(site)
    assert_failure(cluster.run_command("promote", "--standby", copy, directory=site), 2, "damaged")
    assert read_files(site) == files | {Path("promotion.lock"): b""}


@ONLY_SHM
def test_a_killed_promote_can_be_repeated(cluster: Cluster, tmp_path: Path) -> None:
    """Each run is killed a few operations later than the last, and continues from its files."""
    def list_fatal_operations() -> Iterator[int]:
        for operation in itertools.count(1, 40):
            yield operation
            # Without cluster.toml, a run has only the remaining renames to do.
            yield from itertools.takewhile(
                lambda _: not (cluster.directory / "cluster.toml").exists(), itertools.count(1))

    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster, 2)
    copy = create_copy(cluster, tmp_path / "copy")
    cluster.cut_power(*NODES)
    old_files = read_files(cluster.directory / "replica-0")
    old_keys = read_files(cluster.directory / "keys")
    for fatal_operation in list_fatal_operations():
        cluster.command_prefix = ["env", f"LD_PRELOAD={cluster.bin_directory}/kill_at_operation.so",
                                  f"SLOTLOG_FATAL_OPERATION={fatal_operation}"]
        process = cluster.start_command("promote", "--standby", copy)
        cluster.command_prefix = []
        if process.wait_for_exit() == 0:
            break
        assert process.wait_for_exit() == -signal.SIGKILL, process.read_stderr()
    assert "already promoted" in process.read_stderr()
    old_directory = cluster.directory / f"before-generation-{cluster.read_config()['generation']}"
    assert read_files(old_directory / "replica-0") == old_files
    assert read_files(old_directory / "keys") == old_keys
    cluster.start_nodes(*NODES)
    commit_mixed_orders(cluster, 1)
    cluster.check_promises()


@ONLY_NETWORK
def test_a_planned_promotion_and_its_fail_back_lose_no_order(cluster: Cluster,
                                                             tmp_path: Path) -> None:
    cluster.start()
    first_site = cluster.directory
    second_site = copy_client_files(first_site, tmp_path / "second-site")
    load = Load(cluster, (5,))
    load.wait_for_commits()
    copy = create_copy(cluster, tmp_path / "copy")
    assert_failure(cluster.run_command("promote", "--standby", copy, *PLANNED, "--hosts", "a,b",
                                       directory=second_site), 2, "hosts")
    load.wait_for_commits()
    assert "No order is lost" in promote_site(cluster, second_site, copy, *PLANNED)
    for submitter in load.submitters:
        submitter.abort()
    assert_site_is_fenced(cluster)
    cluster.stop_nodes(*NODES)
    cluster.start_nodes(*NODES)
    assert_site_is_fenced(cluster)
    cluster.cut_power(*NODES)
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    assert_site_is_fenced(cluster)
    cluster.stop_nodes(*NODES)

    cluster.directory = second_site
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    assert cluster.get_replica_status(0)["terminal_halt"] is False
    cluster.read_output("resume")
    commit_mixed_orders(cluster, 1)
    cluster.check_promises()

    shutil.copy(second_site / "cluster.toml", first_site)
    assert "No order is lost" in promote_site(cluster, first_site, copy, *PLANNED)
    assert_site_is_fenced(cluster)
    cluster.stop_nodes(*NODES)
    cluster.directory = first_site
    cluster.start_nodes(*NODES)
    cluster.read_output("resume")
    commit_mixed_orders(cluster, 1)
    cluster.check_promises()


@ONLY_NETWORK
def test_a_site_is_promoted_again_from_the_copy_of_its_first_promotion(cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    cluster.start()
    commit_mixed_orders(cluster, 1)
    first_site = cluster.directory
    second_site = copy_client_files(first_site, tmp_path / "second-site")
    copies = {site: create_copy(cluster, tmp_path / f"{site.name}-copy")
              for site in (first_site, second_site)}
    for site in (second_site, first_site, second_site):
        shutil.copy(cluster.directory / "cluster.toml", site)
        assert "No order is lost" in promote_site(cluster, site, copies[site], *PLANNED)
        cluster.stop_nodes(*NODES)
        cluster.directory = site
        cluster.start_nodes(*NODES)
        cluster.read_output("resume")
        commit_mixed_orders(cluster, 1)
    cluster.check_promises()

    cluster.cut_power(*NODES)
    cluster.read_output("recover", "--confirm")
    assert "already promoted" in promote_site(cluster, second_site, copies[second_site])


@ONLY_NETWORK
def test_a_planned_promotion_keeps_the_output_and_ends_halted_orders(cluster: Cluster,
                                                                     tmp_path: Path) -> None:
    cluster.start(disconnect_timeout_us=0)
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    wait_until(lambda: read_report(standby).get("restorable"), "the copy is restorable")
    assert standby.terminate() == 0
    commit_fills(exchange)
    delivered = exchange.read_output(0)
    site = copy_client_files(cluster.directory, tmp_path / "second-site")
    stderr = promote_site(cluster, site, copy, *PLANNED, "--hosts",
                          "127.0.0.1,127.0.0.2,127.0.0.3", "--colocate-memnodes")
    assert "The engines start from snapshot" in stderr and "warning" not in stderr
    # The copy, and three engines and their bundles.
    assert {path.stat().st_nlink for path in (copy / "engine").rglob("*.output")} == {7}
    assert_site_is_fenced(cluster)
    exchange.stop_engines(*REPLICA_IDS)
    cluster.stop_nodes(*NODES)

    cluster.directory = site
    cluster.start_nodes(*NODES)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    assert exchange.read_output(0).startswith(delivered)
    cluster.read_output("resume")
    commit_fills(exchange)


@ONLY_NETWORK
def test_a_planned_promotion_covers_a_market(cluster: Cluster, tmp_path: Path) -> None:
    market, copy = Market(cluster), tmp_path / "copy"
    market.start(2)
    site = copy_client_files(cluster.directory, tmp_path / "second-site", 2)
    assert market.submit_order(0, 0) and market.submit_order(1, 0)
    standby = start_standby(cluster, copy)
    wait_until(lambda: {json.loads(line)["partition"]
                        for line in standby.read_stdout().split("\n")[:-1]
                        if json.loads(line)["durable_index"]} == {0, 1}, "both copies have entries")
    assert standby.terminate() == 0
    assert market.submit_order(1, 0)
    assert promote_site(cluster, site, copy, *PLANNED).count("No order is lost") == 2
    assert not market.submit_order(0, 0) and not market.submit_order(1, 0)
    market.stop_partitions(0, 1)

    cluster.directory = site
    market.start_partitions(0, 1)
    cluster.read_output("resume")
    for partition in (0, 1):
        assert market.submit_order(partition, 0)
        entry_types = [entry["type"] for entry in market.read_log(partition)]
        assert entry_types.count("order") == 2 + partition


@ONLY_SHM
@pytest.mark.parametrize("command", ["promote", "init"])
def test_a_copy_that_missed_a_key_move_starts_halted(cluster: Cluster, tmp_path: Path,
                                                     command: str) -> None:
    market, copy, site = Market(cluster), tmp_path / "copy", tmp_path / "second-site"

    def copy_partition(partition: int) -> None:
        index = market.read_log(partition)[-1]["index"]
        standby = start_standby(cluster, copy / str(partition), "--partition", partition)
        wait_until(lambda: read_report(standby).get("durable_index", 0) >= index,
                   f"the copy has index {index}")
        assert standby.terminate() == 0

    market.start(2)
    assert market.read_json("routes", "ACME")["routes"] == {"ACME": 1}
    assert market.submit_order(1, 0)
    copy_partition(1)
    cluster.read_output("move-keys", "ACME", "--to", 0)
    for step in ("halt", "close-day", "resume"):
        cluster.read_output(step)
    market.stop_partitions(1)
    if command == "promote":
        copy_partition(0)
        market.stop_partitions(0)
        copy_client_files(cluster.directory, site, 2)
        # The halt needs no operator's key.
        key_path = (site / "keys" / "operator-0.key").rename(tmp_path / "operator-0.key")
        report = promote_site(cluster, site, copy / "{partition}")
        key_path.rename(site / "keys" / "operator-0.key")
    else:
        result = cluster.run_command("init", "--from-cluster", cluster.directory, "--partition", 1,
                                     "--from-archive", copy / "1", "--colocate-memnodes",
                                     "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", directory=site)
        assert result.returncode == 0, result
        report = result.stderr
        market.stop_partitions(0)
        for node in NODES:
            (cluster.directory / node).rename(site / node)

    cluster.directory = site
    market.start_partitions(0, 1)
    assert market.submit_order(0, 0) and not market.submit_order(1, 0)
    assert report.count("starts halted") == 1
    assert_failure(cluster.run_command("resume"), 2, "partition 1 has missed a close")
    cluster.read_output("close-day")
    cluster.read_output("resume")
    for partition in (0, 1):
        routes = market.read_json("routes", "ACME", "--partition", partition)
        assert (routes["day"], routes["routes"]) == (2, {"ACME": 0})
        assert market.submit_order(partition, 0)


@ONLY_SHM
def test_an_old_session_name_is_accepted_up_to_its_first_void_sequence(cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    cluster.start()
    engines = start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, *["running"] * 3)
    gateway = Gateway(cluster, "--idle-timeout", TIMEOUT_SECONDS)
    connection = gateway.request_login(0)
    old_name, _ = connection.read_acceptance()
    connection.send_orders(b"first", b"second")
    assert connection.read_messages(2) == [b"first", b"second"]
    copy = create_copy(cluster, tmp_path / "copy")
    connection.send_orders(b"void")
    assert connection.read_messages(1) == [b"void"]
    connection.close()
    for engine in engines:
        engine.kill()
    cluster.kill_nodes(*cluster.nodes)

    promote_site(cluster, cluster.directory, copy, "--discard-later-entries")
    cluster.start_nodes(*NODES)
    start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, *["running"] * 3)
    gateway.port = 0
    gateway.start()
    connection = gateway.request_login(0, 3, old_name)
    new_name, sequence = connection.read_acceptance()
    assert new_name != old_name and sequence == 3
    connection.send_orders(b"third")
    assert connection.read_messages(1) == [b"third"]
    connection.close()
    assert gateway.request_login(0, 4, old_name).read_disconnection() == (
        "S", f"a promotion has made message 3 void, and the session is {new_name}")
    assert gateway.request_login(0, 0, old_name).read_disconnection()[0] == "S"
    for sequence in (1, 2):
        connection = gateway.request_login(0, sequence, old_name)
        assert connection.read_acceptance() == (new_name, sequence)
        expected = [b"first", b"second", b"third"][sequence - 1:]
        assert connection.read_messages(len(expected)) == expected
        connection.close()


@ONLY_NETWORK
def test_a_planned_promotion_halts_nothing_without_two_engines(cluster: Cluster,
                                                               tmp_path: Path) -> None:
    cluster.start()
    engines = start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, *["running"] * 3)
    cluster.read_output("snapshot")
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    wait_until(lambda: read_report(standby).get("snapshot_index"), "the copy has a snapshot")
    assert standby.terminate() == 0
    for engine in engines[1:]:
        engine.kill()
    site = copy_client_files(cluster.directory, tmp_path / "second-site")
    result = cluster.run_command("promote", "--standby", copy, "--planned", "--timeout", 2,
                                 directory=site)
    assert result.returncode == 1, result
    cluster.commit_orders(1)
    assert cluster.get_replica_status(0)["trading"] == "open"


@ONLY_NETWORK
def test_one_command_starts_a_site_and_a_fail_back_reuses_the_old_files(cluster: Cluster,
                                                                        tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    engines = start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, *["running"] * 3)
    gateway = Gateway(cluster, "--idle-timeout", TIMEOUT_SECONDS)
    connection = gateway.request_login(0)
    session, _ = connection.read_acceptance()
    messages = [b"first site"]
    connection.send_orders(*messages)
    assert connection.read_messages(1) == messages
    connection.close()

    def start_site(directory: Path, copy: Path) -> Process:
        """The firm resumes its session there with the first site's name, and sends an order."""
        process = cluster.start_command(
            "promote", "--standby", copy, *PLANNED, "--up", "--log-directory", directory / "logs",
            "--engine", cluster.bin_directory / "scripted_engine",
            f"--gateway=--port 0 --workers 1 --idle-timeout {TIMEOUT_SECONDS}", directory=directory)
        wait_until(lambda: process.read_stdout() or not process.is_running(), "the site is ready")
        assert process.read_stdout() == "ready\n", process.read_stderr()
        assert_site_is_fenced(cluster)
        cluster.directory = directory
        cluster.read_output("resume")
        log = directory / "logs" / "gateway-0.log"
        wait_until(lambda: re.search(r"ready \S+\n", log.read_text()), "the gateway listens")
        connection = Connection(int(re.findall(r"ready \S+:(\d+)", log.read_text())[0]))
        connection.socket.sendall(format_login(*gateway.get_credentials(0), len(messages), session))
        assert connection.read_acceptance()[1] == len(messages)
        messages.append(directory.name.encode())
        connection.send_orders(messages[-1])
        assert connection.read_messages(2) == messages[-2:]
        connection.close()
        return process

    first_site = cluster.directory
    second_site = copy_client_files(first_site, tmp_path / "second-site")
    second_process = start_site(second_site, create_copy(cluster, tmp_path / "copy"))
    for engine in engines:
        engine.kill()
    cluster.kill_nodes(*cluster.nodes)

    copy = tmp_path / "first-copy"
    assert_failure(cluster.run_command("standby", "--output", copy, "--from-replica", 0,
                                       directory=first_site), 2, "of the promoted site")
    shutil.copy(second_site / "cluster.toml", first_site)
    standby = start_standby(cluster, copy, "--from-replica", 0, directory=first_site)
    last_kept_index = cluster.read_config()["generation_first_indexes"][-1] - 1
    wait_until(lambda: read_report(standby).get("snapshot_index"), "the copy has the output")
    assert standby.terminate() == 0
    [seed_time] = re.findall(rf"(\S+) info .*copied the log through index {last_kept_index} ",
                             standby.read_stderr())
    output_path = min((copy / "engine").rglob("*.output"))
    assert output_path.stat().st_mtime <= datetime.fromisoformat(seed_time).timestamp()

    first_process = start_site(first_site, copy)
    assert second_process.terminate() == 0
    cluster.read_output("verify")
    assert first_process.terminate() == 0


@ONLY_NETWORK
def test_a_partition_that_the_second_site_lacks_is_reported(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    cluster.start()
    site = copy_client_files(cluster.directory, tmp_path / "second-site")
    cluster.read_output("add-partition", "--partition", 1)
    submitter = cluster.start_submitter(0, "--partition", 0)
    submitter.send_orders(1)
    assert submitter.finish() == 0
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy, directory=site)
    index = cluster.get_last_acknowledged_index()
    wait_until(lambda: read_report(standby).get("durable_index", 0) >= index, "the copy has it all")
    assert standby.terminate() == 0
    assert_failure(cluster.run_command("promote", "--standby", copy, *PLANNED, directory=site), 2,
                   "partition 1")
    assert cluster.run_command("submit", "--partition", 0, "--firm", 0,
                               stdin="order\n").returncode == 0
    cluster.stop_nodes(*NODES)
    assert_failure(cluster.run_command("promote", "--standby", copy, directory=site), 2,
                   "the log names 2 partitions")
    assert "the log names 2 partitions" in promote_site(cluster, site, copy,
                                                        "--omit-missing-partitions")
