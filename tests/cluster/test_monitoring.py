"""Metrics, alert rules, systemd units, `status --watch` and `preflight`."""

import json
import re
import shutil
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.metrics import ALERTS_PATH, DEPLOY_DIRECTORY, read_metric, run_checker, scrape_metrics
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.smoke
def test_metrics_pass_promtool_and_cover_the_alert_rules(cluster: Cluster) -> None:
    cluster.start()
    engine_directory = cluster.directory / "replica-0" / "engine"
    engine_directory.mkdir()
    (engine_directory / "retain-from-index").write_text("1\n")
    cluster.commit_orders(640)
    wait_until(lambda: "retention_limit_index" in scrape_metrics(cluster, 0), "the limit is read")
    text = scrape_metrics(cluster, 0)
    assert run_checker("promtool", "check", "metrics", stdin=text) == ""
    # test_gateway_operation.py checks the names of the gateway's metrics.
    names = set(re.findall(r"slotlog_(?!gateway_)\w+", ALERTS_PATH.read_text()))
    assert names <= set(re.findall(r"\w+", text))
    sample_counts = [read_metric(cluster, replica_id, "slotlog_commit_latency_seconds_count")
                     for replica_id in range(3)]
    assert max(sample_counts) > 0


def test_metrics_show_a_paused_memory_node(cluster: Cluster) -> None:
    def read_health() -> list[float]:
        return [read_metric(cluster, 0, f'slotlog_memnode_up{{memnode="{node_id}"}}')
                for node_id in range(3)]

    cluster.start()
    wait_until(lambda: read_health() == [1, 1, 1], "all memory nodes are up")
    cluster.nodes["memnode-1"].pause()
    wait_until(lambda: read_health() == [1, 0, 1], "memnode-1 is down")
    cluster.nodes["memnode-1"].resume()
    wait_until(lambda: read_health() == [1, 1, 1], "memnode-1 is up again")


def test_alert_rules_pass_their_tests(transport: str) -> None:
    run_checker("promtool", "check", "config", ALERTS_PATH.with_name("prometheus.yml"))
    run_checker("promtool", "test", "rules", ALERTS_PATH.with_name("alerts_test.yml"))
    for name in re.findall(r"alert: (\w+)", ALERTS_PATH.read_text()):
        assert name in ALERTS_PATH.with_name("alerts_test.yml").read_text()
        assert name in (DEPLOY_DIRECTORY.parent / "docs" / "operations.md").read_text()


def test_systemd_accepts_the_units(cluster: Cluster, tmp_path: Path) -> None:
    unit_directory = shutil.copytree(DEPLOY_DIRECTORY / "systemd", tmp_path / "units")
    paths = sorted(unit_directory.glob("*.service"))
    assert paths
    for path in paths:
        path.write_text(path.read_text().replace("=slotlog ", f"={cluster.program} "))
    instances = [str(path).replace("@", "@0") for path in paths]
    assert "slotlog" not in run_checker("systemd-analyze", "verify", *instances)


def test_watch_repeats_until_it_is_interrupted(cluster: Cluster) -> None:
    cluster.start()
    table = cluster.start_command("status", "--watch", "--interval", 0.1)
    lines = cluster.start_command("status", "--watch", "--interval", 0.1, "--json")
    wait_until(lambda: "entries/s" in table.read_stdout(), "the table has a rate")
    cluster.kill_nodes("replica-1")
    wait_until(lambda: re.search("replica-1 +unreachable", table.read_stdout())
               and '"reachable":false' in lines.read_stdout(), "both show the fault")
    assert (table.terminate(), lines.terminate()) == (0, 0)
    assert all("available" in json.loads(line) for line in lines.read_stdout().splitlines())


def test_preflight_passes_a_small_cluster_and_warns_about_a_high_rate(cluster: Cluster) -> None:
    cluster.initialize()
    report = cluster.read_output("preflight", "--rate", 1)
    for name in ("shared memory", "disk space", "disk speed"):
        assert re.search(f"^ok +{name}", report, re.MULTILINE), report
    result = cluster.run_command("preflight", "--rate", 1e9, "--strict")
    assert result.returncode == 1
    for name in ("cores", "disk space", "disk speed"):
        assert re.search(f"^warning +{name}", result.stdout, re.MULTILINE), result.stdout


def test_preflight_counts_what_the_engines_hold(cluster: Cluster) -> None:
    def list_warnings(*arguments: object) -> list[str]:
        report = cluster.read_output("preflight", *arguments)
        return re.findall(r"^warning +(\w+ space) .* available", report, re.MULTILINE)

    cluster.initialize(retention_bytes=1 << 20, disk_reserve_bytes=1 << 20)
    assert list_warnings("--rate", 1, "--snapshot-size", "1MiB") == []
    assert list_warnings("--rate", 1, "--snapshot-size", "1024TiB") == ["engine space"]
    assert list_warnings("--rate", 1e9) == ["engine space"]
    long_interval = ["--rate", 1e9, "--snapshot-interval-bytes", "1024TiB"]
    assert "disk space" in list_warnings(*long_interval)
    assert list_warnings(*long_interval, "--no-engines") == []


def test_preflight_counts_the_tables_and_checkpoint_intervals_of_many_sessions(
        cluster: Cluster) -> None:
    def read_growth_gibibytes(*arguments: object) -> int:
        report = cluster.read_output("preflight", "--no-engines", *arguments)
        match = re.search(r"logs grow by (\d+) GiB", report)
        assert match, report
        return int(match[1])

    cluster.initialize(retention_bytes=1 << 20, disk_reserve_bytes=1 << 20,
                       write_ahead_buffer_bytes=512 << 20, checkpoint_interval_bytes=128 << 20)
    # Each of three replicas keeps three intervals of 2 GiB and four tables of 0.67 GiB.
    assert read_growth_gibibytes("--sessions", 50_000) == 26


@pytest.mark.parametrize("key, name", [("write_ahead_buffer_bytes", "shared memory"),
                                       ("disk_reserve_bytes", "disk space")])
def test_preflight_fails_without_space(cluster: Cluster, key: str, name: str) -> None:
    cluster.initialize(**{key: 1 << (40 if name == "shared memory" else 60)})
    result = cluster.run_command("preflight")
    assert result.returncode == 1 and f"FAILURE  {name}" in result.stdout
