"""Readers and commands beside a replica or an engine whose answer is stale or incomplete."""

import json
import shutil
from pathlib import Path
from typing import Any

import pytest

from harness.audit import assert_failure
from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engine, start_engines, wait_for_states
from harness.python_package import load_package
from harness.storage import wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def read_texts(cluster: Cluster, *arguments: object) -> list[str]:
    output = cluster.read_output("tail", "--output", "--firm", 0, *arguments)
    return [line.split()[2] for line in output.splitlines()]


def test_subscriber_waits_for_entries_that_its_replica_has_yet_to_fetch(
        cluster: Cluster, tmp_path: Path) -> None:
    def returns_without_old_entries() -> bool:
        """False if its replay of the whole log was faster than the installation."""
        cluster.stop_nodes("replica-1")
        shutil.rmtree(cluster.get_data_directory("replica-1"))
        cluster.start_preloaded_node("replica-1", "file_faults", SLOTLOG_BLOCK_FILE=block_path,
                                     SLOTLOG_FAILED_WRITES="*/backfill.tmp")
        cluster.wait_for_full_view()
        return bool(cluster.get_replica_status(1)["first_index"] > 1)

    cluster.start(checkpoint_interval_bytes=1 << 20)
    cluster.commit_orders(3)
    expected_log = cluster.read_output("tail", "--quorum", "--firm", 0)
    # A replica installs a checkpoint only if it lacks more than 64 MiB.
    assert cluster.run_command("submit", "--firm", 1,
                               stdin=("x" * 4096 + "\n") * 18_000).returncode == 0
    wait_until_durable(cluster)
    block_path = tmp_path / "block"
    block_path.touch()
    wait_until(returns_without_old_entries, "replica-1 has installed a checkpoint")
    for arguments in ((), ("--from", 1)):
        result = cluster.run_command("tail", "--replica", 1, "--timeout", 0.5, *arguments)
        assert_failure(result, 1, "has not sent index 1 ")
    tail = cluster.start_command("tail", "--replica", 1, "--firm", 0, "--timeout", 600)
    block_path.unlink()
    assert tail.wait_for_exit() == 0 and tail.read_stdout() == expected_log != ""


def test_tail_does_not_end_at_the_last_message_of_an_outdated_engine(cluster: Cluster) -> None:
    cluster.start()
    engines = start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, "running", "running", "running")
    cluster.read_output("send-message", "a")
    wait_until(lambda: read_texts(cluster) == ["a"], "the engines have answered")
    cluster.nodes["replica-2"].pause()
    cluster.read_output("send-message", "b")
    wait_until(lambda: read_texts(cluster) == ["a", "b"], "two engines have answered")

    engines[1].pause()
    assert_failure(cluster.run_command("tail", "--output", "--firm", 0, "--timeout", 1), 1,
                   "timed out")
    engines[1].resume()
    assert read_texts(cluster) == ["a", "b"]
    cluster.nodes["replica-2"].resume()


def test_stream_resumes_once_other_links_release_the_limit_of_its_key(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    def open_streams(reader: Any, stream_count: int) -> None:
        streams = [reader.open_stream(0) for _ in range(stream_count)]
        wait_until(lambda: not reader.wait(0.01) and all(
            reader.get_stream_state(stream).status.name == "OPEN" for stream in streams),
            "the streams have opened")

    cluster.start()
    engines = start_engines(cluster, "scripted_engine")
    package = load_package(cluster, monkeypatch)
    with package.OutputReader(cluster.directory) as reader:
        open_streams(reader, 1)
        for engine in engines:
            engine.terminate()
        start_engines(cluster, "scripted_engine")
        wait_for_states(cluster, "running", "running", "running")
        with package.OutputReader(cluster.directory) as other_reader:
            open_streams(other_reader, 256)
            for _ in range(10):
                assert not other_reader.wait(0.05) and not reader.wait(0.05)
        cluster.read_output("send-message", "a")
        wait_until(reader.wait, "the stream has resumed")


def test_set_rules_counts_the_build_of_an_engine_whose_replica_is_down(cluster: Cluster) -> None:
    cluster.start()
    for replica_id in REPLICA_IDS:
        start_engine(cluster, replica_id, "--highest-rules", int(replica_id < 2),
                     program="scripted_engine")
    wait_until(lambda: ["build_hash" in engine
                        for engine in cluster.get_status()["engines"]] == [True] * 3,
               "the engines have logged their builds")
    cluster.stop_nodes("replica-2")
    assert_failure(cluster.run_command("set-rules", 1), 2,
                   "engine-2 has declared the rules versions 0 to 0")


def test_accept_build_refuses_while_a_serving_engine_fetches_stored_output(
        cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    engines = start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, "running", "running", "running")
    for text in "abc":
        cluster.read_output("send-message", text)
        index = json.loads(cluster.read_output("snapshot"))["index"]
    wait_until(lambda: cluster.get_status()["engines"][1]["snapshot_index"] >= index,
               "engine-1 has stored the output")
    engines[1].terminate()
    oldest_path = min((cluster.directory / "replica-1" / "engine").rglob("*.output"))
    oldest_path.unlink()
    block_path = tmp_path / "block"
    block_path.touch()
    cluster.start_process("engine-1", [
        "env", f"LD_PRELOAD={cluster.bin_directory / 'file_faults.so'}",
        f"SLOTLOG_FAILED_WRITES=*/{oldest_path.stem}.*", f"SLOTLOG_BLOCK_FILE={block_path}",
        cluster.bin_directory / "scripted_engine", cluster.directory, "--replica", 1])
    wait_until(lambda: cluster.get_status()["engines"][1].get("backfilling"),
               "engine-1 serves and fetches the file")
    engines[2].terminate()
    assert_failure(cluster.run_command("accept-build", "ab" * 32), 2, "two engines are running")
