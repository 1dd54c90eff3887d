"""A faulty subscriber, engine or operator is counted, and delays only itself."""

import json
import struct
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import REPLICAS, Cluster
from harness.engines import start_engine, start_engines
from harness.process import Process
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def start_sender(cluster: Cluster, identity: str, node: str, record: bytes) -> Process:
    process = cluster.start_process(f"{identity}-to-{node}", [
        cluster.bin_directory / "send_record", cluster.directory, identity, node])
    process.stdin.write(record)
    process.stdin.close()
    return process


def test_malformed_message_is_counted_for_every_role(cluster: Cluster) -> None:
    cluster.start()
    subscribe_with_trailing_byte = struct.pack("<BQQQ?x", 0, 1, 1, 4096, False)
    identities = ("subscriber-0", "engine-1", "operator-0")
    for identity in identities:
        start_sender(cluster, identity, "replica-0", subscribe_with_trailing_byte)
    start_sender(cluster, "operator-0", "memnode-0", subscribe_with_trailing_byte)

    def are_all_counted() -> bool:
        status = cluster.get_status()
        counts = [status["replicas"][0].get("refused_messages", {}).get(identity, {})
                  for identity in identities]
        counts.append(status["memnodes"][0].get("requests", {}).get("operator-0", {}))
        return all(count.get("malformed") for count in counts)

    wait_until(are_all_counted, "each sender has a count of malformed messages")


def test_replica_serves_a_subscribers_requests_to_no_reader(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(1)
    subscribe = struct.pack("<BQQQ?", 0, 1, 1, 4096, False)
    reader = start_sender(cluster, "reader-0", "replica-0", subscribe)
    subscriber = start_sender(cluster, "subscriber-0", "replica-0", subscribe)
    wait_until(subscriber.read_stdout, "the subscriber has a response")
    # The sender exits when the replica closes the link.
    assert (reader.wait_for_exit(), reader.read_stdout()) == (0, "")


def test_engine_counts_a_malformed_message(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    # A starting engine closes a firm's link unread.
    wait_until(lambda: any(engine["id"] == 0 and engine["state"] == "running"
                           for engine in cluster.get_status()["engines"]), "engine-0 runs")
    sender = start_sender(cluster, "firm-0", "engine-0", b"\xff")
    # The sender exits when the engine closes the link.
    assert sender.wait_for_exit() == 0, sender.read_stderr()
    cluster.commit_orders(1, firm=1)
    index = cluster.get_last_acknowledged_index()
    engine_status: dict[str, Any] = {}

    def has_later_report() -> bool:
        engine_status.update(next(iter(cluster.get_status()["engines"]), {}))
        return bool(engine_status.get("applied_index", 0) >= index)

    wait_until(has_later_report, f"engine-0 reports index {index}")
    # The sender repeats the record on each link that it gets.
    assert engine_status["refused_messages"].keys() == {"firm-0"}
    assert engine_status["refused_messages"]["firm-0"]["malformed"] >= 1


def test_engine_counts_a_malformed_message_of_a_peer(cluster: Cluster) -> None:
    cluster.start()
    start_engine(cluster, 0)
    start_sender(cluster, "engine-1", "engine-0", b"\xff")
    wait_until(lambda: any(engine.get("refused_messages", {}).get("engine-1", {}).get("malformed")
                           for engine in cluster.get_status()["engines"]), "engine-1 has a count")


def test_endless_extract_delays_only_its_subscriber(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    cluster.read_output("add-subscriber")
    cluster.commit_orders(1)
    endless_query = struct.pack("<BIQQQQI", 2, 1, 0, 0, 0, 2**62, 1)
    for node in REPLICAS:
        sender = start_sender(cluster, "subscriber-1", node, endless_query)
        wait_until(sender.read_stdout, f"{node} has started the scan")
    cluster.read_output("export", "--firm", 0, "--output", tmp_path / "extract")


def test_replica_answers_no_extract_query_that_omits_a_partition(cluster: Cluster) -> None:
    cluster.start()
    cluster.read_output("add-subscriber")
    cluster.read_output("add-partition", "--partition", 1)
    wait_until(lambda: json.loads(cluster.run_command("status", "--partition", 0, "--json").stdout)
               ["replicas"][0].get("partition_count") == 2, "replica-0 has the addition")
    senders = [start_sender(cluster, f"subscriber-{partition_count - 1}", "replica-0",
                            struct.pack("<BIQQQQI", 2, 1, 0, 0, 0, 1, partition_count))
               for partition_count in (1, 2)]
    wait_until(senders[1].read_stdout, "the query with both partitions has an answer")
    cluster.read_output("tail", "--partition", 0, "--quorum")
    assert senders[0].read_stdout() == ""
