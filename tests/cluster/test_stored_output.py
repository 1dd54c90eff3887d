"""`tail --output --archive`, which reads one engine's files."""

import json
import shutil
import tomllib
from pathlib import Path

import pytest

from harness.audit import assert_failure
from harness.cluster import NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.exchange import Exchange, read_driver_results
from harness.storage import wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def commit_orders(exchange: Exchange) -> None:
    read_driver_results(exchange.start_driver("--firms", 2, "--rate", 2000, "--duration", 0.2))


def test_tail_prints_no_stored_output_of_void_entries(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    commit_orders(exchange)
    wait_until_durable(cluster)
    backup = shutil.copytree(cluster.get_data_directory("replica-2") / "segments",
                             tmp_path / "backup")
    commit_orders(exchange)
    index = json.loads(cluster.read_output("close-day"))["index"]
    wait_until(lambda: exchange.read_report(0)["snapshot_index"] >= index,
               "engine 0 has stored its output")
    arguments = ["--output", "--firm", 0, "--json", "--archive", cluster.directory / "replica-0"]
    messages = [json.loads(line) for line in cluster.read_output("tail", *arguments).splitlines()]
    exchange.kill_engines(*REPLICA_IDS)
    cluster.cut_power(*NODES)
    for node in REPLICAS:
        shutil.rmtree(cluster.get_data_directory(node))
    shutil.copytree(backup, cluster.get_data_directory("replica-2") / "segments")
    cluster.read_output("recover", "--confirm")
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    expected = [message for message in messages
                if message["index"] < config["generation_first_indexes"][0]]
    assert 0 < len(expected) < len(messages)

    result = cluster.run_command("tail", *arguments)
    assert_failure(result, 1, "a recovery replaced")
    assert [json.loads(line) for line in result.stdout.splitlines()] == expected
    process = cluster.start_process("tail", [cluster.program, "tail", *arguments])
    assert process.wait_for_exit() == 2 and process.read_stdout() == ""
