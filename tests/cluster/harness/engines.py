"""The engines beside the three replicas."""

from abc import ABC, abstractmethod
from typing import Any

from harness.cluster import REPLICA_IDS, Cluster
from harness.process import Process
from harness.waiting import wait_until


def start_engine(cluster: Cluster, replica_id: int, *arguments: object,
                 program: str = "matching_engine") -> Process:
    return cluster.start_process(f"engine-{replica_id}", [
        cluster.bin_directory / program, cluster.directory, "--replica", replica_id, *arguments])


def start_engines(cluster: Cluster, program: str = "matching_engine") -> list[Process]:
    return [start_engine(cluster, replica_id, program=program) for replica_id in REPLICA_IDS]


def wait_for_states(cluster: Cluster, *states: str) -> list[dict[str, Any]]:
    engines: list[dict[str, Any]] = []

    def have_states() -> bool:
        engines[:] = cluster.get_status()["engines"]
        return tuple(engine["state"] for engine in engines) == states

    wait_until(have_states, f"the engines are {states}")
    return engines


class EngineSet(ABC):
    """One recording engine per replica, which a fault kills or wipes with its host."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._running_engines: dict[int, Process] = {}
        self._recorded_engines: list[Process] = []
        for replica_id in REPLICA_IDS:
            self.start_engine(replica_id)

    @abstractmethod
    def _start_process(self, replica_id: int, is_recorded: bool) -> Process:
        """Starts a program that writes "ready" to stderr."""

    def start_engine(self, replica_id: int, is_recorded: bool = True) -> None:
        """Does nothing if it runs. The engine of a lying replica is not recorded."""
        if replica_id in self._running_engines:
            return
        engine = self._start_process(replica_id, is_recorded)
        wait_until(lambda: "ready" in engine.read_stderr() or not engine.is_running(),
                   f"{engine.name} is ready")
        self._running_engines[replica_id] = engine
        if is_recorded:
            self._recorded_engines.append(engine)

    def kill_engine(self, replica_id: int) -> None:
        self._check_programs_are_running()
        if replica_id in self._running_engines:
            self._running_engines.pop(replica_id).kill()

    def wipe_engine(self, replica_id: int) -> None:
        self.kill_engine(replica_id)
        self._cluster.remove_engine_directory(replica_id)

    def _check_programs_are_running(self) -> None:
        for process in self._running_engines.values():
            assert process.is_running(), f"{process.name} has exited: {process.read_stderr()}"
