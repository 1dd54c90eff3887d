"""`export` and `verify-export`."""

import json
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from harness.audit import (SMALL_SEGMENTS, assert_failure, commit_mixed_orders, format_range,
                           format_time, link_replica_to_fork, parse_entries, read_entries,
                           select_entries, start_archiving_cluster, wait_until_trimmed)
from harness.checker import Entry
from harness.cluster import MEMNODES, NODES, REPLICAS, Cluster
from harness.load import run_checked_load
from harness.storage import list_segments, wait_until_durable
from harness.waiting import wait_until

ONLY_SHM = pytest.mark.parametrize("transport", ["shm"])


def select_orders(log: list[Entry], firm: int, *time_range: int) -> list[Entry]:
    return [entry for entry in select_entries(log, firm, *time_range) if entry["type"] == "order"]


def read_orders(path: Path) -> list[Entry]:
    return parse_entries(path.read_text())[:-1]


def verify_extract(cluster: Cluster, path: Path) -> subprocess.CompletedProcess[str]:
    """As a regulator, who has only cluster.toml."""
    directory = cluster.directory.parent / "regulator"
    directory.mkdir(exist_ok=True)
    shutil.copy(cluster.directory / "cluster.toml", directory)
    return cluster.run_command("verify-export", path, directory=directory)


def export_orders(cluster: Cluster, path: Path, *arguments: object) -> dict[str, Any]:
    """Returns what verify-export prints."""
    output = cluster.read_output("export", "--output", path, *arguments)
    result = verify_extract(cluster, path)
    assert (result.returncode, result.stdout) == (0, output), result
    summary: dict[str, Any] = json.loads(output)
    return summary


