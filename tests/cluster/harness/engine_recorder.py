"""Records what each replica's engine receives, and the output that the load's firms read."""

from harness.cluster import Cluster
from harness.engine_checker import EngineState, OutputMessage
from harness.engines import EngineSet, start_engine
from harness.load import LOAD_FIRMS
from harness.process import Process
from harness.record import read_engine_states, read_lines, read_output_messages
from harness.waiting import wait_until


class EngineRecorder(EngineSet):
    """Runs one recording_engine per replica, and one record_output per firm of the load."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self._readers = {firm: cluster.start_process(f"output-{firm}", [
            cluster.bin_directory / "record_output", cluster.directory, "--firm", firm])
            for firm in LOAD_FIRMS}

    def wait_for_delivery(self) -> None:
        """Waits until the engines and the readers have every order that is acknowledged now."""
        last_index = self._cluster.get_last_acknowledged_index()
        order_counts = {firm: sum(submitter.count_outcomes("committed")
                                  for submitter in self._cluster.submitters
                                  if submitter.firm == firm) for firm in LOAD_FIRMS}

        def has_delivered() -> bool:
            self._check_programs_are_running()
            # An engine that recomputes missing output prints earlier indexes after its latest one.
            return (all(any(int(line.split()[0]) >= last_index
                            for line in reversed(read_lines(engine.stdout_path)))
                        for engine in self._running_engines.values())
                    and all(reader.read_stdout().count("\n") >= order_counts[firm]
                            for firm, reader in self._readers.items()))

        wait_until(has_delivered, f"the engines and their readers have index {last_index}")

    def finish(self) -> tuple[dict[str, list[EngineState]], dict[int, list[OutputMessage]]]:
        """Stops the programs, and returns what they printed. The load must have ended."""
        self.wait_for_delivery()
        for process in (*self._readers.values(), *self._running_engines.values()):
            assert process.terminate() == 0, f"{process.name}: {process.read_stderr()}"
        return ({engine.name: read_engine_states(engine.stdout_path)
                 for engine in self._recorded_engines},
                {firm: read_output_messages(reader.stdout_path)
                 for firm, reader in self._readers.items()})

    def _start_process(self, replica_id: int, is_recorded: bool) -> Process:
        return start_engine(self._cluster, replica_id, "--snapshot-interval",
                            round(self._cluster.stream_rate / 2), program="recording_engine")

    def _check_programs_are_running(self) -> None:
        super()._check_programs_are_running()
        for process in self._readers.values():
            assert process.is_running(), f"{process.name} has exited: {process.read_stderr()}"
