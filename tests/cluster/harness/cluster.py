"""One cluster directory and every process that a test starts on it."""

import json
import re
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from harness.checker import Entry, Session, find_violations
from harness.process import Process
from harness.submitter import Submitter
from harness.waiting import TIMEOUT_FACTOR, TIMEOUT_SECONDS, wait_until

REPLICA_IDS = (0, 1, 2)
REPLICAS = tuple(f"replica-{node_id}" for node_id in range(3))
MEMNODES = tuple(f"memnode-{node_id}" for node_id in range(3))
NODES = MEMNODES + REPLICAS
FIRM_COUNT = 8
DEFAULT_STREAM_RATE = 2000
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING): \w+Sanitizer|runtime error:")

# Small enough that a short test wraps the buffer, rolls segments and takes checkpoints.
DEFAULT_SETTINGS: dict[str, object] = {
    "write_ahead_buffer_bytes": 16 << 20,
    "segment_bytes": 1 << 20,
    "checkpoint_interval_bytes": 512 << 10,
}


class Cluster:
    """Nodes are named as in `slotlog status`: "replica-0", "memnode-2"."""

    def __init__(self, bin_directory: Path, work_directory: Path, transport: str,
                 stream_rate: float = DEFAULT_STREAM_RATE) -> None:
        self.stream_rate = stream_rate
        self.bin_directory = bin_directory
        self.program = str(bin_directory / "slotlog")
        self.transport = transport
        self.directory = work_directory / "cluster"
        self.log_directory = work_directory / "logs"
        self.log_directory.mkdir(parents=True)
        # Precedes each background command, for example ["taskset", "-c", "0,1"].
        self.command_prefix: list[str] = []
        # The nodes that are expected to be running or paused.
        self.nodes: dict[str, Process] = {}
        self.submitters: list[Submitter] = []
        # The records of clients that are no submitter.
        self.other_sessions: list[Session] = []
        self._processes: list[Process] = []
        self._cluster_ids: set[str] = set()
        # Set where concurrent tests use the same cluster id.
        self.directory_hash = ""

    # Commands

    def run_command(self, subcommand: str, *arguments: object, stdin: str = "",
                    directory: Path | None = None) -> subprocess.CompletedProcess[str]:
        """Runs `slotlog SUBCOMMAND DIR ARGUMENTS...` to its end."""
        command = [self.program, subcommand, str(directory or self.directory), *map(str, arguments)]
        result = subprocess.run(command, input=stdin, capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS)
        assert result.returncode >= 0 and not SANITIZER_REPORT.search(result.stderr), result
        return result

    def read_output(self, subcommand: str, *arguments: object) -> str:
        result = self.run_command(subcommand, *arguments)
        assert result.returncode == 0, f"{result.args} failed: {result.stderr}"
        return result.stdout

    def start_process(self, name: str, command: list[object]) -> Process:
        log_prefix = self.log_directory / f"{len(self._processes):03}-{name}"
        self._processes.append(Process([*self.command_prefix, *map(str, command)], log_prefix))
        return self._processes[-1]

    def start_command(self, subcommand: str, *arguments: object,
                      directory: Path | None = None) -> Process:
        return self.start_process(
            subcommand, [self.program, subcommand, directory or self.directory, *arguments])

    # Files

    def initialize(self, *arguments: object, **settings: object) -> None:
        """Runs `init`. Each keyword is a key of cluster.toml."""
        if self.transport == "rdma":
            # In an emulated guest, six RDMA handshakes can exceed the 2 s timeout of `status`.
            settings.setdefault("operator_transport", "shm")
        options = [f"--set={key}={value}" for key, value in (DEFAULT_SETTINGS | settings).items()]
        self.read_output("init", "--firms", FIRM_COUNT, "--transport", self.transport, *options,
                         *arguments)
        self.register_cluster_id()

    def register_cluster_id(self) -> None:
        """Adds the cluster in the directory to those whose shared memory is listed and removed."""
        self.add_cluster_id(self.read_config()["cluster_id"])

    def add_cluster_id(self, cluster_id: str) -> None:
        self._cluster_ids.add(cluster_id)

    def read_config(self) -> dict[str, Any]:
        return tomllib.loads((self.directory / "cluster.toml").read_text())

    def set_setting(self, key: str, value: object) -> None:
        """Changes cluster.toml for the nodes that start afterwards."""
        path = self.directory / "cluster.toml"
        text, count = re.subn(f"^{key} = .*", f"{key} = {json.dumps(value)}", path.read_text(),
                              flags=re.MULTILINE)
        assert count == 1, key
        path.with_suffix(".new").write_text(text)
        path.with_suffix(".new").replace(path)

    def get_data_directory(self, node: str) -> Path:
        return self.directory / node / "data"

    def list_shared_memory_files(self, node: str = "") -> list[Path]:
        return [path for cluster_id in self._cluster_ids
                for path in Path("/dev/shm").glob(f"slotlog-{cluster_id}-{self.directory_hash}*")
                if node in path.name]

    def remove_engine_directory(self, replica_id: int) -> None:
        """Atomic, because a running replica also deletes files there."""
        path = self.directory / f"replica-{replica_id}" / "engine"
        shutil.rmtree(path.rename(self.log_directory / "removed-engine"), ignore_errors=True)

    def remove_shared_memory(self, node: str = "") -> None:
        for path in self.list_shared_memory_files(node):
            path.unlink()

    # Nodes

    def start(self, **settings: object) -> None:
        self.initialize(**settings)
        self.start_nodes(*NODES)
        self.wait_for_full_view()

    def start_nodes(self, *nodes: str, directory: Path | None = None) -> None:
        for node in nodes:
            assert node not in self.nodes, f"{node} is already running"
            role, node_id = node.split("-")
            self.nodes[node] = self.start_process(
                node, [self.program, role, directory or self.directory, "--id", node_id])

    def start_preloaded_node(self, node: str, library: str, **environment: object) -> None:
        """`library` is in programs/. Each keyword is an environment variable."""
        prefix = self.command_prefix
        self.command_prefix = [*prefix, "env", f"LD_PRELOAD={self.bin_directory}/{library}.so",
                               *(f"{name}={value}" for name, value in environment.items())]
        self.start_nodes(node)
        self.command_prefix = prefix

    def stop_nodes(self, *nodes: str) -> None:
        """Shuts the nodes down cleanly, one after the other."""
        for node in nodes:
            exit_status = self.nodes.pop(node).terminate()
            assert exit_status == 0, f"{node} exited with status {exit_status}"

    def kill_nodes(self, *nodes: str) -> None:
        self.check_nodes_are_running()
        for node in nodes:
            self.nodes[node].send_signal(signal.SIGKILL)
        for node in nodes:
            self.nodes.pop(node).wait_for_exit()

    def cut_power(self, *nodes: str) -> None:
        """Kills the nodes and removes their shared memory. Unsynced disk writes survive."""
        self.kill_nodes(*nodes)
        for node in nodes:
            self.remove_shared_memory(node)

    def check_nodes_are_running(self) -> None:
        for node, process in self.nodes.items():
            assert process.is_running(), f"{node} has exited: {process.read_stderr()[-2000:]}"

    # Status

    def get_status(self) -> dict[str, Any]:
        self.check_nodes_are_running()
        status: dict[str, Any] = json.loads(self.read_output("status", "--json"))
        return status

    def get_replica_status(self, replica_id: int, accepts_minimal: bool = False) -> dict[str, Any]:
        """Waits for an answer: on an overloaded machine, a running replica can miss a query."""
        status: dict[str, Any] = {}

        def has_answered() -> bool:
            nonlocal status
            status = self.get_status()["replicas"][replica_id]
            return bool(status["reachable"]) and (accepts_minimal or "minimal" not in status)

        wait_until(has_answered, f"replica-{replica_id} reports its status")
        return status

    def find_leader(self) -> int:
        """The leader of the highest view that any replica reports."""
        replicas: list[dict[str, Any]] = []

        def has_report() -> bool:
            replicas[:] = [status for status in self.get_status()["replicas"] if "leader" in status]
            return bool(replicas)

        wait_until(has_report, "a replica reports its leader")
        return int(max(replicas, key=lambda replica: int(replica["view"]))["leader"])

    def wait_for_full_view(self) -> None:
        def is_full() -> bool:
            replicas = self.get_status()["replicas"]
            return all(replica.get("path") == "fast" for replica in replicas)

        wait_until(is_full, "all three replicas are on the fast path")

    def wait_for_memnodes(self) -> None:
        wait_until(lambda: all(node["ready"] for node in self.get_status()["memnodes"]),
                   "all three memory nodes are ready")

    def wait_until_healthy(self, *arguments: object) -> None:
        self.read_output("wait-healthy", "--timeout", TIMEOUT_SECONDS - 5, *arguments)

    # Clients

    def start_submitter(self, firm: int, *arguments: object,
                        timeout_seconds: float = 50 * TIMEOUT_FACTOR,
                        directory: Path | None = None) -> Submitter:
        process = self.start_command("submit", "--firm", firm, "--hex", "--timeout",
                                     timeout_seconds, *arguments, directory=directory)
        self.submitters.append(Submitter(process, firm, self.stream_rate))
        return self.submitters[-1]

    def commit_orders(self, order_count: int, firm: int = 0,
                      payload_size: int | None = None) -> None:
        submitter = self.start_submitter(firm)
        submitter.send_orders(order_count, payload_size)
        assert submitter.finish() == 0, submitter.read_outcomes()[-1:]
        assert submitter.count_outcomes("committed") == order_count

    def read_log(self, replica_id: int) -> list[Entry]:
        output = self.read_output("tail", "--replica", replica_id, "--json")
        return [json.loads(line) for line in output.splitlines()]

    def wait_for_entry(self, index: int, replica_id: int = 0) -> Entry:
        wait_until(lambda: len(self.read_log(replica_id)) >= index,
                   f"replica-{replica_id} has committed index {index}")
        return self.read_log(replica_id)[index - 1]

    def get_sessions(self) -> list[Session]:
        return [submitter.get_session() for submitter in self.submitters] + self.other_sessions

    def get_last_acknowledged_index(self) -> int:
        return max((outcome.get("index", 0) for submitter in self.submitters
                    for outcome in submitter.read_outcomes()), default=0)

    def check_promises(self, replica_ids: tuple[int, ...] = REPLICA_IDS) -> None:
        """Checks the record of every submitter so far. They must all have ended."""
        last_index = self.get_last_acknowledged_index()

        def has_caught_up() -> bool:
            replicas = self.get_status()["replicas"]
            return all(replicas[replica_id].get("committed_index", -1) >= last_index
                       for replica_id in replica_ids)

        wait_until(has_caught_up, f"replicas {replica_ids} have committed index {last_index}")
        logs = {replica_id: self.read_log(replica_id) for replica_id in replica_ids}
        violations = find_violations(self.get_sessions(), logs)
        assert not violations, f"{len(violations)} violations, starting with {violations[:5]}"

    # End of a test

    def shut_down(self) -> None:
        """Requires that every remaining node stops cleanly and that no sanitizer reported."""
        self.check_nodes_are_running()
        self.stop_nodes(*sorted(self.nodes, reverse=True))
        for process in self._processes:
            assert not SANITIZER_REPORT.search(process.read_stderr()), process.stderr_path

    def format_diagnostics(self) -> str:
        sections = [subprocess.run([self.program, "status", self.directory, "--json"],
                                   capture_output=True, text=True).stdout]
        for process in self._processes[-24:]:
            sections += [f"--- {process.stderr_path}", *process.read_stderr().splitlines()[-15:]]
        return "\n".join(sections)

    def release_resources(self, keeps_files: bool) -> None:
        for process in self._processes:
            process.kill()
        for submitter in self.submitters:
            submitter.abort()
        if (self.directory / "cluster.toml").exists():
            text = (self.directory / "cluster.toml").read_text(errors="replace")
            self._cluster_ids.update(re.findall(r'cluster_id = "([0-9a-f]{32})"', text))
        self.remove_shared_memory()
        if not keeps_files:
            shutil.rmtree(self.directory.parent)
