"""A process stops at files that are foreign, newer or not understood, and changes none."""

import ctypes
import json
import shutil
import struct
from pathlib import Path

import pytest

from harness.cluster import NODES, REPLICAS, Cluster
from harness.engines import start_engine
from harness.process import Process
from harness.released_data import extract_fixture, start_recording_engines
from harness.storage import flip_bit, hash_stored_files, list_segments, wait_until_verified
from harness.waiting import wait_until

FORMAT_VERSION = 4
VERSION_FIELD = struct.Struct("<I")

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def compute_checksum(data: bytes) -> bytes:
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_uint64
    return struct.pack("<Q", function(data, ctypes.c_size_t(len(data))))


def increment_version(data: bytes, offset: int) -> bytes:
    assert VERSION_FIELD.unpack_from(data, offset) == (FORMAT_VERSION,)
    return data[:offset] + VERSION_FIELD.pack(FORMAT_VERSION + 1) + data[offset + 4:]


def increment_envelope_version(path: Path) -> None:
    body = increment_version(path.read_bytes()[8:], 4)
    path.write_bytes(compute_checksum(body) + body)


def start_program(cluster: Cluster, name: str) -> Process:
    role, node_id = name.split("-")
    if role == "engine":
        return start_engine(cluster, int(node_id), program="recording_engine")
    return cluster.start_command(role, "--id", node_id)


def check_refusal(cluster: Cluster, name: str, message: str) -> None:
    digests = hash_stored_files(cluster)
    process = start_program(cluster, name)
    assert process.wait_for_exit() == 2, process.read_stderr()
    assert message in process.read_stderr()
    assert hash_stored_files(cluster) == digests


def run_nodes_and_engines(cluster: Cluster) -> None:
    """Returns with the nodes running and the engines stopped."""
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for engine in start_recording_engines(cluster):
        wait_until(lambda: "ready" in engine.read_stderr(), f"{engine.name} is ready")
        assert engine.terminate() == 0


def test_start_raises_each_format_marker_and_a_later_version_is_refused(cluster: Cluster) -> None:
    extract_fixture(cluster, "0.2.0-killed.tar.xz")
    run_nodes_and_engines(cluster)
    cluster.stop_nodes("memnode-0")
    cluster.kill_nodes("replica-0", "replica-1", "replica-2", "memnode-1", "memnode-2")

    increment_envelope_version(cluster.get_data_directory("replica-0") / "state")
    [path] = cluster.list_shared_memory_files("replica-1")
    path.write_bytes(increment_version(path.read_bytes(), 4))
    path = cluster.get_data_directory("memnode-0") / "shutdown-record"
    record = increment_version(path.read_bytes()[:-8], 0)
    path.write_bytes(record + compute_checksum(record))
    increment_envelope_version(cluster.directory / f"replica-0/engine/snapshots/{0:020}.snapshot")
    for name in ("replica-0", "replica-1", "memnode-0", "engine-0"):
        check_refusal(cluster, name, f"has format version {FORMAT_VERSION + 1}")


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_earlier_releases_find_the_version_of_a_killed_memnode(cluster: Cluster,
                                                               durability: str) -> None:
    """They read a record of 1,453 bytes and its checksum, and overwrite a file without one."""
    cluster.start(durability=durability, write_ahead_buffer_bytes=2 << 20)
    cluster.commit_orders(10)
    cluster.kill_nodes("memnode-0")
    [path] = (cluster.list_shared_memory_files("memnode-0")
              or [cluster.get_data_directory("memnode-0") / "live-state"])
    record = path.read_bytes()[4096:][:1453 + 8]
    assert record[-8:] == compute_checksum(record[:-8])
    assert VERSION_FIELD.unpack_from(record) == (FORMAT_VERSION,)


def swap_volumes(cluster: Cluster, first: str, second: str) -> None:
    def get_path(name: str) -> Path:
        if name.startswith("engine"):
            return cluster.directory / f"replica-{name[-1]}" / "engine"
        return cluster.get_data_directory(name)

    get_path(first).rename(cluster.directory / "volume")
    get_path(second).rename(get_path(first))
    (cluster.directory / "volume").rename(get_path(second))


