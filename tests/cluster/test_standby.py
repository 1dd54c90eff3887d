"""`standby`, and a new cluster from its copy."""

import json
import re
import shutil
import urllib.request
from pathlib import Path

import pytest

from harness.audit import (SMALL_SEGMENTS, assert_failure, commit_mixed_orders,
                           link_replica_to_fork, parse_entries, read_entries,
                           start_archiving_cluster, wait_until_trimmed)
from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.exchange import Exchange, read_driver_results
from harness.load import run_checked_load
from harness.proxy import delay_replicas
from harness.standby import (continue_at_second_site, copy_client_files, read_report,
                             start_standby, wait_until_copied)
from harness.storage import list_segments, wait_until_durable
from harness.waiting import wait_until

ONLY_SHM = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.smoke
def test_the_copy_survives_faults_of_a_replica_and_of_itself(cluster: Cluster,
                                                             tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    copy = tmp_path / "copy"
    (copy / "lost+found").mkdir(parents=True)
    standby = start_standby(cluster, copy)
    with run_checked_load(cluster, (1, 2)) as load:
        wait_until_copied(cluster, standby)
        assert_failure(cluster.run_command("standby", "--output", copy), 1, "already running")
        cluster.kill_nodes("replica-0")
        for torn_size in (0, 100):
            load.wait_for_commits()
            wait_until_copied(cluster, standby)
            assert read_entries(cluster, "--archive", copy)
            standby.kill()
            last_segment = max((copy / "segments").iterdir())
            last_segment.write_bytes(last_segment.read_bytes()[:-torn_size or None])
            standby = start_standby(cluster, copy)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    assert read_entries(cluster, "--archive", copy) == cluster.read_log(1)
    cluster.read_output("verify", "--archive", copy)


@ONLY_SHM
def test_the_lag_grows_without_two_replicas(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    standby = start_standby(cluster, tmp_path / "copy", "--metrics", "127.0.0.1:0")
    cluster.commit_orders(10)
    wait_until_copied(cluster, standby)
    cluster.stop_nodes("replica-0", "replica-2")
    wait_until(lambda: read_report(standby)["lag_seconds"] > 1, "the lag grows")
    [url] = re.findall(r"metrics at (\S+)", standby.read_stderr())
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        assert "\nslotlog_standby_connected_replicas 1\n" in response.read().decode()
    cluster.start_nodes("replica-0")
    wait_until(lambda: read_report(standby)["lag_seconds"] < 0.5, "the lag ends")
    assert read_report(standby)["lag_entries"] == 0


@ONLY_SHM
def test_one_replica_cannot_put_another_log_in_the_copy(cluster: Cluster, fork: Cluster,
                                                        tmp_path: Path) -> None:
    commit_mixed_orders(fork, 4)
    link_replica_to_fork(cluster, fork, tmp_path / "view")
    standby = start_standby(cluster, tmp_path / "copy", directory=tmp_path / "view")
    commit_mixed_orders(cluster, 2)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    assert read_entries(cluster, "--archive", tmp_path / "copy") == cluster.read_log(1)

    # Neither can two replicas continue it with another chain.
    commit_mixed_orders(fork, 1)
    standby = start_standby(fork, tmp_path / "copy")
    assert standby.wait_for_exit() == 1 and "does not continue" in standby.read_stderr()
    assert read_entries(cluster, "--archive", tmp_path / "copy") == cluster.read_log(1)


@pytest.mark.parametrize("transport", ["network"])
def test_the_log_crosses_the_network_once(cluster: Cluster, tmp_path: Path) -> None:
    """A link has 4/3 of the records' bytes, so three whole streams would have 4 times the log."""
    order_count, order_size = 4000, 4000
    cluster.start()
    cluster.commit_orders(order_count, payload_size=order_size)
    wait_until_durable(cluster)
    with delay_replicas(cluster, tmp_path / "site", 0.03) as proxies:
        standby = start_standby(cluster, tmp_path / "copy", directory=tmp_path / "site")
        wait_until_copied(cluster, standby)
        assert standby.terminate() == 0
    byte_count = sum(proxy.response_byte_count for proxy in proxies)
    assert 1 < byte_count / (order_count * order_size) < 3.9


@ONLY_SHM
def test_directories_of_others_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(1)
    data_directory = cluster.get_data_directory("replica-0")
    for path in (data_directory, data_directory / "segments", data_directory.parent):
        assert_failure(cluster.run_command("standby", "--output", path), 2, "not a standby's copy")
    shutil.copytree(data_directory / "segments", tmp_path / "copy" / "segments")
    other = tmp_path / "other"
    assert cluster.run_command("init", "--firms", 1, directory=other).returncode == 0
    assert_failure(cluster.run_command("standby", "--output", tmp_path / "copy", directory=other),
                   2, "another cluster")


@ONLY_SHM
def test_a_copy_with_entries_that_a_recovery_replaced_is_kept(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS | {"checkpoint_interval_bytes": 512 << 10})
    standby = start_standby(cluster, tmp_path / "copy")
    commit_mixed_orders(cluster, 3)
    wait_until_copied(cluster, standby)
    log = cluster.read_log(0)
    cluster.cut_power(*NODES)
    for replica_id in range(3):
        for path in list_segments(cluster, f"replica-{replica_id}")[1:]:
            path.unlink()
    cluster.read_output("recover", "--confirm")
    cluster.start_nodes(*NODES)
    assert standby.wait_for_exit() == 1
    assert_failure(cluster.run_command("standby", "--output", tmp_path / "copy"), 2,
                   "a recovery replaced")
    assert_failure(cluster.run_command("tail", "--archive", tmp_path / "copy"), 1,
                   "a recovery replaced")
    command = [cluster.program, "tail", "--archive", tmp_path / "copy", "--json"]
    tail = cluster.start_process("tail", [*command, "--ignore-later-recoveries"])
    assert tail.wait_for_exit() == 1 and "a recovery replaced" in tail.read_stderr()
    tail = cluster.start_process("tail-void", [*command, "--include-void"])
    assert tail.wait_for_exit() == 0 and parse_entries(tail.read_stdout()) == log


@pytest.mark.parametrize("transport", ["network"])
def test_a_fail_back_copy_is_not_compared_with_void_entries(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(1)
    first_site, second_copy, copy = cluster.directory, tmp_path / "second-copy", tmp_path / "copy"
    standby = start_standby(cluster, second_copy)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    cluster.commit_orders(1)
    cluster.stop_nodes(*NODES)

    cluster.directory = copy_client_files(first_site, tmp_path / "second-site")
    cluster.read_output("promote", "--standby", second_copy)
    cluster.start_nodes(*NODES)
    cluster.commit_orders(1)
    shutil.copy(cluster.directory / "cluster.toml", first_site)
    standby = start_standby(cluster, copy, "--from-replica", 0, directory=first_site)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    assert "equals replica-1" in cluster.read_output("verify", "--archive", copy)
    result = cluster.run_command("verify", "--archive", copy, directory=first_site)
    assert result.returncode == 0 and "no replica's log was available" in result.stdout, result


@ONLY_SHM
def test_one_key_serves_31_standbys_and_a_refusal_is_reported(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    cluster.start(subscriber_transport="network")
    cluster.stop_nodes("replica-0")
    cluster.commit_orders(1)
    for standby in [start_standby(cluster, tmp_path / f"copy-{number}") for number in range(31)]:
        wait_until_copied(cluster, standby)
    standby = start_standby(cluster, tmp_path / "refused")
    wait_until(lambda: "one key allows 31 readers" in standby.read_stderr(),
               "the standby reports the refusal")


def test_a_new_cluster_continues_the_copy(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    standby = start_standby(cluster, tmp_path / "copy")
    cluster.read_output("suspend-firm", "--firm", 4)
    commit_mixed_orders(cluster)
    wait_until_copied(cluster, standby)
    log, old_config = cluster.read_log(0), cluster.read_config()
    assert standby.terminate() == 0

    continue_at_second_site(cluster, tmp_path / "copy")
    assert cluster.read_config()["generation"] > old_config["generation"]
    assert cluster.read_config()["predecessor_generations"] == [old_config["generation"]]
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    assert cluster.read_log(2)[:len(log)] == log
    assert cluster.run_command("submit", "--firm", 4, "--timeout", 5, stdin="x\n").returncode == 1
    standby = start_standby(cluster, tmp_path / "copy")
    commit_mixed_orders(cluster, 2)
    cluster.check_promises()
    cluster.read_output("verify")
    wait_until_copied(cluster, standby)
    assert read_entries(cluster, "--archive", tmp_path / "copy") == cluster.read_log(0)


@pytest.mark.parametrize("transport", ["network"])
def test_a_new_cluster_on_hosts_needs_no_secret_of_a_client(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    cluster.start()
    standby = start_standby(cluster, tmp_path / "copy")
    cluster.commit_orders(10)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    client = tmp_path / "client"
    shutil.copytree(cluster.directory / "keys", client / "keys")
    (cluster.directory / "keys" / "firm-0.key").unlink()

    continue_at_second_site(cluster, tmp_path / "copy", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3",
                            "--colocate-memnodes")
    for node in NODES:
        cluster.start_nodes(
            node, directory=cluster.directory / "bundles" / f"host-127.0.0.{int(node[-1]) + 1}")
    shutil.copy(cluster.directory / "bundles" / "firm-0" / "cluster.toml", client)
    submitter = cluster.start_submitter(0, directory=client)
    submitter.send_orders(10)
    assert submitter.finish() == 0
    cluster.check_promises()


@pytest.mark.parametrize("adds_segments", [False, True])
def test_a_copy_of_a_trimmed_log_is_restorable(cluster: Cluster, tmp_path: Path,
                                               adds_segments: bool) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    wait_until_trimmed(cluster, 500)
    cluster.stop_nodes("replica-0")
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    wait_until(lambda: read_report(standby).get("restorable"), "the standby has fetched a table")
    cluster.start_nodes("replica-0")
    wait_until_trimmed(cluster, read_entries(cluster, "--archive", copy)[0]["index"])
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    assert "the copy omits the entries before index" in standby.read_stderr()
    if adds_segments:
        shutil.rmtree(copy / "checkpoints")
        assert_failure(cluster.run_command("init", "--from-cluster", cluster.directory,
                                           "--from-archive", copy, directory=tmp_path / "refused"),
                       2, "add the segments")
        assert not list((tmp_path / "refused").glob("*"))
        cluster.stop_nodes("replica-1")
        shutil.copytree(tmp_path / "archive" / "replica-1", copy / "segments", dirs_exist_ok=True)
    log = read_entries(cluster, "--archive", copy)
    assert ("engines cannot start" in continue_at_second_site(cluster, copy)) != adds_segments
    cluster.start_nodes(*NODES)
    cluster.commit_orders(10)
    assert cluster.read_log(1)[:len(log)] == log


@ONLY_SHM
def test_engines_replay_a_copy_without_snapshots(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(disconnect_timeout_us=0)
    standby = start_standby(cluster, tmp_path / "copy")
    exchange = Exchange(cluster, "--snapshot-interval", 200)
    exchange.start_engines(*REPLICA_IDS)
    read_driver_results(exchange.start_driver("--firms", 2, "--rate", 2000, "--duration", 0.2))
    delivered = exchange.read_output(0)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    exchange.stop_engines(*REPLICA_IDS)
    shutil.rmtree(tmp_path / "copy" / "engine")

    continue_at_second_site(cluster, tmp_path / "copy")
    cluster.start_nodes(*NODES)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    # An engine may fetch the snapshot that a faster one has recomputed.
    assert 0 in [exchange.read_report(engine_id)["restored_index"] for engine_id in REPLICA_IDS]
    assert exchange.read_output(0) == delivered


@ONLY_SHM
def test_a_standby_behind_the_retained_log_continues_from_the_archive(cluster: Cluster,
                                                                      tmp_path: Path) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    cluster.commit_orders(10)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    wait_until_trimmed(cluster, 500)
    assert_failure(cluster.run_command("standby", "--output", copy), 1, "copy the archived")
    cluster.stop_nodes("replica-0")
    for path in (*(tmp_path / "archive" / "replica-0").iterdir(),
                 *list_segments(cluster, "replica-0")):
        shutil.copy(path, copy / "segments")
    wait_until_copied(cluster, start_standby(cluster, copy))
    report = json.loads(cluster.read_output("verify", "--archive", copy, "--json"))
    assert report["first_index"] == 1 and report["last_index"] > 500
