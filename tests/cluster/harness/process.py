"""A background process whose output goes to files."""

import os
import re
import signal
import subprocess
from pathlib import Path

from harness.waiting import TIMEOUT_SECONDS, wait_until


class Process:
    def __init__(self, command: list[str], log_prefix: Path) -> None:
        self.name = log_prefix.name
        self.stdout_path = log_prefix.with_suffix(".stdout")
        self.stderr_path = log_prefix.with_suffix(".stderr")
        # setpriv ends the process if pytest itself is killed.
        command = ["setpriv", "--pdeathsig", "KILL", *command]
        with self.stdout_path.open("wb") as stdout, self.stderr_path.open("wb") as stderr:
            self._process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=stdout, stderr=stderr, bufsize=0)
        assert self._process.stdin is not None
        self.stdin = self._process.stdin
        self.pid = self._process.pid

    def is_running(self) -> bool:
        return self._process.poll() is None

    def read_stdout(self) -> str:
        return self.stdout_path.read_text()

    def read_stderr(self) -> str:
        return self.stderr_path.read_text(errors="replace")

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def pause(self) -> None:
        """Sends SIGSTOP and waits until every thread has stopped."""
        self.send_signal(signal.SIGSTOP)
        wait_until(lambda: os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WNOHANG),
                   f"{self.name} is stopped")

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        self._process.kill()
        self.wait_for_exit()

    def terminate(self) -> int:
        """Requests a clean shutdown and returns the exit status."""
        # A SIGCONT during the exit could hang LeakSanitizer.
        self.resume()
        self.send_signal(signal.SIGTERM)
        return self.wait_for_exit()

    def wait_for_exit(self, timeout_seconds: float = TIMEOUT_SECONDS) -> int:
        return self._process.wait(timeout_seconds)

    def count_descriptors(self) -> int:
        return len(list(Path(f"/proc/{self.pid}/fd").iterdir()))

    def read_memory_bytes(self, field: str) -> int:
        """`field` is a key of /proc/PID/status, such as VmRSS."""
        match = re.search(rf"{field}:\s+(\d+) kB", Path(f"/proc/{self.pid}/status").read_text())
        assert match, f"{self.name} has no {field}"
        return int(match[1]) * 1024

    def get_cpu_seconds(self, thread_name: str | None = None) -> float:
        directory = Path(f"/proc/{self.pid}")
        if thread_name:
            directory, = (path.parent for path in directory.glob("task/*/comm")
                          if path.read_text().strip() == thread_name)
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        user_ticks, system_ticks = int(fields[11]), int(fields[12])
        return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")
