"""What the durable mode delivers, and what a command confirms, survives a power loss."""

import json
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest

from harness.audit import assert_failure
from harness.cluster import MEMNODES, NODES, REPLICAS, Cluster
from harness.engines import start_engines
from harness.python_package import load_package
from harness.standby import read_report, start_standby
from harness.storage import list_segments, wait_until_durable
from harness.waiting import wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])
# Small payloads keep the log in its first segment.
PAYLOAD_SIZE = 16


class Disks:
    """Starts a cluster whose segment syncs can stall, and whose unsynced writes can be lost."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        cluster.initialize()
        cluster.start_nodes(*MEMNODES)
        for replica in REPLICAS:
            cluster.start_preloaded_node(
                replica, "file_faults", SLOTLOG_BLOCKED_SYNCS="*.segment",
                SLOTLOG_COPIED_SYNCS="*.segment", SLOTLOG_BLOCK_FILE=self._get_block_path(replica))
        cluster.wait_for_full_view()

    def _get_block_path(self, replica: str) -> Path:
        return self._cluster.directory.parent / f"{replica}.block"

    def stall_syncs(self, *replicas: str) -> None:
        wait_until_durable(self._cluster)
        for replica in replicas:
            self._get_block_path(replica).touch()

    def resume_syncs(self, *replicas: str) -> None:
        for replica in replicas:
            self._get_block_path(replica).unlink()

    def cut_power_and_recover(self, lost_disk: str | None = None) -> None:
        """Every segment returns to its contents at its last sync."""
        self._cluster.cut_power(*NODES)
        for replica in REPLICAS:
            for segment in list_segments(self._cluster, replica):
                Path(f"{segment}.synced").replace(segment)
                if replica == lost_disk:
                    segment.unlink()
        self._cluster.read_output("recover", "--confirm")
        self._cluster.start_nodes(*NODES)
        self._cluster.wait_for_full_view()


@pytest.fixture
def disks(cluster: Cluster) -> Disks:
    return Disks(cluster)


@pytest.fixture
def package(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    return load_package(cluster, monkeypatch)


def read_until(reader: Any, results: list[Any], count: int) -> None:
    def has_read() -> bool:
        results.extend(reader.wait(0.01))
        return len(results) >= count

    wait_until(has_read, f"the reader has delivered {count} results")


def list_orders(cluster: Cluster) -> list[tuple[int, bytes]]:
    return [(entry["index"], bytes.fromhex(entry["payload_hex"])) for entry in cluster.read_log(0)
            if entry["type"] == "order"]


def test_power_loss_voids_no_entry_of_a_durable_subscriber(
        cluster: Cluster, disks: Disks, package: ModuleType) -> None:
    with package.Subscriber(cluster.directory, is_durable=True) as subscriber:
        entries: list[Any] = []
        # Two disks suffice, and each of them keeps the entries.
        disks.stall_syncs("replica-0")
        cluster.commit_orders(10, payload_size=PAYLOAD_SIZE)
        read_until(subscriber, entries, 12)
        disks.resume_syncs("replica-0")
        disks.stall_syncs("replica-0", "replica-1")
        cluster.commit_orders(10, payload_size=PAYLOAD_SIZE)

        def knows_last_commit() -> bool:
            entries.extend(subscriber.wait(0.01))
            return bool((subscriber.get_state().committed_index or 0) >= 24)

        wait_until(knows_last_commit, "two replicas have reported the unsynced entries")
        assert len(entries + subscriber.wait(0.2)) == 12
    acknowledged_orders = list_orders(cluster)
    disks.cut_power_and_recover(lost_disk="replica-2")
    delivered_orders = [(entry.log_index, entry.payload) for entry in entries if entry.payload]
    assert list_orders(cluster) == delivered_orders == acknowledged_orders[:10]
    assert len(acknowledged_orders) == 20


def test_power_loss_voids_no_durable_output(
        cluster: Cluster, disks: Disks, package: ModuleType) -> None:
    engines = start_engines(cluster, "scripted_engine")
    with (package.OutputReader(cluster.directory, is_durable=True) as durable_reader,
          package.OutputReader(cluster.directory) as default_reader):
        durable_stream = durable_reader.open_stream(0)
        default_stream = default_reader.open_stream(0)
        durable_messages: list[Any] = []
        default_messages: list[Any] = []
        cluster.commit_orders(1, payload_size=PAYLOAD_SIZE)
        read_until(durable_reader, durable_messages, 1)
        disks.stall_syncs("replica-0", "replica-1")
        cluster.commit_orders(4, payload_size=PAYLOAD_SIZE)
        read_until(default_reader, default_messages, 5)
        disks.resume_syncs("replica-0")
        read_until(durable_reader, durable_messages, 5)
        disks.resume_syncs("replica-1")

        disks.stall_syncs(*REPLICAS)
        cluster.commit_orders(5, payload_size=PAYLOAD_SIZE)
        cluster.run_command("close-day", "--timeout", 1)
        read_until(default_reader, default_messages, 10)
        wait_until(lambda: not default_reader.wait(0.01)
                   and default_reader.get_day(default_stream).number == 2,
                   "the default reader reports the unsynced close")

        def has_stalled() -> bool:
            durable_messages.extend(durable_reader.wait(0.01))
            return "two disks have the log only through index" in durable_reader.explain_stall()

        wait_until(has_stalled, "the durable reader reports the stalled disks")
        assert durable_reader.get_day(durable_stream).number == 1
    assert durable_messages == default_messages[:5]

    for engine in engines:
        engine.kill()
    disks.cut_power_and_recover()
    start_engines(cluster, "scripted_engine")
    with package.OutputReader(cluster.directory) as reader:
        stream = reader.open_stream(0)
        messages: list[Any] = []
        read_until(reader, messages, 5)
        assert messages == durable_messages
        assert reader.get_stream_state(stream).last_sequence == 5


@on_shared_memory
def test_tail_extracts_and_the_standby_wait_for_two_disks(
        cluster: Cluster, disks: Disks, tmp_path: Path) -> None:
    cluster.commit_orders(10, payload_size=PAYLOAD_SIZE)
    standby = start_standby(cluster, tmp_path / "copy")
    disks.stall_syncs("replica-0", "replica-1")
    cluster.commit_orders(10, payload_size=PAYLOAD_SIZE)
    export_arguments = ["--firm", 0, "--output", tmp_path / "extract"]
    assert_failure(cluster.run_command("export", *export_arguments, "--timeout", 2), 1,
                   "has not synced the range")
    wait_until(lambda: read_report(standby).get("lag_entries") == 12, "the standby waits")
    assert read_report(standby)["durable_index"] == 12

    disks.resume_syncs("replica-0", "replica-1")
    assert json.loads(cluster.read_output("export", *export_arguments))["order_count"] == 20
    wait_until(lambda: read_report(standby)["durable_index"] == 24, "the standby has continued")
