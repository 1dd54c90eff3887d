"""The archives in tests/cluster/fixtures/market: markets that a released version wrote."""

import json
import re
import tarfile

from harness.cluster import REPLICA_IDS, Cluster
from harness.market import Market, get_partition_directory, read_config
from harness.ouch import format_enter_order
from harness.process import Process
from harness.released_data import FIXTURE_DIRECTORY, restore_shared_memory
from harness.waiting import wait_until

PARTITIONS = (0, 1)


def format_archive_command(cluster: Cluster, partition: object) -> str:
    return f'cp "$1" {cluster.directory}/archives/{partition}/$2/'


def extract_market(cluster: Cluster, archive_name: str) -> None:
    with tarfile.open(FIXTURE_DIRECTORY / "market" / archive_name) as archive:
        archive.extractall(cluster.directory)
    for partition in PARTITIONS:
        directory = get_partition_directory(cluster.directory, partition)
        setting = f"archive_command = {json.dumps(format_archive_command(cluster, partition))}"
        path = directory / "cluster.toml"
        path.write_text(re.sub("(?m)^archive_command = .*", lambda _: setting, path.read_text()))
        Market(cluster).register_partition(partition)
        restore_shared_memory(directory, read_config(cluster.directory, partition)["cluster_id"])


def start_engines(cluster: Cluster) -> list[Process]:
    engines = [cluster.start_process("engine", [
        cluster.bin_directory / "matching_engine",
        get_partition_directory(cluster.directory, partition), "--replica", replica_id])
        for partition in PARTITIONS for replica_id in REPLICA_IDS]
    wait_until(lambda: all("ready" in engine.read_stdout() for engine in engines),
               "the engines are ready")
    cluster.wait_until_healthy()
    return engines


def submit_order(cluster: Cluster, token: int, stock: str) -> None:
    result = cluster.run_command("submit", "--firm", 0, "--key", stock, "--hex",
                                 stdin=format_enter_order(token, stock).hex())
    assert result.returncode == 0, result


def read_output(cluster: Cluster, partition: int, min_count: int) -> list[str]:
    """Waits for `min_count` acceptances of firm 0. Returns all its messages."""
    lines: list[str] = []

    def has_messages() -> bool:
        lines[:] = cluster.read_output("tail", "--partition", partition, "--output", "--firm", 0,
                                       "--json").splitlines()
        return sum(json.loads(line)["payload_hex"].startswith(b"A".hex())
                   for line in lines) >= min_count

    wait_until(has_messages, f"partition {partition} has accepted {min_count} orders")
    return lines
