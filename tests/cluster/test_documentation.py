"""Runs the shell examples of the introductory pages, and checks the links of all pages."""

import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.markdown import list_dead_links
from harness.waiting import TIMEOUT_SECONDS

REPOSITORY = Path(__file__).parents[2]


def read_examples(page: str) -> str:
    """Leaves out `make`, which is what runs this test."""
    blocks = re.findall(r"^```sh\n(.*?)^```", (REPOSITORY / page).read_text(), re.M | re.S)
    return "".join(line for block in blocks for line in block.splitlines(keepends=True)
                   if not line.startswith("make "))


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize("page, expected_output", [
    ("README.md", '{"status": "committed", "index": 2}'),
    ("docs/c-api.md", "committed at index 2"),
    ("docs/engine.md", '"verified":true'),
    ("docs/trading-day.md", '{"day":2,'),
    ("docs/python.md", "committed at index 2: BUY 100 ACME"),
])
def test_examples_commit_an_order(cluster: Cluster, tmp_path: Path, page: str,
                                  expected_output: str) -> None:
    assert expected_output in (REPOSITORY / page).read_text()
    (tmp_path / "build").mkdir()
    (tmp_path / "build" / "release").symlink_to(cluster.bin_directory.parent)
    for name in ("examples", "python"):
        (tmp_path / name).symlink_to(REPOSITORY / name)
    script = read_examples(page).replace("/tmp/", f"{tmp_path}/") + "wait %1\n"
    cluster.directory = tmp_path / "exchange"
    output_path = tmp_path / "output"
    with output_path.open("w") as output:
        shell = subprocess.Popen(["bash", "-euo", "pipefail", "-c", script], cwd=tmp_path,
                                 stdout=output, start_new_session=True)
    try:
        assert shell.wait(2 * TIMEOUT_SECONDS) == 0
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    assert expected_output in output_path.read_text()


def test_pages_have_no_dead_links() -> None:
    pages = [page for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md", "spec/*.md")
             for page in REPOSITORY.glob(pattern)]
    assert REPOSITORY / "docs" / "guarantees.md" in pages
    assert list_dead_links(pages) == []
