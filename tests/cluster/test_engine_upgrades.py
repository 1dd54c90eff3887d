"""Changes of the engines' program and rules, and the runbooks of docs/engine-upgrades.md."""

import json
import os
import re
import shlex
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.engines import start_engines, wait_for_states
from harness.gateway import Gateway
from harness.process import Process
from harness.python_package import load_package
from harness.standby import (continue_at_second_site, read_report, start_standby,
                             wait_until_copied)
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

PAGE = Path(__file__).parents[2] / "docs" / "engine-upgrades.md"
# Sends a command to the test, which owns the engines' processes, and waits for its answer.
SERVICE_MANAGER = """
stop_engine() { echo "service stop $1"; read -r; }
start_engine() { echo "service start $1 $2"; read -r; }
"""


class Exchange:
    """A cluster whose scripted engines echo each operator's message to firm 0."""

    def __init__(self, cluster: Cluster, package: Any, work_directory: Path,
                 is_started: bool = False) -> None:
        self.cluster = cluster
        self.package = package
        self.engines: dict[int, Process] = {}
        self._work_directory = work_directory
        self.old_build = cluster.bin_directory / "scripted_engine"
        if not is_started:
            cluster.start()
        self.start_engines(self.old_build)
        self.wait_until_running()

    def make_build(self, *arguments: object, is_same_file: bool = False) -> Path:
        """A program with these options. Its executable differs in one byte, as after a rebuild."""
        number = len(list(self._work_directory.glob("build-*.sh")))
        script = self._work_directory / f"build-{number}.sh"
        executable = self.old_build if is_same_file else script.with_suffix("")
        if not is_same_file:
            subprocess.run(["sh", "-c", f'cp "$0" "$1" && echo {number} >> "$1"', self.old_build,
                            executable], check=True)
        command = shlex.join(map(str, [executable, *arguments]))
        script.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        script.chmod(0o700)
        return script

    def start_engines(self, build: Path, replica_ids: Iterable[int] = REPLICA_IDS) -> None:
        for replica_id in replica_ids:
            self.engines[replica_id] = self.cluster.start_process(
                f"engine-{replica_id}", [build, self.cluster.directory, "--replica", replica_id])

    def stop_engines(self, how: str = "stop", replica_ids: Iterable[int] = REPLICA_IDS) -> None:
        for replica_id in replica_ids:
            engine = self.engines.pop(replica_id)
            if how == "stop":
                engine.terminate()
                continue
            engine.kill()
            if how != "kill":
                self.cluster.remove_shared_memory(f"engine-{replica_id}")
            if how == "wipe":
                self.cluster.remove_engine_directory(replica_id)

    def wait_until_running(self) -> None:
        wait_for_states(self.cluster, *["running"] * 3)
        self.cluster.wait_until_healthy()

    def wait_for_build_hash(self, replica_ids: Iterable[int] = REPLICA_IDS) -> str:
        """Waits until these engines ask for the operator's decision."""
        def find_hashes() -> list[re.Match[str] | None]:
            engines = self.cluster.get_status()["engines"] or [{}] * 3
            return [re.search(r"accept-build DIR (\w{64})", engines[replica_id].get("reason", ""))
                    for replica_id in replica_ids]

        wait_until(lambda: all(find_hashes()), "the engines report their build hash")
        match = find_hashes()[0]
        assert match
        return match[1]

    def check_engines_fail(self, error: str, replica_ids: Iterable[int] = REPLICA_IDS) -> None:
        for replica_id in replica_ids:
            engine = self.engines[replica_id]
            assert engine.wait_for_exit() == 2 and error in engine.read_stderr()
            report = self.cluster.get_status()["engines"][replica_id]
            assert report["state"] == "failed" and error in report["reason"]

    def log_command(self, *arguments: Any) -> int:
        return int(json.loads(self.cluster.read_output(*arguments))["index"])

    def send_texts(self, *texts: str) -> list[int]:
        """Returns their indexes once all running engines have applied them."""
        indexes = [self.log_command("send-message", text) for text in texts]
        wait_until(lambda: all(engine["applied_index"] >= indexes[-1]
                               for engine in self.cluster.get_status()["engines"]
                               if engine["state"] == "running"), "the engines have applied them")
        return indexes

    def read_texts(self, reader: Any, count: int) -> list[str]:
        texts: list[str] = []

        def has_all() -> bool:
            texts.extend(message.payload.decode() for message in reader.wait())
            return len(texts) >= count

        wait_until(has_all, f"the reader has {count} messages")
        return texts

    def tail_texts(self) -> list[str]:
        lines = self.cluster.run_command("tail", "--output", "--firm", 0, "--json").stdout
        return [bytes.fromhex(json.loads(line)["payload_hex"]).decode()
                for line in lines.splitlines()]

    def open_reader(self, *arguments: object, **options: object) -> Any:
        reader = self.package.OutputReader(self.cluster.directory)
        reader.open_stream(0, *arguments, **options)
        return reader

    def check_output(self, *texts: str) -> None:
        if self.package is None:
            wait_until(lambda: len(self.tail_texts()) >= len(texts), "the output is complete")
            assert self.tail_texts() == list(texts)
            return
        with self.open_reader() as reader:
            assert self.read_texts(reader, len(texts)) == list(texts)

    def follow_runbook(self, heading: str, **variables: object) -> str:
        """Runs the shell block of that section, and returns its output."""
        match = re.search(rf"^### {heading}\n.*?^```sh\n(.*?)^```", PAGE.read_text(), re.M | re.S)
        assert match
        environment = {"DIR": self.cluster.directory, **variables,
                       "PATH": f"{self.cluster.bin_directory}:{os.environ['PATH']}"}
        output = ""
        with subprocess.Popen(
                ["timeout", str(4 * TIMEOUT_SECONDS), "bash", "-euo", "pipefail", "-c",
                 SERVICE_MANAGER + match[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                env={**os.environ, **{key: str(value) for key, value in environment.items()}},
                text=True) as shell:
            assert shell.stdin and shell.stdout
            for line in shell.stdout:
                match line.split():
                    case ["service", "stop", replica_id]:
                        self.stop_engines("stop", [int(replica_id)])
                    case ["service", "start", replica_id, build]:
                        self.start_engines(Path(build), [int(replica_id)])
                    case _:
                        output += line
                        continue
                print(file=shell.stdin, flush=True)
        assert shell.returncode == 0, output
        return output


@pytest.fixture
def exchange(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, request: pytest.FixtureRequest,
             tmp_path: Path) -> Iterator[Exchange]:
    # Smoke tests also run under the sanitizers, and Python cannot load a sanitized library.
    is_smoke = request.node.get_closest_marker("smoke")
    exchange = Exchange(cluster, None if is_smoke else load_package(cluster, monkeypatch), tmp_path)
    yield exchange
    exchange.stop_engines("kill", list(exchange.engines))
    for path in tmp_path.glob("build-*"):
        path.unlink()


@pytest.mark.smoke
@pytest.mark.parametrize("how, change, is_same_file", [
    ("stop", "--change", False), ("stop", "--ignore", False), ("kill", "--change", False),
    ("kill", "--change", True)])
def test_changed_output_stops_the_engines_and_the_earlier_build_continues(
        exchange: Exchange, how: str, change: str, is_same_file: bool) -> None:
    exchange.send_texts("a")
    snapshot_index = exchange.log_command("snapshot")
    indexes = exchange.send_texts("b", "fill")
    exchange.check_output("a", "b", "fill")
    exchange.stop_engines(how)
    error = (f"message 3 of firm 0 differs at index {indexes[1]}: stored {b'fill'.hex()}"
             if how == "stop" else f"the entries {snapshot_index + 1} to {indexes[1]}")
    new_build = exchange.make_build(change, "fill", is_same_file=is_same_file)
    for _ in range(2):
        exchange.start_engines(new_build)
        exchange.check_engines_fail(error)
    exchange.start_engines(exchange.old_build)
    exchange.send_texts("c")
    exchange.check_output("a", "b", "fill", "c")


@pytest.mark.parametrize("how", ["stop", "kill"])
def test_rebuild_with_equal_output_needs_no_command(exchange: Exchange, how: str) -> None:
    exchange.send_texts("a", "b")
    exchange.stop_engines(how)
    exchange.start_engines(exchange.make_build())
    exchange.wait_until_running()
    exchange.send_texts("c")
    exchange.check_output("a", "b", "c")
    assert len(set(re.findall(r"build=(\w+)", exchange.cluster.read_output(
        "tail", "--replica", 0)))) == 2


@pytest.mark.parametrize("how", ["power-loss", "wipe"])
def test_new_build_without_a_mark_waits(exchange: Exchange, how: str) -> None:
    exchange.send_texts("fill")
    exchange.stop_engines(how)
    exchange.start_engines(exchange.make_build("--change", "fill"))
    exchange.wait_for_build_hash()
    with exchange.open_reader() as reader:
        wait_until(lambda: reader.wait() or reader.explain_stall(), "the reader stalls")
        exchange.stop_engines()
        exchange.start_engines(exchange.old_build)
        assert exchange.read_texts(reader, 1) == ["fill"]


@pytest.mark.parametrize("answers_ticks", [False, True])
def test_records_after_a_snapshot_need_a_check_only_if_they_were_answered(
        exchange: Exchange, answers_ticks: bool) -> None:
    exchange.send_texts("fill")
    if answers_ticks:
        exchange.send_texts("answer-ticks")
    with exchange.open_reader() as reader:
        index = exchange.log_command("snapshot")
        wait_until(lambda: all(engine["snapshot_index"] == index
                               for engine in exchange.cluster.get_status()["engines"]),
                   "all engines have the snapshot")
        if answers_ticks:
            wait_until(lambda: any(message.log_index > index for message in reader.wait()),
                       "a record after the snapshot is answered")
    exchange.stop_engines("power-loss")
    exchange.start_engines(exchange.make_build("--change", "fill"))
    if answers_ticks:
        exchange.wait_for_build_hash()
    else:
        exchange.check_output("fill")


def test_wiped_host_starts_a_new_build_from_the_next_snapshot(exchange: Exchange) -> None:
    exchange.send_texts("fill")
    exchange.stop_engines("wipe", [2])
    exchange.start_engines(exchange.make_build("--change", "fill"), [2])
    build_hash = exchange.wait_for_build_hash([2])
    result = exchange.cluster.run_command("accept-build", build_hash)
    assert result.returncode == 2 and "two engines are running" in result.stderr
    exchange.log_command("snapshot")
    exchange.wait_until_running()
    exchange.stop_engines("stop", [0])
    exchange.check_output("fill")


@pytest.mark.parametrize("how", ["wipe", "stop"])
@pytest.mark.parametrize("lowest_rules", [0, 1])
def test_new_build_replays_no_entry_below_a_certified_snapshot(exchange: Exchange, how: str,
                                                               lowest_rules: int) -> None:
    """Engine 2 misses two upgrades. The last build cannot reproduce the first entries."""
    states = ("running", "running", "absent" if how == "wipe" else "unreachable")
    exchange.stop_engines(how, [2])
    exchange.send_texts("fill")
    exchange.stop_engines("stop", [0, 1])
    exchange.start_engines(exchange.make_build("--highest-rules", 1), [0, 1])
    wait_for_states(exchange.cluster, *states)
    exchange.log_command("set-rules", 1, "--force")
    exchange.log_command("snapshot")
    exchange.log_command("snapshot")
    exchange.stop_engines("stop", [0, 1])
    new_build = exchange.make_build("--lowest-rules", lowest_rules, "--highest-rules", 1,
                                    "--change", "fill")
    exchange.start_engines(new_build, [0, 1])
    wait_for_states(exchange.cluster, *states)
    exchange.start_engines(new_build, [2])
    exchange.wait_until_running()
    assert exchange.cluster.get_status()["engines"][2]["divergence_count"] == 0
    exchange.stop_engines("stop", [0])
    exchange.send_texts("b")
    exchange.check_output("fill", "b!")


@pytest.mark.parametrize("has_certificate", [True, False])
@pytest.mark.parametrize("is_waiting", [True, False])
def test_acceptance_voids_an_uncertified_snapshot(exchange: Exchange, has_certificate: bool,
                                                  is_waiting: bool) -> None:
    """With `is_waiting`, engine 0 has restored that snapshot before the acceptance."""
    exchange.send_texts("a")
    if has_certificate:
        exchange.log_command("snapshot")
    [index] = exchange.send_texts("fill")
    exchange.stop_engines("stop", [1, 2])
    assert exchange.cluster.run_command("snapshot", "--timeout", 1).returncode == 1
    directory = exchange.cluster.directory / "replica-0" / "engine" / "snapshots"
    wait_until(lambda: any(int(path.stem) > index for path in directory.glob("*.snapshot")),
               "engine 0 has stored the snapshot")
    exchange.log_command("send-message", "b")
    exchange.stop_engines("power", [0])
    new_build = exchange.make_build("--change", "fill")
    exchange.start_engines(new_build, [0])
    build_hash = exchange.wait_for_build_hash([0])
    if not is_waiting:
        exchange.stop_engines("stop", [0])
    exchange.log_command("accept-build", build_hash)
    result = exchange.cluster.run_command("tail", "--output", "--firm", 0, "--archive",
                                          exchange.cluster.directory / "replica-2")
    assert result.returncode == 1 and "accept-build" in result.stderr
    assert len(result.stdout.splitlines()) == int(has_certificate)
    exchange.start_engines(new_build, [1] if is_waiting else [0, 1])
    exchange.check_output("a", "changed", "b")


def test_archive_has_a_close_that_an_accepted_build_certifies(exchange: Exchange,
                                                              tmp_path: Path) -> None:
    """Engine 0 logs a digest of that close with each build."""
    cluster, archive = exchange.cluster, tmp_path / "archive"
    archive.mkdir()
    cluster.stop_nodes(*reversed(NODES))
    cluster.set_setting("archive_command", f'test "$2" != 0 || cp "$1" {archive}/')
    cluster.start_nodes(*NODES)
    exchange.wait_until_running()
    exchange.send_texts("fill")
    exchange.stop_engines("stop", [1, 2])
    index = cluster.get_replica_status(0)["committed_index"]
    assert cluster.run_command("close-day", "--timeout", 1).returncode == 1
    wait_until(lambda: cluster.get_replica_status(0)["committed_index"] >= index + 2,
               "engine 0 has logged its digest")
    exchange.log_command("send-message", "b")
    exchange.stop_engines("power", [0])
    new_build = exchange.make_build("--change", "fill")
    exchange.start_engines(new_build, [0])
    exchange.log_command("accept-build", exchange.wait_for_build_hash([0]))
    exchange.start_engines(new_build, [1])
    assert json.loads(cluster.read_output("close-day", "--wait"))["archived"]
    report = json.loads(cluster.read_output("verify", "--archive", archive, "--json"))
    assert report["unknown"] == []


def test_one_wrong_build_is_rolled_back(exchange: Exchange) -> None:
    exchange.stop_engines("stop", [2])
    exchange.start_engines(exchange.make_build("--change", "fill"), [2])
    exchange.wait_until_running()
    exchange.send_texts("fill")
    wait_for_states(exchange.cluster, "running", "running", "diverged")
    exchange.stop_engines("stop", [2, 0])
    exchange.start_engines(exchange.old_build, [2])
    exchange.check_output("fill")


def test_changed_build_waits_at_the_second_site(exchange: Exchange, tmp_path: Path) -> None:
    cluster = exchange.cluster
    standby = start_standby(cluster, tmp_path / "copy")
    exchange.send_texts("fill")
    wait_until_copied(cluster, standby)
    standby.terminate()
    exchange.stop_engines("kill")
    cluster.kill_nodes(*NODES)
    cluster.remove_shared_memory()
    first_site, cluster.directory = cluster.directory, tmp_path / "second-site"
    cluster.read_output("init", "--from-cluster", first_site, "--from-archive", tmp_path / "copy")
    cluster.start_nodes(*NODES)
    exchange.start_engines(exchange.make_build("--change", "fill"))
    exchange.wait_for_build_hash()
    exchange.stop_engines()
    exchange.start_engines(exchange.old_build)
    exchange.check_output("fill")


def test_failover_from_a_log_without_a_build_needs_accept_build(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    """Like a copy of an earlier release, this one ends before the engines' first record."""
    cluster.start()
    standby = start_standby(cluster, tmp_path / "copy")
    cluster.read_output("send-message", "fill")
    wait_until_copied(cluster, standby)
    standby.terminate()
    exchange = Exchange(cluster, load_package(cluster, monkeypatch), tmp_path, is_started=True)
    exchange.check_output("fill")
    exchange.stop_engines("kill")
    warnings = continue_at_second_site(cluster, tmp_path / "copy")
    cluster.start_nodes(*NODES)
    changed_build = exchange.make_build("--change", "fill")
    exchange.start_engines(changed_build)
    build_hash = exchange.wait_for_build_hash()
    for engine in cluster.get_status()["engines"]:
        assert engine["applied_index"] == 0 and "names no build" in engine["reason"]
    assert json.loads(cluster.read_output("accept-build", build_hash))["first_void_index"] == 1
    exchange.wait_until_running()
    exchange.check_output("changed")
    assert "accept-build" in warnings


@pytest.mark.parametrize("source", ["copy", "archive", "log"])
def test_upgrade_after_a_close_keeps_the_earlier_output_at_the_second_site(
        exchange: Exchange, tmp_path: Path, source: str) -> None:
    """The source `log` is a copy that has lost the engines' files."""
    cluster = exchange.cluster
    (tmp_path / "archive").mkdir()
    cluster.stop_nodes(*reversed(NODES))
    cluster.set_setting("archive_command", f'test "$2" != 0 || cp "$1" {tmp_path}/archive/')
    cluster.start_nodes(*NODES)
    exchange.wait_until_running()
    standby = start_standby(cluster, tmp_path / "copy")
    exchange.send_texts("fill")
    close_index = exchange.log_command("close-day")
    exchange.stop_engines()
    last_index = cluster.get_replica_status(0)["committed_index"]
    new_build = exchange.make_build("--change", "fill")
    exchange.start_engines(new_build)
    wait_until(lambda: cluster.get_replica_status(0)["archived_index"] >= last_index + 2,
               "replica 0 has archived the declarations of two engines")
    wait_until_copied(cluster, standby)
    wait_until(lambda: read_report(standby)["snapshot_index"] == close_index,
               "the copy has the snapshot")
    standby.kill()
    exchange.stop_engines("kill")
    if source == "log":
        shutil.rmtree(tmp_path / "copy" / "engine")

    continue_at_second_site(cluster, tmp_path / source.replace("log", "copy"), "--set",
                            "archive_command=true")
    cluster.start_nodes(*NODES)
    exchange.start_engines(new_build)
    if source == "log":
        with exchange.open_reader() as reader:
            def has_stopped() -> bool:
                assert not reader.wait(0.1)
                return all(engine["state"] in ("failed", "diverged")
                           for engine in cluster.get_status()["engines"] or [{"state": ""}])

            wait_until(has_stopped, "the engines have contradicted the certificate")
            assert not reader.wait(0.5)
        return
    exchange.wait_until_running()
    exchange.send_texts("later")
    exchange.check_output("fill", "later")


def test_engine_without_the_rules_version_stops_at_its_index(exchange: Exchange) -> None:
    new_build = exchange.make_build("--highest-rules", 1)
    exchange.stop_engines("stop", [0, 1])
    exchange.start_engines(new_build, [0, 1])
    exchange.wait_until_running()
    result = exchange.cluster.run_command("set-rules", 1)
    assert result.returncode == 2 and "engine-2 has declared the rules versions 0 to 0" in (
        result.stderr)
    exchange.send_texts("a")
    index = exchange.log_command("set-rules", 1, "--force")
    exchange.check_engines_fail(f"index {index} needs rules version 1", [2])
    exchange.log_command("snapshot")

    exchange.stop_engines()
    exchange.start_engines(new_build)
    exchange.send_texts("b")
    exchange.log_command("set-rules", 0)
    exchange.send_texts("c")
    exchange.check_output("a", "b!", "c")


@pytest.mark.parametrize("change, difference", [
    (["--change", "b"], f"stored 62 of index {{index}}, replayed {b'changed'.hex()}"),
    (["--ignore", "b"], "stored 62 of index {index}, replayed 63")])
def test_offline_replay_names_the_first_difference(exchange: Exchange, change: list[str],
                                                   difference: str) -> None:
    def replay_log(*arguments: object) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([exchange.old_build, *map(str, arguments), "--replay", directory],
                              capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    directory = exchange.cluster.directory / "replica-0"
    index = exchange.send_texts("a", "b", "c")[1]
    exchange.log_command("snapshot")
    exchange.send_texts("d")
    wait_until(lambda: replay_log().stdout == "3 equal, 1 unchecked\n", "replica-0 has the files")
    result = replay_log(*change)
    assert result.returncode == 1
    assert f"message 2 of firm 0 differs at index {index}: {difference.format(index=index)}" in (
        result.stderr)


def test_runbook_for_a_rolling_upgrade(exchange: Exchange) -> None:
    with exchange.open_reader() as reader:
        exchange.send_texts("a")
        exchange.follow_runbook("Rolling upgrade", NEW=exchange.make_build("--highest-rules", 1))
        exchange.send_texts("b")
        assert exchange.read_texts(reader, 2) == ["a", "b!"]
    assert exchange.cluster.get_replica_status(0)["rules_version"] == 1


def test_runbook_for_a_restart_from_a_snapshot(exchange: Exchange) -> None:
    exchange.send_texts("fill")
    exchange.follow_runbook("Restart from a snapshot",
                            NEW=exchange.make_build("--change", "fill", "--state-version", 1))
    exchange.send_texts("fill")
    exchange.check_output("fill", "changed")


@pytest.mark.parametrize("text", ["throw", "crash"])
def test_runbook_for_an_entry_that_stops_all_engines(exchange: Exchange, text: str) -> None:
    exchange.send_texts("a")
    with exchange.open_reader() as reader:
        assert exchange.read_texts(reader, 1) == ["a"]
        index = exchange.log_command("send-message", text)
        exchange.log_command("send-message", "b")
        engines = wait_for_states(exchange.cluster,
                                  *["failed" if text == "throw" else "unreachable"] * 3)
        assert text == "crash" or {engine["applied_index"] for engine in engines} == {index}
        for engine in exchange.engines.values():
            engine.wait_for_exit()
        output = exchange.follow_runbook("An entry that stops all engines", APPLIED_INDEX=index,
                                         NEW=exchange.make_build("--change", text))
        assert f"message={text.encode().hex()}" in output
        assert exchange.read_texts(reader, 2) == ["changed", "b"]


@pytest.mark.parametrize("heading", ["Rolling upgrade", "An entry that stops all engines"])
def test_runbook_replays_no_entry_of_earlier_rules(exchange: Exchange, heading: str) -> None:
    exchange.send_texts("fill")
    exchange.follow_runbook("Restart from a snapshot", NEW=exchange.make_build("--ignore", "fill"))
    index = exchange.log_command("send-message", "a" if heading == "Rolling upgrade" else "throw")
    if heading != "Rolling upgrade":
        for engine in exchange.engines.values():
            engine.wait_for_exit()
    exchange.follow_runbook(heading, APPLIED_INDEX=index, NEW=exchange.make_build(
        "--ignore", "fill", "--change", "throw", "--highest-rules", 1))
    exchange.check_output("fill", "a" if heading == "Rolling upgrade" else "changed")


def test_runbook_for_accepting_a_build(exchange: Exchange) -> None:
    def check_void(reader: Any) -> None:
        with pytest.raises(exchange.package.RecoveryError, match=f"from index {void_index} on"):
            exchange.read_texts(reader, 1)
        assert reader.get_stream_state(0).status.name == "REJECTED"
        reader.wait(0)

    [valid_index] = exchange.send_texts("a")
    void_index = exchange.log_command("snapshot") + 1
    [fill_index] = exchange.send_texts("fill")
    gateway = Gateway(exchange.cluster)
    connection = gateway.request_login(0)
    session, _ = connection.read_acceptance()
    assert connection.read_messages(2) == [b"a", b"fill"]
    with exchange.open_reader() as reader:
        assert exchange.read_texts(reader, 2) == ["a", "fill"]
        new_build = exchange.make_build("--change", "fill")
        exchange.stop_engines("kill")
        exchange.start_engines(new_build)
        output = exchange.follow_runbook("Accepting a build", NEW=new_build,
                                         HASH=exchange.wait_for_build_hash())
        assert f'"first_void_index":{void_index}' in output
        check_void(reader)

    exchange.send_texts("b")
    for previous_index in (None, fill_index):
        with exchange.open_reader(3, previous_index=previous_index) as reader:
            check_void(reader)
    with exchange.open_reader(2, previous_index=valid_index) as reader:
        assert exchange.read_texts(reader, 2) == ["changed", "b"]
        assert reader.get_output_generation(0) == 1
    with exchange.open_reader(3, previous_index=fill_index, from_output_generation=1) as reader:
        assert exchange.read_texts(reader, 1) == ["b"]

    # The manual's way to start at the end of the output.
    with exchange.open_reader(2**63 - 1) as reader:
        wait_until(lambda: reader.wait(0.1) or reader.get_stream_state(0).status.name == "OPEN",
                   "the stream beyond the end opens")
        assert reader.get_stream_state(0).last_sequence == 3
        stream = reader.open_stream(0, 4, from_generation=reader.get_cluster_generation(),
                                    from_output_generation=reader.get_output_generation(0))
        wait_until(lambda: reader.wait(0.1)
                   or reader.get_stream_state(stream).status.name == "OPEN",
                   "the stream at the end opens")

    tail_arguments = ("tail", "--output", "--firm", 0, "--from", 3)
    result = exchange.cluster.run_command(*tail_arguments)
    assert (result.returncode, result.stdout) == (1, "") and "void" in result.stderr
    assert exchange.cluster.read_output(*tail_arguments, "--from-output-generation", 1)

    assert "void" in connection.read_disconnection()[1]
    for name in (session, ""):
        assert gateway.request_login(0, 3, name).read_disconnection()[0] == "S"
    connection = gateway.request_login(0)
    new_session, _ = connection.read_acceptance()
    assert connection.read_messages(3) == [b"a", b"changed", b"b"]
    connection.close()
    connection = gateway.request_login(0, 3, new_session)
    assert connection.read_acceptance() == (new_session, 3) and new_session != session
    connection.close()

    # The acceptance covers one start.
    exchange.stop_engines()
    exchange.start_engines(exchange.make_build("--change", "b"))
    exchange.check_engines_fail("message 3 of firm 0 differs")


def test_running_engine_stops_at_an_acceptance(exchange: Exchange) -> None:
    exchange.stop_engines("stop", [0, 1])
    wait_for_states(exchange.cluster, "unreachable", "unreachable", "running")
    index = exchange.log_command("accept-build", "ab" * 32)
    assert exchange.engines[2].wait_for_exit() == 1
    assert f"accepted a build at index {index}" in exchange.engines[2].read_stderr()


def test_idle_log_gets_no_chain_of_snapshots(exchange: Exchange) -> None:
    exchange.stop_engines()
    exchange.start_engines(exchange.make_build("--snapshot-interval", 1, is_same_file=True))
    exchange.wait_until_running()
    indexes = exchange.send_texts("a") + [exchange.log_command("snapshot")]
    exchange.cluster.wait_until_healthy()
    indexes.append(exchange.log_command("snapshot"))
    log = exchange.cluster.read_output("tail", "--replica", 0)
    assert {int(index) for index in re.findall(r"snapshot_index=(\d+)", log)} == set(indexes)


def test_timer_that_is_already_due_gets_one_tick(exchange: Exchange) -> None:
    with exchange.open_reader() as reader:
        exchange.send_texts("timer 0")
        assert exchange.read_texts(reader, 1)[0].startswith("fired")


def test_example_replays_its_own_output(cluster: Cluster) -> None:
    cluster.start()
    engines = start_engines(cluster)
    wait_for_states(cluster, *["running"] * 3)
    subprocess.run([cluster.bin_directory / "order_driver", cluster.directory, "--firms", "2",
                    "--rate", "1000", "--duration", "0.1"], check=True, capture_output=True)
    index = json.loads(cluster.read_output("snapshot"))["index"]
    wait_until(lambda: cluster.get_status()["engines"][0]["snapshot_index"] == index,
               "engine-0 has the snapshot")
    engines[0].terminate()
    report = json.loads(subprocess.check_output(
        [cluster.bin_directory / "matching_engine", "--replay", cluster.directory / "replica-0"]))
    assert report["first_index"] == 1 and report["last_index"] >= index
    assert report["equal_messages"] > 0 and report["difference"] is None


def test_example_outlives_the_reader_of_its_reports(cluster: Cluster) -> None:
    cluster.start()
    read_end, write_end = os.pipe()
    os.close(read_end)
    with subprocess.Popen([cluster.bin_directory / "matching_engine", cluster.directory,
                           "--replica", "0"], stdout=write_end, stderr=write_end) as engine:
        os.close(write_end)
        try:
            wait_for_states(cluster, "running", "absent", "absent")
        finally:
            engine.terminate()
    assert engine.returncode == 0
