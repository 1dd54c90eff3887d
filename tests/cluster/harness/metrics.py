"""Scrapes the replicas, and evaluates the alert rules on what they emitted."""

import json
import re
import subprocess
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

from harness.cluster import REPLICA_IDS, Cluster

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
ALERTS_PATH = DEPLOY_DIRECTORY / "prometheus" / "alerts.yml"
# Longer than every `for` of the rules.
PHASE_MINUTES = 7
SAMPLES_PER_MINUTE = 4
# The shortest `for` of the rules.
MIN_PENDING_SECONDS = 15
# The rules on a gauge that have no `for`.
IMMEDIATE_ALERTS = {"SlotlogDiskFull"}


def run_checker(*command: object, stdin: str = "") -> str:
    result = subprocess.run(list(map(str, command)), input=stdin, capture_output=True, text=True)
    assert result.returncode == 0, result
    return result.stdout + result.stderr


def scrape_url(url: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url) as response:
        return str(response.read().decode())


def scrape_metrics(cluster: Cluster, replica_id: int) -> str:
    return scrape_url(cluster.get_replica_status(replica_id)["metrics_url"])


def read_metric(cluster: Cluster, replica_id: int, series: str) -> float:
    lines = scrape_metrics(cluster, replica_id).splitlines()
    return float(dict(line.rsplit(" ", 1) for line in lines)[series])


class AlertRecorder:
    """Replays real scrapes to promtool, each held for PHASE_MINUTES."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._scrapes: list[dict[str, str]] = []

    def check_alerts(self, expected: set[str]) -> None:
        """A state that ends within MIN_PENDING_SECONDS fires no alert, so its scrape is replaced.

        A counter's increase remains in the next scrape, so it still fires.
        """
        deadline = time.monotonic() + MIN_PENDING_SECONDS
        while (alerts := self.list_alerts()) != expected and time.monotonic() < deadline:
            assert not IMMEDIATE_ALERTS & (alerts - expected), alerts
            self._scrapes.pop()
        assert alerts == expected

    def list_alerts(self) -> set[str]:
        """Scrapes, and returns the alerts that fire at any time while that scrape is held."""
        self._scrapes.append(self._scrape_replicas())
        sample_count = PHASE_MINUTES * SAMPLES_PER_MINUTE
        values: dict[str, list[str]] = defaultdict(list)
        for series in set().union(*self._scrapes):
            for scrape in self._scrapes:
                values[series] += [scrape.get(series, "stale")] * sample_count
        interval = f"{60 // SAMPLES_PER_MINUTE}s"
        test = {
            "interval": interval,
            "input_series": [{"series": series, "values": " ".join(samples)}
                             for series, samples in values.items()],
            # It expects no sample, so promtool prints those that it got.
            "promql_expr_test": [{
                "expr": f'max_over_time(ALERTS{{alertstate="firing"}}[{PHASE_MINUTES - 1}m])',
                "eval_time": f"{len(self._scrapes) * PHASE_MINUTES * 60 - 1}s"}],
        }
        path = self._cluster.log_directory / "alerts_test.yml"
        path.write_text(json.dumps(
            {"rule_files": [str(ALERTS_PATH)], "evaluation_interval": interval, "tests": [test]}))
        result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
        alerts = set(re.findall(r'alertname="(\w+)"', result.stdout + result.stderr))
        assert result.returncode == bool(alerts), result
        return alerts

    def _scrape_replicas(self) -> dict[str, str]:
        samples = {}
        for replica_id in REPLICA_IDS:
            target = f'job="slotlog",instance="{replica_id}"'
            is_up = f"replica-{replica_id}" in self._cluster.nodes
            samples[f"up{{{target}}}"] = str(int(is_up))
            text = scrape_metrics(self._cluster, replica_id) if is_up else ""
            for name, labels, value in re.findall(r"^(\w+)(?:{(.*)})? (\S+)$", text, re.MULTILINE):
                # Other programs share the disk, and the jump between two scrapes is no trend.
                if name != "slotlog_disk_headroom_bytes":
                    samples[f"{name}{{{target},{labels}}}"] = value
        return samples
