"""Starts a standby and reads its reports."""

import json
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.process import Process
from harness.waiting import wait_until


def start_standby(cluster: Cluster, copy: Path, *arguments: object,
                  directory: Path | None = None) -> Process:
    return cluster.start_command("standby", "--output", copy, "--report-interval", 0.1, *arguments,
                                 directory=directory)


def read_report(standby: Process) -> dict[str, Any]:
    assert standby.is_running(), standby.read_stderr()
    lines = standby.read_stdout().split("\n")[:-1]
    report: dict[str, Any] = json.loads(lines[-1]) if lines else {}
    return report


def wait_for_reports(standby: Process, report_count: int) -> None:
    line_count = standby.read_stdout().count("\n") + report_count
    wait_until(lambda: standby.read_stdout().count("\n") >= line_count, "the standby reports")


def wait_until_copied(cluster: Cluster, standby: Process) -> None:
    index = cluster.get_replica_status(1)["committed_index"]
    wait_until(lambda: read_report(standby).get("durable_index", 0) >= index,
               f"the standby has index {index}")
