"""A subscriber advances at any link speed and polling rate."""

import time
from pathlib import Path

import pytest

from harness.audit import SMALL_SEGMENTS, format_time, parse_entries, read_entries
from harness.cluster import REPLICA_IDS, Cluster
from harness.proxy import proxy_replicas
from harness.python_package import load_package
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])


def test_tail_resumes_after_a_stall_of_a_slow_link(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(client_grace_period_us=60_000_000)
    cluster.commit_orders(600, payload_size=4096)
    cluster.check_promises()
    # One credit window takes over a second.
    with proxy_replicas(cluster, tmp_path / "remote", 800_000, stall_offset=300_000,
                        stall_seconds=1.5) as directory:
        result = cluster.run_command("tail", "--replica", 0, "--json", directory=directory)
    assert result.returncode == 0, result.stderr
    assert result.stdout.count('"order"') == 600


def test_search_of_tail_since_is_not_counted_as_silence(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(client_grace_period_us=60_000_000)
    cluster.commit_orders(600, payload_size=4096)
    last_entry = cluster.wait_for_entry(cluster.get_last_acknowledged_index())
    # Each step of the search is a connection, and takes a second.
    with proxy_replicas(cluster, tmp_path / "remote", 1 << 30, stall_offset=0,
                        stall_seconds=1) as directory:
        result = cluster.run_command("tail", "--replica", 0, "--json", "--timeout", 6, "--since",
                                     format_time(last_entry["timestamp_ns"]), directory=directory)
    assert result.returncode == 0, result.stderr
    assert last_entry in parse_entries(result.stdout)


def test_export_does_not_skip_ahead_while_the_log_is_trimmed(cluster: Cluster,
                                                             tmp_path: Path) -> None:
    cluster.start(client_grace_period_us=60_000_000, retention_bytes=4 << 20, **SMALL_SEGMENTS)
    cluster.commit_orders(1200, payload_size=4096)
    path = tmp_path / "extract.jsonl"
    with proxy_replicas(cluster, tmp_path / "remote", 1 << 30, stall_seconds=0.3) as directory:
        export = cluster.start_command("export", "--firm", 0, "--output", path, directory=directory)
        for _ in range(40):
            time.sleep(0.4)
            if not export.is_running():
                break
            cluster.commit_orders(70, payload_size=4096)
        assert export.wait_for_exit() == 0, export.read_stderr()
    cluster.read_output("verify-export", path)
    first_index = max(cluster.get_replica_status(replica_id)["first_index"]
                      for replica_id in REPLICA_IDS)
    first_entry = read_entries(cluster, "--quorum", "--from", first_index)[0]
    # The range excludes this timestamp, which a trimmed entry may share.
    assert parse_entries(path.read_text())[-1]["since_ns"] <= first_entry["timestamp_ns"] + 1


def test_subscriber_that_polls_rarely_advances(cluster: Cluster,
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start(client_grace_period_us=60_000_000)
    cluster.commit_orders(1500, payload_size=1024)
    cluster.check_promises()
    indexes: list[int] = []
    with load_package(cluster, monkeypatch).Subscriber(cluster.directory) as subscriber:
        def poll_subscriber() -> bool:
            time.sleep(1.1)
            indexes.extend(entry.log_index for entry in subscriber.wait(0))
            return len(indexes) > 150

        wait_until(poll_subscriber, "the subscriber has read more than one message")
    assert indexes == list(range(1, len(indexes) + 1))
