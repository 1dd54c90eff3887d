"""Fixtures. A test that takes `cluster` runs once per transport."""

import os
from collections import Counter
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

pytest.register_assert_rewrite("harness")

from harness.audit import SMALL_SEGMENTS, start_fork  # noqa: E402
from harness.cluster import DEFAULT_STREAM_RATE, NODES, Cluster  # noqa: E402
from harness.network import NamespacesUnavailableError, Network  # noqa: E402

DEFAULT_BIN_DIRECTORY = Path(__file__).parents[2] / "build" / "release" / "bin"
CLUSTER = pytest.StashKey[Cluster]()
HAS_FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--bin-directory", type=Path, default=DEFAULT_BIN_DIRECTORY,
                     help="the directory of the slotlog program under test")
    parser.addoption("--stream-rate", type=float, default=DEFAULT_STREAM_RATE,
                     help="orders per second of each firm that provides load")
    parser.addoption("--campaign-seed", type=int, default=1,
                     help="determines the faults of the campaigns and their order")
    parser.addoption("--load-rate", type=int, default=1_500_000,
                     help="orders per second of all firms in load_campaign.py")
    parser.addoption("--max-latency", type=float, default=1.0,
                     help="seconds that an order may wait in promise_campaign.py")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Deselects the RDMA tests unless SLOTLOG_TEST_RDMA is set, as it is in tests/guest."""
    if "SLOTLOG_TEST_RDMA" in os.environ:
        return
    rdma_items = [item for item in items if isinstance(item, pytest.Function)
                  and hasattr(item, "callspec") and item.callspec.params.get("transport") == "rdma"]
    config.hook.pytest_deselected(items=rdma_items)
    items[:] = [item for item in items if item not in rdma_items]


def pytest_terminal_summary(terminalreporter: Any) -> None:
    """Prints the total of each count that passed tests gave to `record_property`."""
    totals: Counter[str] = Counter()
    for report in terminalreporter.stats.get("passed", []):
        totals.update(dict(report.user_properties))
    for name, total in totals.items():
        terminalreporter.write_line(f"{name}: {total}")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if report.failed and CLUSTER in item.stash:
        item.stash[HAS_FAILED] = True
        report.sections.append(("cluster", item.stash[CLUSTER].format_diagnostics()))


@pytest.fixture(params=["shm", "network", "rdma"])
def transport(request: pytest.FixtureRequest) -> str:
    """To run on one transport: @pytest.mark.parametrize("transport", ["shm"])."""
    return str(request.param)


@pytest.fixture
def cluster(request: pytest.FixtureRequest, tmp_path: Path, transport: str) -> Iterator[Cluster]:
    """Not yet initialized. A failed test keeps its directory and prints the nodes' logs."""
    cluster = Cluster(request.config.getoption("--bin-directory").resolve(), tmp_path, transport,
                      request.config.getoption("--stream-rate"))
    request.node.stash[CLUSTER] = cluster
    yield cluster
    has_passed = False
    try:
        if HAS_FAILED not in request.node.stash:
            cluster.shut_down()
            has_passed = True
    finally:
        cluster.release_resources(keeps_files=not has_passed)


@pytest.fixture
def network() -> Iterator[Network]:
    network = Network()
    try:
        try:
            network.create_hosts()
        except NamespacesUnavailableError as error:
            pytest.skip(f"needs the privilege to use network namespaces: {error}")
        yield network
    finally:
        network.delete_hosts()


@pytest.fixture
def fork(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Also starts `cluster`, which must be on shm."""
    cluster.initialize(**SMALL_SEGMENTS)
    fork = start_fork(cluster, tmp_path_factory.mktemp("fork"))
    try:
        cluster.start_nodes(*NODES)
        cluster.wait_for_full_view()
        yield fork
    finally:
        fork.release_resources(keeps_files=False)
