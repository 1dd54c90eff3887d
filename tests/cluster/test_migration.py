"""The migration of an earlier release's node directory survives a kill at each file operation."""

import itertools
import re
import shutil
import signal
import struct
from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.released_data import extract_fixture
from harness.storage import flip_bit, hash_stored_files, read_manifest
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

FORMAT_VERSION = 4
ARCHIVE_WRITER_SECTION = 8
SEGMENT_AGES_SECTION = 9
OLD_FILE_PATTERNS = ("owner.*", "original-log", "importing", "recovery-input", "former-key.*",
                     "segments-checked.*", "segment-times")


def reset_fixture(cluster: Cluster, archive_name: str) -> None:
    cluster.remove_shared_memory()
    shutil.rmtree(cluster.directory, ignore_errors=True)
    extract_fixture(cluster, archive_name)
    # A former key of generation 1.
    (cluster.get_data_directory("replica-0") / f"former-key.1.{'ab' * 32}").touch()


def run_node(cluster: Cluster, node: str, fatal_operation: int = 0) -> bool:
    """Stops the node once it listens. Returns False if it was killed before."""
    socket_path = cluster.directory / f"run/{node}.sock"
    socket_path.unlink(missing_ok=True)
    cluster.start_preloaded_node(node, "kill_at_operation", SLOTLOG_FATAL_OPERATION=fatal_operation)
    process = cluster.nodes.pop(node)
    wait_until(lambda: not process.is_running() or socket_path.exists(), f"{node} listens or exits")
    has_started = socket_path.exists()
    exit_status = process.terminate() if has_started else process.wait_for_exit()
    assert exit_status == 0 or (fatal_operation and exit_status == -signal.SIGKILL), (
        process.read_stderr())
    return has_started


def hash_node_files(cluster: Cluster, node: str) -> dict[Path, str]:
    return {path: digest for path, digest in hash_stored_files(cluster).items()
            if node in str(path) and path.suffix != ".tmp"}


def read_converted_state(cluster: Cluster, node: str) -> tuple[str, dict[int, bytes]]:
    """The report of `recover`, which shows each replica's log and votes, and the manifest."""
    directory = cluster.get_data_directory(node)
    assert not [path for pattern in OLD_FILE_PATTERNS for path in directory.glob(pattern)]
    # An export converts the other five nodes, even if it then refuses a killed one.
    export_directory = cluster.directory.with_name("export")
    cluster.run_command("recover", "--export", export_directory)
    shutil.rmtree(export_directory, ignore_errors=True)
    report = cluster.run_command("recover").stdout
    assert "Lost: no acknowledged order" in report and "not intact" not in report, report
    sections = read_manifest(directory)
    # A running replica writes this one, with the current time. The migration does not.
    sections.pop(SEGMENT_AGES_SECTION, None)
    if ARCHIVE_WRITER_SECTION in sections:
        # Each extraction of the fixture gives the directory a new inode and creation time.
        sections[ARCHIVE_WRITER_SECTION] = re.sub(rb"\0\d+-\d+\.\d+\0", b"\0\0",
                                                  sections[ARCHIVE_WRITER_SECTION])
    return report, sections


@pytest.mark.parametrize("node, archive_name", [
    ("replica-0", "0.2.0-killed.tar.xz"), ("replica-0", "0.3.0-killed-disk.tar.xz"),
    ("replica-0", "0.3.0-6403a968-killed.tar.xz"), ("replica-0", "0.3.0-6403a968-stopped.tar.xz"),
    ("memnode-0", "0.3.0-killed.tar.xz"), ("memnode-0", "0.3.0-6403a968-killed-disk.tar.xz"),
    ("memnode-0", "0.2.0-stopped.tar.xz")])
def test_kill_at_each_file_operation(cluster: Cluster, node: str, archive_name: str) -> None:
    reset_fixture(cluster, archive_name)
    run_node(cluster, node)
    expected_state = read_converted_state(cluster, node)
    for fatal_operation in itertools.count(1):
        reset_fixture(cluster, archive_name)
        old_digests = hash_node_files(cluster, node)
        if run_node(cluster, node, fatal_operation):
            break
        if node.startswith("replica") and hash_node_files(cluster, node) != old_digests:
            # Earlier releases read this file first, and refuse its version.
            state = (cluster.get_data_directory(node) / "state").read_bytes()
            assert struct.unpack_from("<I", state, 12) == (FORMAT_VERSION,), fatal_operation
        run_node(cluster, node)
        assert read_converted_state(cluster, node) == expected_state, fatal_operation
    assert fatal_operation > 5


def test_marker_files_keep_their_effect(cluster: Cluster) -> None:
    extract_fixture(cluster, "0.3.0-6403a968-stopped.tar.xz")
    key = cluster.read_config()["replica_keys"][1]
    (cluster.get_data_directory("replica-0") / f"former-key.1.{key}").touch()
    (cluster.get_data_directory("replica-1") / "importing").touch()
    (cluster.get_data_directory("replica-2") / "fenced").touch()
    for replica_id, message in enumerate(("before `replace-node`", "was interrupted", "fenced")):
        for _ in range(2):
            result = cluster.run_command("replica", "--id", replica_id)
            assert result.returncode == 2 and message in result.stderr, result


@pytest.mark.parametrize("archive_name, offset", [
    ("0.3.0-6403a968-killed.tar.xz", 64), ("0.3.0-6403a968-killed-disk.tar.xz", 300),
    ("0.3.0-killed-disk.tar.xz", 40)])
def test_damaged_buffer_header_stays_damage(cluster: Cluster, archive_name: str,
                                            offset: int) -> None:
    extract_fixture(cluster, archive_name)
    [path] = (cluster.list_shared_memory_files("replica-0")
              or [cluster.get_data_directory("replica-0") / "live-state"])
    # In shared memory, both slots of the epochs get a higher `confirmed`.
    for slot_offset in (offset, offset + 24):
        flip_bit(path, slot_offset)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    assert "recovering" in cluster.nodes["replica-0"].read_stderr()
    assert "recovering" not in cluster.nodes["replica-1"].read_stderr()


def test_recover_converts_no_file_without_confirm(cluster: Cluster) -> None:
    extract_fixture(cluster, "0.3.0-stopped.tar.xz")
    digests = hash_stored_files(cluster)
    result = cluster.run_command("recover")
    assert hash_stored_files(cluster) == digests
    assert result.returncode == 1 and "earlier release" in result.stderr
    assert "Lost: no acknowledged order" in cluster.read_output("recover", "--confirm")