@pytest.mark.smoke
def test_an_extract_has_exactly_one_firms_orders(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    commit_mixed_orders(cluster)
    log = cluster.read_log(0)
    first, middle, late = (log[index]["timestamp_ns"] for index in (0, 500, 1000))
    path = tmp_path / "extract"
    for since, until in ((middle + 1, late - 1), (middle, middle), (0, first - 1), (middle, late)):
        summary = export_orders(cluster, path, "--firm", 1, *format_range(since, until))
        assert read_orders(path) == select_orders(log, 1, since, until)
        assert (summary["since"], summary["until"]) == (format_time(since), format_time(until))
        assert not summary["ends_with_log"]
    assert summary["order_count"] == len(read_orders(path)) > 0
    text = path.read_text()
    assert not any(entry["payload_hex"] in text for entry in select_orders(log, 2))

    # The extract claims no time that the log has not reached.
    summary = export_orders(cluster, path, "--firm", 0, "--until",
                            format_time(time.time_ns() + 10**12))
    assert read_orders(path) == select_orders(log, 0)
    assert summary["ends_with_log"] and summary["until"] == format_time(log[-1]["timestamp_ns"])
    assert export_orders(cluster, path, "--firm", 7)["order_count"] == 0
    assert export_orders(cluster, path, "--firm", 0, "--since",
                         format_time(time.time_ns() + 10**12))["order_count"] == 0


@ONLY_SHM
def test_every_alteration_is_detected(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(3, payload_size=24)
    path = tmp_path / "extract"
    export_orders(cluster, path, "--firm", 0)
    original = path.read_bytes()
    *orders, proof = original.splitlines(keepends=True)
    fields = json.loads(proof)

    def alter_proof(**changes: object) -> bytes:
        line = json.dumps(fields | changes, separators=(",", ":")) + "\n"
        return b"".join(orders) + line.encode()

    assert alter_proof() == original
    path.write_text(original.decode(), encoding="utf-8-sig", newline="\r\n")
    assert verify_extract(cluster, path).returncode == 0
    line_lists: list[list[bytes]] = [
        [], orders, [proof], [*orders[1:], proof], [*orders[:-1], proof], [*orders[::-1], proof],
        [*orders, orders[-1], proof], [*orders, proof, orders[0]], [original[:-1]],
        [b"[" * 10**6], [b"[" * 10**4 + b"\n"]]
    alterations = [b"".join(lines) for lines in line_lists]
    alterations += [alter_proof(signatures=signatures) for signatures in (
        [], fields["signatures"][:1], fields["signatures"][:1] * 2)]
    alterations += [alter_proof(**{key: value + 1}) for key, value in fields.items()
                    if isinstance(value, int)]
    alterations += [original[:offset] + bytes([original[offset] ^ 1]) + original[offset + 1:]
                    for offset in range(0, len(original), 7)]
    for alteration in alterations:
        path.write_bytes(alteration)
        assert verify_extract(cluster, path).returncode == 1, alteration[:2000]

    path.write_bytes(original)
    assert cluster.run_command("init", "--firms", 1, directory=tmp_path / "other").returncode == 0
    assert_failure(cluster.run_command("verify-export", path, directory=tmp_path / "other"), 1,
                   "another cluster")
    assert_failure(cluster.run_command("verify-export", tmp_path / "missing"), 2, "no such file")


def test_concurrent_exports_under_load_need_two_replicas(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    with run_checked_load(cluster, (1, 2)) as load:
        cluster.kill_nodes("replica-0")
        load.wait_for_commits()
        exports = {firm: cluster.start_command("export", "--firm", firm, "--output",
                                               tmp_path / f"{firm}") for firm in (5, 6, 7)}
        for process in exports.values():
            assert process.wait_for_exit() == 0, process.read_stderr()
    log = cluster.read_log(1)
    for firm in exports:
        summary = json.loads(verify_extract(cluster, tmp_path / f"{firm}").stdout)
        assert summary["signers"] == [1, 2]
        assert read_orders(tmp_path / f"{firm}") == select_orders(log[:summary["last_index"]], firm)

    cluster.kill_nodes("replica-1")
    extract = (tmp_path / "5").read_bytes()
    assert_failure(cluster.run_command("export", "--firm", 5, "--output", tmp_path / "5",
                                       "--timeout", 1), 1, "a quorum has not sent")
    assert (tmp_path / "5").read_bytes() == extract and not list(tmp_path.glob("*.partial"))


def count_scans(cluster: Cluster) -> int:
    scan_count = 0
    for replica in REPLICAS:
        for task in Path(f"/proc/{cluster.nodes[replica].pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                scan_count += (task / "comm").read_text() == "extract\n"
    return scan_count


@ONLY_SHM
def test_an_interrupted_export_can_be_repeated(cluster: Cluster, tmp_path: Path) -> None:
    """The abandoned scans run for longer than the timeout of the repetition."""
    cluster.initialize(write_ahead_buffer_bytes=2 << 20, client_grace_period_us=60_000_000)
    cluster.start_nodes(*MEMNODES)
    for replica in REPLICAS:
        cluster.start_preloaded_node(replica, "slow_reads", SLOTLOG_READ_DELAY_MS=120,
                                     SLOTLOG_SLOW_READS_FILE=tmp_path / "slow")
    cluster.wait_for_full_view()
    cluster.commit_orders(8000, payload_size=4096)
    (tmp_path / "slow").touch()
    arguments = ["--firm", 0, "--output", tmp_path / "extract"]
    export = cluster.start_command("export", *arguments)
    wait_until(lambda: count_scans(cluster) == 3, "all replicas scan")
    time.sleep(3)
    export.kill()
    wait_until(lambda: count_scans(cluster) == 0, "all replicas have abandoned their scans")
    assert not (tmp_path / "extract").exists()

    export = cluster.start_command("export", *arguments, "--timeout", 5)
    wait_until(lambda: count_scans(cluster) == 3, "all replicas scan again")
    time.sleep(6)
    (tmp_path / "slow").unlink()
    assert export.wait_for_exit() == 0, export.read_stderr()
    assert json.loads(verify_extract(cluster, tmp_path / "extract").stdout)["order_count"] == 8000


@ONLY_SHM
def test_a_replica_with_another_log_signs_no_extract(cluster: Cluster, fork: Cluster,
                                                     tmp_path: Path) -> None:
    commit_mixed_orders(cluster, 2)
    commit_mixed_orders(fork, 3)
    link_replica_to_fork(cluster, fork, tmp_path / "view")
    path = tmp_path / "extract"
    result = cluster.run_command("export", "--firm", 1, "--output", path,
                                 directory=tmp_path / "view")
    assert json.loads(result.stdout)["signers"] == [1, 2]
    assert read_orders(path) == select_orders(cluster.read_log(1), 1)


@ONLY_SHM
def test_two_hosts_sign_an_extract_of_their_archives(cluster: Cluster, tmp_path: Path) -> None:
    start_archiving_cluster(cluster, tmp_path / "archive")
    wait_until_trimmed(cluster, 1000)
    log = read_entries(cluster, "--archive", tmp_path / "archive", "--replica", 0)
    since, until = log[300]["timestamp_ns"], log[700]["timestamp_ns"]
    path = tmp_path / "extract"
    arguments = ["--firm", 2, *format_range(since, until), "--output", path]
    assert_failure(cluster.run_command("export", *arguments), 1, "with --archive")
    cluster.stop_nodes(*reversed(NODES))

    def sign_on_host(replica_id: int, *changes: object) -> subprocess.CompletedProcess[str]:
        host = tmp_path / f"host-{replica_id}"
        (host / "keys").mkdir(parents=True, exist_ok=True)
        for name in ("cluster.toml", f"keys/replica-{replica_id}.key"):
            shutil.copy(cluster.directory / name, host / name)
        return cluster.run_command("export", *(changes or arguments), "--archive",
                                   tmp_path / "archive" / f"replica-{replica_id}", directory=host)

    for _ in range(2):
        assert_failure(sign_on_host(0), 0, "needs a second signature")
        assert_failure(verify_extract(cluster, path), 1, "has 1 of 2 signatures")
    assert_failure(sign_on_host(2, "--firm", 1, "--output", path), 1, "is not the extract")
    assert sign_on_host(2).returncode == 0
    assert json.loads(verify_extract(cluster, path).stdout)["signers"] == [0, 2]
    assert read_orders(path) == select_orders(log, 2, since, until)


def add_partition(cluster: Cluster) -> None:
    cluster.read_output("add-partition", "--partition", 1)
    wait_until(lambda: json.loads(cluster.run_command("status", "--partition", 0, "--json").stdout)
               ["replicas"][0].get("partition_count") == 2, "replica-0 has the addition")


@ONLY_SHM
def test_two_hosts_sign_an_extract_if_one_archive_lacks_a_later_partition(cluster: Cluster,
                                                                          tmp_path: Path) -> None:
    cluster.start()
    for _ in range(2):
        cluster.commit_orders(5)
    wait_until_durable(cluster)
    log = cluster.read_log(0)
    time_range = format_range(log[0]["timestamp_ns"], log[3]["timestamp_ns"])
    cluster.stop_nodes("replica-1")
    add_partition(cluster)
    cluster.stop_nodes(*reversed(list(cluster.nodes)))

    def sign_on_host(replica_id: int, path: Path) -> subprocess.CompletedProcess[str]:
        host = tmp_path / f"host-{replica_id}"
        (host / "keys").mkdir(parents=True, exist_ok=True)
        for name in ("cluster.toml", f"keys/replica-{replica_id}.key"):
            shutil.copy(cluster.directory / name, host / name)
        return cluster.run_command(
            "export", "--partition", 0, "--firm", 0, *time_range, "--output", path, "--archive",
            cluster.directory / f"replica-{replica_id}", directory=host)

    for first_id, second_id, partition_count in ((0, 1, 2), (1, 0, 1)):
        path = tmp_path / f"extract-{first_id}"
        assert_failure(sign_on_host(first_id, path), 0, "needs a second signature")
        result = sign_on_host(second_id, path)
        assert result.returncode == 0, result
        report = json.loads(cluster.read_output("verify-export", path, "--partition", 0))
        assert report["signers"] == [0, 1]
        proof = json.loads(path.read_text().splitlines()[-1])
        assert proof.get("partition_count", 1) == partition_count


@ONLY_SHM
def test_second_host_signs_no_extract_that_omits_an_earlier_partition(cluster: Cluster,
                                                                      tmp_path: Path) -> None:
    cluster.start()
    add_partition(cluster)
    cluster.stop_nodes(*reversed(NODES))
    for replica_id in (1, 2):
        (cluster.directory / "keys" / f"replica-{replica_id}.key").unlink()
    path = tmp_path / "extract"
    arguments = ("export", "--partition", 0, "--firm", 0, "--output", path, "--archive",
                 cluster.directory / "replica-0")
    cluster.read_output(*arguments)
    text = path.read_text().replace(',"partition_count":2', "")
    path.write_text(text.replace('"version":3', '"version":1'))
    assert_failure(cluster.run_command(*arguments), 1, "has partition_count 1")


@ONLY_SHM
def test_a_recovery_voids_only_extracts_of_replaced_entries(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS | {"checkpoint_interval_bytes": 512 << 10})
    cluster.commit_orders(5)
    export_orders(cluster, tmp_path / "kept", "--firm", 0)
    commit_mixed_orders(cluster, 3)
    export_orders(cluster, tmp_path / "lost", "--firm", 0)
    cluster.cut_power(*NODES)
    for replica_id in range(3):
        for path in list_segments(cluster, f"replica-{replica_id}")[1:]:
            path.unlink()
    cluster.read_output("recover", "--confirm")
    assert verify_extract(cluster, tmp_path / "kept").returncode == 0
    assert_failure(verify_extract(cluster, tmp_path / "lost"), 1, "a later recovery replaced")
