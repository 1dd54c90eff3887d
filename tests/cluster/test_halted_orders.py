"""A halted order in the log, and an engine whose program does not answer halted orders."""

import json

import pytest

from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import wait_for_states
from harness.gateway import Gateway
from harness.process import Process


def start_scripted_engines(cluster: Cluster, *arguments: str) -> list[Process]:
    return [cluster.start_process(f"engine-{replica_id}", [
        cluster.bin_directory / "scripted_engine", cluster.directory, "--replica", replica_id,
        *arguments]) for replica_id in REPLICA_IDS]


@pytest.mark.parametrize("transport", ["shm"])
def test_engine_stops_at_a_halted_order_that_it_does_not_answer(cluster: Cluster) -> None:
    cluster.start()
    engines = start_scripted_engines(cluster, "--halted-orders")
    wait_for_states(cluster, *["running"] * 3)
    cluster.read_output("halt")
    for engine in engines:
        engine.terminate()
    index = json.loads(cluster.run_command("submit", "--firm", 0, stdin="cancel\n").stdout)["index"]

    error = f"index {index} is a halted order"
    for engine in start_scripted_engines(cluster):
        assert engine.wait_for_exit() == 2 and error in engine.read_stderr()
    wait_for_states(cluster, *["failed"] * 3)
    assert all(error in engine["reason"] for engine in cluster.get_status()["engines"])

    start_scripted_engines(cluster, "--halted-orders")
    wait_for_states(cluster, *["running"] * 3)
    assert Gateway(cluster).log_in(firm=0).read_messages(1) == [b"cancel"]
