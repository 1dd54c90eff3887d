"""Cluster directories that a released version wrote open whole in this one."""

import json
import shutil

import pytest

from harness.checker import Entry
from harness.cluster import NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.record import (Record, read_engine_states, read_entries, read_lines,
                            read_output_messages, read_record)
from harness.released_data import FIXTURE_DIRECTORY, extract_fixture, start_recording_engines
from harness.storage import wait_until_durable, wait_until_verified
from harness.waiting import wait_until

ARCHIVE_NAMES = sorted(path.name for path in FIXTURE_DIRECTORY.glob("*.tar.xz"))

pytestmark = [pytest.mark.parametrize("transport", ["shm"]),
              pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)]


def read_logs(cluster: Cluster, label: str) -> dict[str, list[Entry]]:
    wait_until_durable(cluster)
    return {f"replica-{replica_id} {label}": cluster.read_log(replica_id)
            for replica_id in REPLICA_IDS}


def check_registry(cluster: Cluster) -> None:
    """The command that suspended firm 6 is trimmed, and that for firm 7 is retained."""
    for firm, status in ((6, "suspended"), (7, "suspended"), (9, "active")):
        assert json.loads(cluster.read_output("show-firm", "--firm", firm))["status"] == status


def test_released_cluster_continues(cluster: Cluster, archive_name: str) -> None:
    extract_fixture(cluster, archive_name)
    released = read_record(cluster.directory / "record")
    cluster.read_output("verify")
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    streams = released.streams | read_logs(cluster, "after the upgrade")
    assert not Record(released.sessions, streams, {}, {}).find_violations()
    check_registry(cluster)

    next_index = len(released.streams["released.entries"])
    tail = cluster.start_command("tail", "--quorum", "--from", next_index, "--follow", "--json")
    wait_until(tail.read_stdout, "tail has started")
    engines = start_recording_engines(cluster)
    reader = cluster.start_process("output", [
        cluster.bin_directory / "record_output", cluster.directory, "--firm", 0])
    for firm in (3, 2, 1, 0):
        cluster.commit_orders(200, firm, payload_size=300)
    last_index = cluster.get_last_acknowledged_index()
    # An engine that lags restores a later snapshot, and does not print every index.
    wait_until(lambda: all(any(state.log_index >= last_index
                               for state in read_engine_states(engine.stdout_path))
                           for engine in engines)
               and len(read_lines(reader.stdout_path)) == 600, "the engines have every order")
    assert all("restored snapshot 700" in engine.read_stderr() for engine in engines)
    assert not any("recovering" in cluster.nodes[node].read_stderr() for node in REPLICAS)
    for process in (reader, *engines):
        assert process.terminate() == 0
    wait_until(lambda: read_entries(tail.stdout_path)[-1]["index"] > last_index,
               "tail has every order")

    cluster.stop_nodes("replica-1")
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    cluster.start_nodes("replica-1")
    cluster.wait_for_full_view()
    streams |= read_logs(cluster, "at the end") | {"tail": read_entries(tail.stdout_path)}
    assert not Record(released.sessions + cluster.get_sessions(), streams,
                      {engine.name: read_engine_states(engine.stdout_path) for engine in engines},
                      {0: read_output_messages(reader.stdout_path)}).find_violations()
    delivered = released.outputs.get(0, [])
    assert read_output_messages(reader.stdout_path)[:len(delivered)] == delivered
    check_registry(cluster)
    wait_until_verified(cluster)
