"""Runs the commands of docs/first-exchange.md on seven hosts, as a reader would paste them."""

import os
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.network import CLIENT_HOST, NODE_HOSTS, Network, get_address
from harness.waiting import TIMEOUT_SECONDS

MEMNODE_HOSTS = (4, 5, 6)
REPOSITORY = Path(__file__).parents[2]
PAGE = (REPOSITORY / "docs" / "first-exchange.md").read_text()
# Each host's home directory is a subdirectory, named after its address.
COPY_FUNCTION = 'scp() { mkdir -p "${3%:*}" && cp "$1" "$2" "${3/://}"; }\n'


class Shells:
    def __init__(self, cluster: Cluster, network: Network) -> None:
        self._path = f"{cluster.bin_directory}:{os.environ['PATH']}"
        self._network = network
        self.processes: list[subprocess.Popen] = []

    def start_script(self, host: int, directory: Path, script: str) -> subprocess.Popen:
        script = script.replace("/usr/share/doc/slotlog", str(REPOSITORY))
        with (directory / "output").open("a") as output:
            self.processes.append(subprocess.Popen(
                [*self._network.get_command_prefix(host), "bash", "-euc", script], cwd=directory,
                env=os.environ | {"PATH": self._path, "N": str(host)}, stdout=output,
                start_new_session=True))
        return self.processes[-1]


@pytest.fixture
def shells(cluster: Cluster, network: Network) -> Iterator[Shells]:
    network.add_hosts(*MEMNODE_HOSTS)
    shells = Shells(cluster, network)
    yield shells
    for process in shells.processes:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.mark.parametrize("transport", ["network"])
def test_an_order_reaches_the_feed(cluster: Cluster, shells: Shells, tmp_path: Path) -> None:
    _, create, start_host, start_engine, start_gateway, trade = re.findall(
        r"^```sh\n(.*?)^```", PAGE, re.M | re.S)
    cluster.directory = tmp_path / "site"
    assert shells.start_script(CLIENT_HOST, tmp_path, COPY_FUNCTION + create).wait() == 0
    for host in (*NODE_HOSTS, *MEMNODE_HOSTS):
        # `sync` would wait for the files of all other tests.
        shells.start_script(host, tmp_path / get_address(host),
                            re.sub("^sync .*\n", "", start_host, flags=re.M)
                            + start_engine * (host in NODE_HOSTS) + "wait\n")
    firm = shells.start_script(CLIENT_HOST, tmp_path, start_gateway + trade)
    assert firm.wait(2 * TIMEOUT_SECONDS) == 0
    for line in ("accepted: buy 100 ACME at $100", "add order: buy 100 ACME at $100"):
        assert line in PAGE
        assert line in (tmp_path / "output").read_text()
