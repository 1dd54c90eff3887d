"""An engine keeps the files that it cannot read, and uses them once the errors end."""

import errno
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.engines import wait_for_states
from harness.exchange import Exchange, read_driver_results
from harness.record import read_lines, read_output_messages, read_record
from harness.released_data import extract_fixture, start_recording_engines
from harness.storage import make_fault_prefix
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@contextmanager
def fail_reads(cluster: Cluster, paths: list[Path], directory: Path) -> Iterator[None]:
    """In the processes that the body starts, reads of `paths` fail until the body ends."""
    assert paths
    directory.mkdir()
    for number, path in enumerate(paths):
        os.link(path, directory / str(number))
    prefix = cluster.command_prefix
    cluster.command_prefix = [*prefix, *make_fault_prefix(
        cluster, f"SLOTLOG_UNREADABLE_FILES=*{paths[0].suffix}", f"SLOTLOG_READ_ERRNO={errno.EIO}")]
    yield
    cluster.command_prefix = prefix
    shutil.rmtree(directory)


def test_unreadable_snapshots_are_kept_and_read_again(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    cluster.commit_orders(10)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    cluster.read_output("snapshot")
    exchange.wait_for_value("snapshot_index", 1, *REPLICA_IDS)
    exchange.stop_engines(*REPLICA_IDS)
    # Without the replicas, no replay can replace the files.
    cluster.stop_nodes(*reversed(NODES))
    paths = [max(exchange.get_directory(engine_id).glob("snapshots/*.snapshot"))
             for engine_id in REPLICA_IDS]
    with fail_reads(cluster, paths, tmp_path / "links"):
        exchange.start_engines(*REPLICA_IDS)
        exchange.wait_for_value("damaged_snapshots", 1, *REPLICA_IDS)
        assert all(path.exists() for path in paths)
    exchange.wait_for_value("restored_index", int(paths[0].stem), *REPLICA_IDS)


def test_repair_overwrites_no_unreadable_block_with_zeros(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    exchange = Exchange(cluster)
    exchange.start_engines(*REPLICA_IDS)
    read_driver_results(exchange.start_driver("--firms", 2, "--rate", 2000, "--duration", 0.2))
    cluster.read_output("snapshot")
    exchange.wait_for_value("snapshot_index", 1, *REPLICA_IDS)
    exchange.stop_engines(0)
    path = min(exchange.get_directory(0).glob("output/*.output"))
    contents, write_time = path.read_bytes(), path.stat().st_mtime_ns
    with fail_reads(cluster, [path], tmp_path / "links"):
        # Without its peers, the engine would recompute the file instead.
        (tmp_path / "links" / "0").unlink()
        exchange.start_engines(0)
        wait_for_states(cluster, *["running"] * 3)
        cluster.wait_until_healthy()
        os.link(path, tmp_path / "links" / "0")
        wait_until(lambda: path.stat().st_mtime_ns != write_time, "engine 0 rewrites the file")
        exchange.stop_engines(0)
    assert path.read_bytes() == contents


@pytest.mark.parametrize("pattern", ["output/*.output", "output/*.index", "snapshots/*.snapshot"])
def test_read_error_ends_the_conversion_and_loses_nothing(cluster: Cluster, tmp_path: Path,
                                                          pattern: str) -> None:
    extract_fixture(cluster, "0.3.0-6403a968-stopped.tar.xz")
    delivered = read_record(cluster.directory / "record").outputs[0]
    for path in cluster.directory.glob("replica-*/engine/output/*.index-copy"):
        path.unlink()
    cluster.start_nodes(*NODES)
    paths = list(cluster.directory.glob(f"replica-*/engine/{pattern}"))
    with fail_reads(cluster, paths, tmp_path / "links"):
        for engine in start_recording_engines(cluster):
            assert engine.wait_for_exit() == 1 and "Input/output error" in engine.read_stderr()
        assert all(path.stat().st_nlink == 2 for path in (tmp_path / "links").iterdir())
    start_recording_engines(cluster)
    reader = cluster.start_process("output", [
        cluster.bin_directory / "record_output", cluster.directory, "--firm", 0])
    wait_until(lambda: len(read_lines(reader.stdout_path)) >= len(delivered), "the output is read")
    assert delivered and read_output_messages(reader.stdout_path)[:len(delivered)] == delivered
