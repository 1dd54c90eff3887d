"""A replay of the example exchange reproduces the output that an earlier release delivered."""

import pytest

from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.exchange import Exchange
from harness.released_data import extract_fixture


def read_firm_output(exchange: Exchange) -> str:
    """Runs the engines to the end of the log, and returns one line per message of firm 0."""
    cluster = exchange.cluster
    cluster.wait_for_full_view()
    exchange.start_engines(*REPLICA_IDS)
    exchange.wait_for_equal_states(*REPLICA_IDS)
    reader = cluster.start_process("output", [cluster.bin_directory / "read_output",
                                              cluster.directory, 0])
    assert reader.wait_for_exit() == 0, reader.read_stderr()
    exchange.stop_engines(*REPLICA_IDS)
    return reader.read_stdout()


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.parametrize(("version", "message_count"), [("0.2.0", 2), ("0.3.0", 4)])
def test_replay_keeps_delivered_output(cluster: Cluster, version: str, message_count: int) -> None:
    extract_fixture(cluster, f"exchange/{version}.tar.xz")
    delivered = (cluster.directory / "delivered.txt").read_text()
    assert len(delivered.splitlines()) == message_count
    cluster.start_nodes(*NODES)
    for _ in range(2):
        assert read_firm_output(Exchange(cluster)) == delivered
