"""Commands whose stdin, stdout or stderr is closed, full or blocked."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.engines import start_engine
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def run_shell_command(cluster: Cluster, arguments: str) -> subprocess.CompletedProcess[str]:
    """In `arguments`, $1 is the cluster directory."""
    return subprocess.run(["sh", "-c", f'"$0" {arguments}', cluster.program, cluster.directory],
                          capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
def test_a_lost_result_is_a_failure(cluster: Cluster, redirection: str) -> None:
    cluster.initialize()
    for arguments in ('status "$1"', 'verify "$1" --json', 'generate-key "$1"/new.key',
                      'gateway-user "$1" ACME --firm 0'):
        if arguments.startswith("gateway-user"):
            cluster.start_nodes(*NODES)
        result = run_shell_command(cluster, f"{arguments} {redirection}")
        assert result.returncode == 1 and "write to stdout" in result.stderr, result


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-"])
def test_a_lost_diagnostic_keeps_the_exit_status(cluster: Cluster, redirection: str) -> None:
    assert run_shell_command(cluster, f'status "$1" {redirection}').returncode == 2
    assert run_shell_command(cluster, f'init "$1" --firms 1 {redirection}').returncode == 0


def test_no_file_of_a_replica_takes_a_closed_standard_descriptor(cluster: Cluster) -> None:
    cluster.command_prefix = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
    cluster.start()
    descriptors = Path(f"/proc/{cluster.nodes['replica-0'].pid}/fd")
    assert {os.readlink(descriptors / name) for name in "012"} == {"/dev/null"}


def test_tail_of_an_idle_log_ends_when_its_reader_does(cluster: Cluster) -> None:
    cluster.start()
    result = run_shell_command(cluster, 'tail "$1" --replica 0 --follow | true')
    assert result.returncode == 0 and "error" not in result.stderr


@pytest.fixture
def full_pipe(tmp_path: Path) -> Iterator[Path]:
    """A named pipe that is open and that nothing reads."""
    path = tmp_path / "pipe"
    os.mkfifo(path)
    descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    with suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n" * 4096)
    yield path
    os.close(descriptor)


def test_nodes_serve_and_stop_while_stderr_is_blocked(cluster: Cluster, full_pipe: Path) -> None:
    cluster.initialize()
    cluster.command_prefix = ["sh", "-c", 'exec "$@" 2>"$0"', str(full_pipe)]
    cluster.start_nodes(*NODES)
    cluster.command_prefix = []
    cluster.wait_for_full_view()
    cluster.read_output("hand-over", "--replica", 2)
    cluster.commit_orders(10)
    cluster.stop_nodes("replica-0")

    text = b""
    with open(os.open(full_pipe, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as reader:
        def has_logged_the_past() -> bool:
            nonlocal text
            text += reader.read() or b""
            return f"[{cluster.nodes['replica-1'].pid}] sealed".encode() in text

        wait_until(has_logged_the_past, "the lines that waited arrive")
        cluster.stop_nodes(*cluster.nodes)


def test_an_engine_applies_entries_while_its_output_is_blocked(cluster: Cluster,
                                                               full_pipe: Path) -> None:
    cluster.start()
    cluster.command_prefix = ["sh", "-c", 'exec "$@" >"$0" 2>&1', str(full_pipe)]
    engine = start_engine(cluster, 0, "--snapshot-interval", 10, "--report-interval", 1)
    cluster.command_prefix = []
    start_engine(cluster, 1, "--snapshot-interval", 10)
    cluster.commit_orders(10)
    snapshot_directory = cluster.directory / "replica-0" / "engine" / "snapshots"
    wait_until(lambda: any(int(path.stem) >= 10 for path in snapshot_directory.glob("*.snapshot")),
               "the engine has stored a snapshot from index 10")
    assert engine.terminate() == 0
