"""The lag that a standby reports, and the keys of a cluster from its copy."""

import shutil
import signal
import time
from pathlib import Path

import pytest

from harness.audit import assert_failure
from harness.cluster import NODES, REPLICAS, Cluster
from harness.standby import read_report, start_standby, wait_for_reports, wait_until_copied
from harness.storage import wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])


def test_the_lag_covers_a_silence_and_a_restart(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    standby = start_standby(cluster, tmp_path / "copy")
    cluster.commit_orders(10)
    wait_until_durable(cluster)
    wait_until_copied(cluster, standby)
    for node in REPLICAS:
        cluster.nodes[node].send_signal(signal.SIGSTOP)
    # The standby has then read the last messages.
    wait_for_reports(standby, 3)
    silence_time = time.monotonic()
    for _ in range(2):
        wait_for_reports(standby, 3)
        silence_seconds = time.monotonic() - silence_time
        wait_for_reports(standby, 2)
        assert read_report(standby)["lag_seconds"] >= silence_seconds
        standby.kill()
        standby = start_standby(cluster, tmp_path / "copy")
    for node in REPLICAS:
        cluster.nodes[node].send_signal(signal.SIGCONT)
    wait_until(lambda: read_report(standby).get("lag_seconds", 1) < 1, "the lag ends")


def test_a_successor_has_the_keys_of_its_log(cluster: Cluster, tmp_path: Path) -> None:
    cluster.initialize(spare_firm_count=1)
    outdated_directory = shutil.copytree(cluster.directory, tmp_path / "outdated")
    # The added firm then exceeds the capacity that the standby's file states.
    path = outdated_directory / "cluster.toml"
    path.write_text(path.read_text().replace("spare_firm_count = 1", "spare_firm_count = 0"))
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    standby = start_standby(cluster, tmp_path / "copy", directory=outdated_directory)
    cluster.read_output("add-firm")
    for owner in ("firm-1", "operator-0"):
        cluster.read_output("rotate-key", owner)
    wait_until_durable(cluster)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    cluster.stop_nodes(*reversed(NODES))
    config, key_directory = cluster.read_config(), cluster.directory / "keys"

    cluster.directory = tmp_path / "successor"
    cluster.read_output("init", "--from-cluster", outdated_directory, "--from-archive",
                        tmp_path / "copy")
    for key in ("firm_keys", "operator_keys", "subscriber_keys"):
        assert cluster.read_config()[key] == config[key]
    added_firm = len(config["firm_keys"]) - 1
    for owner in ("firm-1", f"firm-{added_firm}", "operator-0"):
        assert not (cluster.directory / "keys" / f"{owner}.key").exists()
        shutil.copy(key_directory / f"{owner}.key", cluster.directory / "keys")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for firm in (0, 1, added_firm):
        cluster.commit_orders(1, firm)
    cluster.read_output("halt")


def test_a_successor_has_the_operator_key_before_a_void_rotation(cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    cluster.start()
    standby = start_standby(cluster, tmp_path / "copy")
    cluster.read_output("rotate-key", "operator-0")
    cluster.commit_orders(1)
    wait_until_durable(cluster)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    cluster.read_output("rotate-key", "operator-0")
    cluster.stop_nodes(*reversed(NODES))
    predecessor_directory, cluster.directory = cluster.directory, tmp_path / "successor"
    cluster.read_output("init", "--from-cluster", predecessor_directory, "--from-archive",
                        tmp_path / "copy")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.read_output("halt")


def test_a_successor_does_not_reuse_the_generation_of_a_recovery(cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    cluster.initialize()
    outdated_directory = shutil.copytree(cluster.directory, tmp_path / "outdated")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    standby = start_standby(cluster, tmp_path / "copy", directory=outdated_directory)
    cluster.commit_orders(10)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    cluster.cut_power(*NODES)
    cluster.read_output("recover", "--confirm")
    generation = cluster.read_config()["generation"]
    cluster.directory = tmp_path / "successor"
    cluster.read_output("init", "--from-cluster", outdated_directory, "--from-archive",
                        tmp_path / "copy")
    assert cluster.read_config()["generation"] != generation
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    arguments = ("--replica", 0, "--from", 5, "--from-generation")
    cluster.read_output("tail", *arguments, 1)
    assert_failure(cluster.run_command("tail", *arguments, generation), 1, "from 1 on again")


def test_two_successors_of_one_config_have_different_generations(cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    cluster.start()
    standby = start_standby(cluster, tmp_path / "copy")
    cluster.commit_orders(10)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    cluster.stop_nodes(*NODES)
    predecessor_directory = cluster.directory
    generations = []
    for name in ("first-successor", "second-successor"):
        cluster.directory = tmp_path / name
        cluster.read_output("init", "--from-cluster", predecessor_directory, "--from-archive",
                            tmp_path / "copy")
        generations.append(cluster.read_config()["generation"])
        cluster.remove_shared_memory()
    assert generations[0] < generations[1]
    cluster.read_output("recover", "--confirm")
    assert cluster.read_config()["generation"] == generations[1] + 1
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    arguments = ("--replica", 0, "--from", 5, "--from-generation")
    for generation in (1, generations[1]):
        cluster.read_output("tail", *arguments, generation)
    for generation in (generations[0], generations[0] + 1):
        assert_failure(cluster.run_command("tail", *arguments, generation), 1, "from 1 on again")
