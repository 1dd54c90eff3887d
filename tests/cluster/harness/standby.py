"""Starts a standby and reads its reports, and continues a cluster from its copy."""

import json
import shutil
from pathlib import Path
from typing import Any

from harness.cluster import NODES, Cluster
from harness.market import get_partition_directory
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


def create_copy(cluster: Cluster, copy: Path) -> Path:
    standby = start_standby(cluster, copy)
    wait_until_copied(cluster, standby)
    assert standby.terminate() == 0
    return copy


def promote_site(cluster: Cluster, directory: Path, copy: Path, *arguments: object) -> str:
    """Returns the command's stderr."""
    result = cluster.run_command("promote", "--standby", copy, *arguments, directory=directory)
    assert result.returncode == 0, result.stderr
    return result.stderr


def continue_at_second_site(cluster: Cluster, copy: Path, *arguments: object) -> str:
    """Destroys the nodes and their disks. `cluster` then names the new cluster.

    Returns the stderr of `init`.
    """
    cluster.cut_power(*cluster.nodes)
    for node in NODES:
        shutil.rmtree(cluster.directory / node)
        (cluster.directory / "keys" / f"{node}.key").unlink()
    predecessor, cluster.directory = cluster.directory, cluster.directory.parent / "second-site"
    result = cluster.run_command("init", "--from-cluster", predecessor, "--from-archive", copy,
                                 *arguments)
    assert result.returncode == 0, result.stderr
    return result.stderr


def copy_client_files(source: Path, target: Path, partition_count: int = 1) -> Path:
    """Gives `target` each partition's cluster.toml, and the keys."""
    shutil.copytree(source / "keys", target / "keys", dirs_exist_ok=True)
    for partition in range(partition_count):
        directory = get_partition_directory(target, partition)
        directory.mkdir(exist_ok=True)
        shutil.copy(get_partition_directory(source, partition) / "cluster.toml", directory)
    return target