def check_swapped_volumes(cluster: Cluster, *pairs: tuple[str, str]) -> None:
    for pair in pairs:
        swap_volumes(cluster, *pair)
        for name in pair:
            check_refusal(cluster, name, "belongs to")
        if not any(name.startswith("engine") for name in pair):
            digests = hash_stored_files(cluster)
            assert "belongs to" in cluster.run_command("recover", "--confirm").stderr
            assert hash_stored_files(cluster) == digests
        swap_volumes(cluster, *pair)


@pytest.mark.parametrize("durability, is_killed", [("memory", False), ("disk", True)])
def test_swapped_volumes_are_refused_and_work_again_when_swapped_back(
        cluster: Cluster, durability: str, is_killed: bool) -> None:
    cluster.initialize(durability=durability, write_ahead_buffer_bytes=2 << 20)
    run_nodes_and_engines(cluster)
    cluster.commit_orders(100)
    (cluster.kill_nodes if is_killed else cluster.stop_nodes)(*reversed(NODES))
    check_swapped_volumes(cluster, ("replica-1", "replica-2"), ("memnode-1", "memnode-2"),
                          ("engine-1", "engine-2"), ("replica-0", "memnode-0"),
                          ("replica-0", "engine-0"))
    run_nodes_and_engines(cluster)
    cluster.commit_orders(100)
    cluster.check_promises()
    assert not any("recovering" in cluster.nodes[node].read_stderr() for node in REPLICAS)


def test_swapped_volumes_of_format_1_are_refused(cluster: Cluster) -> None:
    extract_fixture(cluster, "0.2.0-stopped.tar.xz")
    check_swapped_volumes(cluster, ("replica-1", "replica-2"), ("memnode-1", "memnode-2"),
                          ("replica-0", "memnode-0"), ("replica-0", "engine-0"))


def test_freshly_formatted_volumes_count_as_empty(cluster: Cluster) -> None:
    mount_points = [cluster.directory, cluster.directory / "replica-0",
                    cluster.directory / "replica-0" / "engine",
                    *map(cluster.get_data_directory, NODES)]
    for path in mount_points:
        (path / "lost+found").mkdir(parents=True)
    cluster.initialize()
    run_nodes_and_engines(cluster)
    cluster.commit_orders(100)
    cluster.stop_nodes("replica-1")
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    (cluster.get_data_directory("replica-1") / "lost+found").mkdir(parents=True)
    assert json.loads(cluster.read_output("verify", "--json"))["unseen_replicas"] == [1]
    cluster.start_nodes("replica-1")
    cluster.wait_for_full_view()
    cluster.check_promises()
    assert all((path / "lost+found").is_dir() for path in mount_points)


def test_payloads_that_imitate_a_later_format_do_not_block_a_repair(cluster: Cluster) -> None:
    body = b"SLBK" + VERSION_FIELD.pack(FORMAT_VERSION + 1) + bytes(160)
    envelope = compute_checksum(body) + body
    cluster.start(segment_bytes=64 << 20)
    submitter = cluster.start_submitter(0)
    # The odd period moves the copies through every alignment.
    submitter.send_payloads([(envelope + b"\0") * 23] * 2000)
    assert submitter.finish() == 0
    cluster.stop_nodes("replica-2")
    [segment] = list_segments(cluster, "replica-2")
    data = segment.read_bytes()
    sectors = range(0, len(data), 4096)
    forged_offsets = [offset for offset in sectors if data.startswith(envelope, offset)]
    assert forged_offsets
    block_offsets = [offset for offset in sectors if offset not in forged_offsets
                     and data.startswith(b"SLBK", offset + 8)]
    for offset in {max(offset for offset in block_offsets if offset < forged_offset)
                   for forged_offset in forged_offsets}:
        flip_bit(segment, offset)
    cluster.start_nodes("replica-2")
    cluster.wait_for_full_view()
    wait_until_verified(cluster)


def test_damaged_headers_of_format_1_are_repaired(cluster: Cluster) -> None:
    extract_fixture(cluster, "0.2.0-stopped.tar.xz")
    for segment in list_segments(cluster, "replica-1")[:2]:
        flip_bit(segment, 4096)
    assert cluster.run_command("verify").returncode == 1
    cluster.start_nodes(*NODES)
    wait_until_verified(cluster)
