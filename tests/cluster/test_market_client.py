"""A MarketClient beside a partition that accepts no new link."""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest

from harness.cluster import NODES, Cluster
from harness.python_package import load_package
from harness.routing import start_market, start_partition
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def slotlog(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    start_market(cluster, disconnect_timeout_us=60_000_000, client_grace_period_us=30_000_000)
    return load_package(cluster, monkeypatch)


@contextmanager
def refuse_new_links(cluster: Cluster) -> Iterator[None]:
    """To partition 1, whose established links continue."""
    directory = cluster.directory / "partition-1" / "run"
    hidden_directory = directory.rename(directory.with_name("hidden"))
    yield
    hidden_directory.rename(directory)


def list_statuses(client: Any, session: int) -> list[str]:
    client.wait(0.01)
    return [client.get_client(partition).get_session_state(session).status.name
            for partition in (0, 1)]


def test_map_comes_from_another_partition(cluster: Cluster, slotlog: ModuleType) -> None:
    def find_partitions() -> list[int | None]:
        for client in clients:
            client.wait(0.001)
        return [client.find_partition("AAPL") for client in clients]

    with ExitStack() as stack:
        clients = [stack.enter_context(slotlog.MarketClient(cluster.directory)) for _ in range(8)]
        for firm, client in enumerate(clients):
            session = client.open_session(firm)
            wait_until(lambda: list_statuses(client, session) == ["OPEN"] * 2, "it has opened")
        wait_until(lambda: find_partitions() == [0] * 8, "all have the first map")
        cluster.read_output("move-keys", "AAPL", "--to", 1)
        for step in ("halt", "close-day", "resume"):
            cluster.read_output(step)
        with refuse_new_links(cluster):
            wait_until(lambda: find_partitions() == [1] * 8, "all have the second map")


@pytest.mark.parametrize("polls_before_close", [True, False])
def test_map_of_a_void_day_is_fetched_again(cluster: Cluster, slotlog: ModuleType,
                                            polls_before_close: bool) -> None:
    def has_partition(partition: int) -> bool:
        client.wait(0.01)
        return bool(client.find_partition("AAPL") == partition)

    directory, nodes = cluster.directory / "partition-1", [f"{node}@1" for node in NODES]
    cluster.stop_nodes(*reversed(nodes))
    backup = Path(shutil.copytree(directory, cluster.directory.with_name("backup"),
                                  ignore=shutil.ignore_patterns("run")))
    start_partition(cluster, 1)
    cluster.read_output("close-day", "--partition", 1, "--day", 1)
    with slotlog.MarketClient(cluster.directory) as client:
        session = client.open_session(0)

        def is_accepted() -> bool:
            client.wait(0.01)
            return bool(client.submit(session, "ACME", b"order"))

        wait_until(is_accepted, "the client has the map of day 2")
        cluster.stop_nodes(*reversed(nodes))
        shutil.rmtree(directory)
        backup.rename(directory)
        cluster.read_output("recover", "--partition", 1, "--confirm")
        start_partition(cluster, 1)
        cluster.read_output("move-keys", "AAPL", "--to", 1)
        if polls_before_close:
            wait_until(lambda: list_statuses(client, session)[1] == "REJECTED", "it has ended")
            client.wait(0.01)
        for step in ("halt", "close-day", "resume"):
            cluster.read_output(step)
        wait_until(lambda: has_partition(1), "the client has the new map of day 2")


def test_ended_session_keeps_the_map_while_the_days_differ(cluster: Cluster,
                                                           slotlog: ModuleType) -> None:
    def is_accepted(key: str) -> bool:
        client.wait(0.01)
        return bool(client.submit(sessions[1], key, b"order"))

    cluster.read_output("close-day", "--partition", 1, "--day", 1)
    with (slotlog.MarketClient(cluster.directory) as client,
          slotlog.Client(cluster.directory / "partition-1") as successor):
        sessions = [client.open_session(firm, 0) for firm in (0, 1)]
        wait_until(lambda: all(list_statuses(client, session) == ["OPEN"] * 2
                               for session in sessions), "both sessions have opened")
        wait_until(lambda: is_accepted("AAPL") and is_accepted("ACME"), "the client has the map")
        successor.open_session(0, 0)
        wait_until(lambda: successor.wait(0.01)
                   or list_statuses(client, sessions[0])[1] == "SUPERSEDED", "it is superseded")
        with refuse_new_links(cluster):
            for _ in range(10):
                client.wait(0.01)
            assert "routing map" not in client.explain_refusal(sessions[1], "ACME")


def test_superseded_session_opens_in_no_further_partition(cluster: Cluster,
                                                          slotlog: ModuleType) -> None:
    with (slotlog.MarketClient(cluster.directory) as old,
          slotlog.MarketClient(cluster.directory) as new):
        with refuse_new_links(cluster):
            old_session = old.open_session(0, 0)
            wait_until(lambda: list_statuses(old, old_session)[0] == "OPEN", "the first has opened")
            new_session = new.open_session(0, 0)
            wait_until(lambda: list_statuses(new, new_session)[0] == "OPEN"
                       and list_statuses(old, old_session)[0] == "SUPERSEDED", "it is superseded")
        wait_until(lambda: list_statuses(new, new_session) == ["OPEN"] * 2, "the second has opened")
        wait_until(lambda: list_statuses(old, old_session)[1] != "OPENING", "the first has ended")
        assert list_statuses(old, old_session) == ["SUPERSEDED", "CLOSED"]
        assert list_statuses(new, new_session) == ["OPEN"] * 2
