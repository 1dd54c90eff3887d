"""One party cannot exhaust a node's memory, descriptors or link quota for the others."""

import contextlib
import os
import socket
import urllib.parse
from typing import Any

import pytest

from harness.cluster import Cluster
from harness.engines import start_engines
from harness.metrics import scrape_metrics
from harness.ouch import format_enter_order
from harness.python_package import load_package, poll_until, wait_for_status
from harness.waiting import TIMEOUT_SECONDS, wait_until

MAX_METRICS_CONNECTIONS = 32
MAX_LINKS_PER_IDENTITY = 64


def get_metrics_address(cluster: Cluster) -> tuple[str, int]:
    url = urllib.parse.urlparse(cluster.get_replica_status(0)["metrics_url"])
    return url.hostname, url.port


@pytest.mark.parametrize("transport", ["shm"])
def test_metrics_server_closes_a_connection_with_an_endless_request(cluster: Cluster) -> None:
    cluster.start()
    with socket.create_connection(get_metrics_address(cluster), TIMEOUT_SECONDS) as connection:
        with pytest.raises(ConnectionError):
            connection.sendall(b"GET /" + b"a" * (128 << 20))
    assert "slotlog_" in scrape_metrics(cluster, 0)


@pytest.mark.parametrize("transport", ["shm"])
def test_slow_metrics_connections_hold_few_descriptors(cluster: Cluster) -> None:
    cluster.start()
    address = get_metrics_address(cluster)
    descriptor_directory = f"/proc/{cluster.nodes['replica-0'].pid}/fd"
    initial_count = len(os.listdir(descriptor_directory))
    with contextlib.ExitStack() as stack:
        for _ in range(8 * MAX_METRICS_CONNECTIONS):
            connection = stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
            connection.sendall(b"GET /metrics HTTP/1.1\r\n")
            added_count = len(os.listdir(descriptor_directory)) - initial_count
            assert added_count < 2 * MAX_METRICS_CONNECTIONS
        assert "slotlog_" in scrape_metrics(cluster, 0)


@pytest.mark.parametrize("transport", ["network"])
def test_shared_links_use_the_quota_of_another_firm(cluster: Cluster,
                                                    monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start(lane_count=1, client_grace_period_us=60_000_000, disconnect_timeout_us=60_000_000)
    start_engines(cluster)
    slotlog = load_package(cluster, monkeypatch)
    with contextlib.ExitStack() as stack:
        def open_firm_zero() -> tuple[Any, Any]:
            client = stack.enter_context(slotlog.Client(cluster.directory))
            reader = stack.enter_context(slotlog.OutputReader(cluster.directory))
            client.open_session(0, 0)
            reader.open_stream(0)
            return client, reader

        def is_firm_zero_refused() -> bool:
            result = cluster.run_command("submit", "--firm", 0, "--timeout", 1, stdin="order\n")
            return "link quota" in result.stdout

        for _ in range(MAX_LINKS_PER_IDENTITY):
            open_firm_zero()
        wait_until(is_firm_zero_refused, "firm 0 has used its link quota")
        client, reader = open_firm_zero()
        session = client.open_session(1)
        reader.open_stream(1)
        wait_for_status(client, session, slotlog.SessionStatus.OPEN)
        assert client.submit(session, format_enter_order(1))
        poll_until(client, lambda: reader.wait(0))
