"""Inspects and damages the files of a cluster."""

import hashlib
import shutil
import struct
from pathlib import Path

from harness.cluster import MEMNODES, Cluster
from harness.process import Process
from harness.waiting import wait_until


def list_segments(cluster: Cluster, node: str) -> list[Path]:
    return sorted((cluster.get_data_directory(node) / "segments").glob("*.segment"))


def back_up_replica(cluster: Cluster, node: str) -> Path:
    """Restarts the replica, and returns a copy of its data directory from in between."""
    backup_directory = cluster.directory.parent / "backup"
    cluster.stop_nodes(node)
    shutil.copytree(cluster.get_data_directory(node), backup_directory)
    cluster.start_nodes(node)
    return backup_directory


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 4]))


def hash_stored_files(cluster: Cluster) -> dict[Path, str]:
    """The SHA-256 of each file of the nodes and engines, shared memory included."""
    paths = [*cluster.directory.glob("*-[012]/**/*"), *cluster.list_shared_memory_files()]
    return {path: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths if path.is_file()}


def read_manifest(directory: Path) -> dict[int, bytes]:
    """The sections of the first copy in a node's manifest, by their numbers."""
    data = (directory / "manifest").read_bytes()
    sections = {}
    # The copy's size and its envelope precede them.
    offset, end = 4 + 16, 4 + struct.unpack_from("<I", data)[0]
    while offset < end:
        number, size = struct.unpack_from("<II", data, offset)
        offset += 8 + size
        sections[number] = data[offset - size:offset]
    return sections


def wait_until_durable(cluster: Cluster) -> None:
    def is_durable() -> bool:
        replicas = cluster.get_status()["replicas"]
        return len({replica.get(key) for replica in replicas
                    for key in ("committed_index", "durable_index")}) == 1

    wait_until(is_durable, "every replica has the whole log on disk")


def wait_until_verified(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_command("verify").returncode == 0, "verify passes")


def start_with_blockable_syncs(cluster: Cluster, node: str, pattern: str) -> Path:
    """The replica's syncs of the files that match `pattern` block while the result exists."""
    block_path = cluster.directory.parent / "block"
    cluster.start_preloaded_node(node, "file_faults", SLOTLOG_BLOCKED_SYNCS=pattern,
                                 SLOTLOG_BLOCK_FILE=block_path)
    wait_until(lambda: f"{node} started" in cluster.nodes[node].read_stderr(), f"{node} started")
    return block_path


def block_epoch_sync(cluster: Cluster, node: str) -> Path:
    """Starts the memory nodes and `node`, which stores its epoch until the result is removed."""
    block_path = start_with_blockable_syncs(cluster, node, "*/state.tmp")
    block_path.touch()
    cluster.start_nodes(*MEMNODES)
    wait_until(lambda: "a sync is blocked" in cluster.nodes[node].read_stderr(),
               f"{node} is storing its epoch")
    return block_path


def wait_until_joining_thread(replica: Process) -> None:
    """A replica's main thread otherwise waits in ppoll."""
    wait_until(lambda: "futex" in Path(f"/proc/{replica.pid}/wchan").read_text(),
               f"{replica.name} is stopping its threads")


def make_fault_prefix(cluster: Cluster, *assignments: str) -> list[str]:
    return ["env", f"LD_PRELOAD={cluster.bin_directory}/file_faults.so", *assignments]
