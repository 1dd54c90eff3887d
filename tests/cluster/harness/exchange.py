"""The example matching engines of a cluster, and order_driver as their load."""

import json
import shutil
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engine
from harness.process import Process
from harness.waiting import TIMEOUT_SECONDS, wait_until

Report = dict[str, Any]


class Exchange:
    """Engines are named by their replica's id."""

    def __init__(self, cluster: Cluster, *engine_arguments: object) -> None:
        self.cluster = cluster
        self.engines: dict[int, Process] = {}
        self._engine_arguments = engine_arguments

    def get_directory(self, engine_id: int) -> Path:
        return self.cluster.directory / f"replica-{engine_id}" / "engine"

    def start_engines(self, *engine_ids: int) -> None:
        for engine_id in engine_ids:
            assert engine_id not in self.engines, f"engine {engine_id} is already running"
            self.engines[engine_id] = start_engine(self.cluster, engine_id, "--report-interval", 50,
                                                   *self._engine_arguments)

    def stop_engines(self, *engine_ids: int) -> None:
        for engine_id in engine_ids:
            assert self.engines.pop(engine_id).terminate() == 0

    def kill_engines(self, *engine_ids: int) -> None:
        for engine_id in engine_ids:
            self.engines.pop(engine_id).kill()

    def wipe_host(self, host_id: int) -> None:
        """Kills the replica and its engine, and deletes the files of both."""
        self.kill_engines(host_id)
        self.cluster.cut_power(f"replica-{host_id}")
        shutil.rmtree(self.get_directory(host_id).parent)

    def start_host(self, host_id: int) -> None:
        self.start_engines(host_id)
        self.cluster.start_nodes(f"replica-{host_id}")

    def read_report(self, engine_id: int) -> Report:
        """The engine's latest report."""
        engine = self.engines[engine_id]

        def has_reported() -> bool:
            assert engine.is_running(), f"{engine.name} has exited: {engine.read_stderr()}"
            return engine.read_stdout().count("\n") > 1

        wait_until(has_reported, f"{engine.name} prints a report")
        report: Report = json.loads(engine.read_stdout().split("\n")[-2])
        return report

    def wait_for_value(self, key: str, minimum: int, *engine_ids: int) -> None:
        wait_until(lambda: all(self.read_report(engine_id)[key] >= minimum
                               for engine_id in engine_ids),
                   f"engines {engine_ids} report {key} of at least {minimum}")

    def wait_for_snapshot(self, *engine_ids: int) -> None:
        """Waits until each engine has accepted a snapshot of entries that none has applied yet."""
        index = max(self.read_report(engine_id)["applied_index"] for engine_id in engine_ids)
        self.wait_for_value("snapshot_index", index + 1, *engine_ids)

    def wait_for_equal_states(self, *engine_ids: int) -> Report:
        """Requires that the log is idle and that no engine ever diverged. Returns one report."""
        reports: list[Report] = []

        def have_settled() -> bool:
            index = self.cluster.get_replica_status(engine_ids[0])["committed_index"]
            reports[:] = map(self.read_report, engine_ids)
            return all(report["applied_index"] == index and "state_digest" in report
                       for report in reports)

        wait_until(have_settled, f"engines {engine_ids} have applied the whole log")
        assert len({report["state_digest"] for report in reports}) == 1, reports
        assert not any(report["divergences"] for report in reports), reports
        return reports[0]

    def read_output(self, firm: int) -> str:
        """Returns one line per message of `firm`, from sequence 1."""
        reader = self.cluster.start_process("output", [
            self.cluster.bin_directory / "read_output", self.cluster.directory, firm])
        assert reader.wait_for_exit() == 0, reader.read_stderr()
        return reader.read_stdout()

    def start_driver(self, *arguments: object) -> Process:
        driver = self.cluster.start_process("driver", [
            self.cluster.bin_directory / "order_driver", self.cluster.directory,
            "--timeout", TIMEOUT_SECONDS, *arguments])
        wait_until(lambda: "started" in driver.read_stderr() or not driver.is_running(),
                   "the driver has opened its sessions and streams")
        return driver

    @contextmanager
    def run_checked_trading(self, engine_ids: tuple[int, ...] = REPLICA_IDS) -> Iterator[None]:
        """Trades during the body. Then the engines must agree with each other and the firms."""
        before = self.wait_for_equal_states(*engine_ids)
        driver = self.start_driver("--firms", 4, "--rate", self.cluster.stream_rate,
                                   "--duration", 1000)
        self.wait_for_snapshot(*engine_ids)
        yield
        self.wait_for_snapshot(*engine_ids)
        driver.send_signal(signal.SIGINT)
        results = read_driver_results(driver)
        after = self.wait_for_equal_states(*engine_ids)
        assert results["added_shares"] == results["removed_shares"] > 0
        assert [after[key] - before[key] for key in ("accepted", "fills", "filled_shares")] == [
            results[key] for key in ("accepted", "fills", "added_shares")]
        assert not any(results["false_messages"][engine_id] for engine_id in engine_ids)


def read_driver_results(driver: Process) -> Report:
    assert driver.wait_for_exit(2 * TIMEOUT_SECONDS) == 0, driver.read_stderr()
    results: Report = json.loads(driver.read_stdout())
    return results
