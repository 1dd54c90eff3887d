"""The snapshots and output of an earlier release are converted, and certified through the log."""

import itertools
import shutil
import signal
from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.engines import start_engine
from harness.exchange import Exchange
from harness.record import read_lines, read_output_messages, read_record
from harness.released_data import (SNAPSHOT_INTERVAL, TWO_DAY_VERSIONS, extract_fixture,
                                   start_recording_engines)
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.parametrize("version", [*TWO_DAY_VERSIONS, "0.4.0"])
def test_one_upgraded_engine_supplies_two_wiped_ones(cluster: Cluster, version: str) -> None:
    extract_fixture(cluster, f"{version}-stopped.tar.xz")
    delivered = read_record(cluster.directory / "record").outputs[0]
    cluster.start_nodes(*NODES)
    engines = start_recording_engines(cluster)
    wait_until(lambda: all(engine["state"] == "running"
                           for engine in cluster.get_status()["engines"]), "the engines run")
    cluster.wait_until_healthy()
    for engine in engines:
        assert engine.terminate() == 0
    for engine_id in (0, 1):
        cluster.remove_engine_directory(engine_id)
        cluster.read_output("rotate-key", f"engine-{engine_id}")
    engines = start_recording_engines(cluster)
    wait_until(lambda: all("restored snapshot" in engine.read_stderr() for engine in engines),
               "the engines have a snapshot")
    cluster.wait_until_healthy()
    assert engines[2].terminate() == 0
    reader = cluster.start_process("output", [
        cluster.bin_directory / "record_output", cluster.directory, "--firm", 0])
    wait_until(lambda: len(read_lines(reader.stdout_path)) >= len(delivered), "the output is read")
    assert delivered and read_output_messages(reader.stdout_path)[:len(delivered)] == delivered


def run_engine(cluster: Cluster, fatal_operation: int = 0) -> bool:
    """Stops engine 0 once it has restored a snapshot. Returns False if it was killed before."""
    prefix = cluster.command_prefix
    cluster.command_prefix = [*prefix, "env", f"SLOTLOG_FATAL_OPERATION={fatal_operation}",
                              f"LD_PRELOAD={cluster.bin_directory}/kill_at_operation.so"]
    engine = start_engine(cluster, 0, "--snapshot-interval", SNAPSHOT_INTERVAL,
                          program="recording_engine")
    cluster.command_prefix = prefix
    wait_until(lambda: not engine.is_running() or "restored snapshot" in engine.read_stderr(),
               "the engine restores a snapshot or exits")
    exit_status = engine.terminate() if engine.is_running() else engine.wait_for_exit()
    assert exit_status == 0 or (fatal_operation and exit_status == -signal.SIGKILL), (
        engine.read_stderr())
    return exit_status == 0


def read_files(directory: Path) -> dict[str, bytes]:
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*")
            if path.is_file() and path.suffix != ".tmp"}


def test_kill_at_each_file_operation(cluster: Cluster) -> None:
    extract_fixture(cluster, "0.3.0-6403a968-stopped.tar.xz")
    directory = Exchange(cluster).get_directory(0)
    old_directory = Path(shutil.copytree(directory, cluster.directory / "old-engine"))
    run_engine(cluster)
    expected_files = read_files(directory)
    for fatal_operation in itertools.count(1):
        shutil.rmtree(directory)
        shutil.copytree(old_directory, directory)
        if run_engine(cluster, fatal_operation):
            break
        run_engine(cluster)
        assert read_files(directory) == expected_files, fatal_operation
    assert fatal_operation > 20


def test_linked_output_directory_is_refused_until_it_is_replaced(cluster: Cluster) -> None:
    extract_fixture(cluster, "0.3.0-stopped.tar.xz")
    output = cluster.directory / "replica-0" / "engine" / "output"
    volume = output.rename(cluster.directory / "volume")
    output.symlink_to("../../volume")
    cluster.start_nodes(*NODES)
    engine = start_engine(cluster, 0, "--snapshot-interval", SNAPSHOT_INTERVAL,
                          program="recording_engine")
    wait_until(lambda: "is a mount point or a symbolic link" in engine.read_stderr(),
               "the engine refuses the link")
    assert engine.wait_for_exit() != 0
    output.unlink()
    volume.rename(output)
    assert run_engine(cluster)
