"""A subscriber advances at any link speed and polling rate."""

import shutil
import time
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.proxy import run_proxy
from harness.python_package import load_package
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])


def test_tail_resumes_after_a_stall_of_a_slow_link(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start(client_grace_period_us=60_000_000)
    cluster.commit_orders(600, payload_size=4096)
    cluster.check_promises()
    directory = tmp_path / "remote"
    shutil.copytree(cluster.directory / "keys", directory / "keys")
    text = (cluster.directory / "cluster.toml").read_text()
    port = int(cluster.read_config()["replica_addresses"][0].rpartition(":")[2])
    # One credit window takes over a second.
    with run_proxy(port, 800_000, stall_offset=300_000, stall_seconds=1.5) as proxy_port:
        (directory / "cluster.toml").write_text(text.replace(f':{port}"', f':{proxy_port}"'))
        result = cluster.run_command("tail", "--replica", 0, "--json", directory=directory)
    assert result.returncode == 0, result.stderr
    assert result.stdout.count('"order"') == 600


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
