"""A market on one machine, with one `slotlog up` for each partition."""

import json
import re
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.waiting import TIMEOUT_SECONDS, wait_until


def get_partition_directory(directory: Path, partition: int) -> Path:
    return directory / f"partition-{partition}" if partition else directory


def read_config(directory: Path, partition: int) -> dict[str, Any]:
    path = get_partition_directory(directory, partition) / "cluster.toml"
    return tomllib.loads(path.read_text())


def list_failed_partitions(result: subprocess.CompletedProcess[str]) -> list[int]:
    match = re.search(r"incomplete: it failed in partition ([\d, ]+)\.", result.stderr)
    return [int(number) for number in match[1].split(",")] if match else []


class Market:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def start(self, partition_count: int, *arguments: object, **settings: object) -> None:
        self.cluster.initialize("--partitions", partition_count, *arguments, **settings)
        self.start_partitions(*range(partition_count))

    def register_partition(self, partition: int) -> None:
        self.cluster.add_cluster_id(read_config(self.cluster.directory, partition)["cluster_id"])

    def start_partitions(self, *partitions: int) -> None:
        for partition in partitions:
            self.register_partition(partition)
            self.cluster.nodes[f"partition-{partition}"] = self.cluster.start_command(
                "up", "--partition", partition)
        for partition in partitions:
            self.wait_until_ready(f"partition-{partition}")

    def wait_until_ready(self, name: str) -> None:
        def is_ready() -> bool:
            self.cluster.check_nodes_are_running()
            return "ready" in self.cluster.nodes[name].read_stdout()

        wait_until(is_ready, f"{name} is ready")

    def stop_partitions(self, *partitions: int) -> None:
        self.cluster.stop_nodes(*(f"partition-{partition}" for partition in partitions))

    def read_json(self, subcommand: str, *arguments: object) -> dict[str, Any]:
        result: dict[str, Any] = json.loads(self.cluster.read_output(subcommand, *arguments))
        return result

    def run_incomplete(self, partition: int, subcommand: str, *arguments: object) -> str:
        """Returns stdout once the command has failed in only that partition, which is down.

        On a slow machine it also fails in others, and is repeated with a longer timeout.
        """
        timeout_seconds = 1
        while True:
            result = self.cluster.run_command(subcommand, *arguments, "--timeout", timeout_seconds)
            assert result.returncode == 1, result
            if list_failed_partitions(result) == [partition]:
                return result.stdout
            timeout_seconds *= 2
            assert timeout_seconds < TIMEOUT_SECONDS / 2, result

    def wait_for_disagreements(self, *topics: str) -> dict[str, Any]:
        """Returns a status in which all replicas have answered, and exactly these topics differ."""
        status: dict[str, Any] = {}

        def has_topics() -> bool:
            status.update(self.cluster.get_status())
            return (all("day" in replica for partition in status["partitions"]
                        for replica in partition["replicas"])
                    and all(len({replica["committed_index"] for replica in partition["replicas"]})
                            == 1 for partition in status["partitions"])
                    and [item["topic"] for item in status["disagreements"]] == list(topics))

        wait_until(has_topics, f"the partitions disagree on {topics}")
        return status

    def submit_order(self, partition: int, firm: int, payload: str = "order") -> bool:
        """Returns whether it has committed."""
        result = self.cluster.run_command("submit", "--partition", partition, "--firm", firm,
                                          "--timeout", TIMEOUT_SECONDS / 2, stdin=payload + "\n")
        return result.returncode == 0

    def read_log(self, partition: int) -> list[dict[str, Any]]:
        output = self.cluster.read_output("tail", "--partition", partition, "--quorum", "--json")
        return [json.loads(line) for line in output.splitlines()]
