"""Fixtures. A test that takes `cluster` runs once per transport."""

from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402

DEFAULT_BIN_DIRECTORY = Path(__file__).parents[2] / "build" / "release" / "bin"
HAS_FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--bin-directory", type=Path, default=DEFAULT_BIN_DIRECTORY,
                     help="the directory of the slotlog program under test")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed


@pytest.fixture(params=["shm", "network"])
def transport(request: pytest.FixtureRequest) -> str:
    """To run on one transport: @pytest.mark.parametrize("transport", ["shm"])."""
    return str(request.param)


@pytest.fixture
def cluster(request: pytest.FixtureRequest, tmp_path: Path, transport: str) -> Iterator[Cluster]:
    """Not yet initialized. A failed test keeps its directory and prints the nodes' logs."""
    cluster = Cluster(request.config.getoption("--bin-directory").resolve(), tmp_path, transport)
    yield cluster
    has_passed = False
    try:
        if not request.node.stash[HAS_FAILED]:
            cluster.shut_down()
            has_passed = True
    finally:
        try:
            if not has_passed:
                print(cluster.format_diagnostics())
        finally:
            cluster.release_resources(keeps_files=not has_passed)
