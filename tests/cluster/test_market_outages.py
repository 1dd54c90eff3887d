"""A market's keys and sessions while one partition is down or late."""

from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.market import Market, read_config
from harness.python_package import load_package
from harness.standby import copy_client_files, promote_site, read_report, start_standby
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.parametrize("late_partition", [0, 1])
def test_a_promotion_keeps_the_operator_key_that_one_copy_lacks(cluster: Cluster, tmp_path: Path,
                                                                late_partition: int) -> None:
    market, copy = Market(cluster), tmp_path / "copy"
    market.start(2)
    for partition in (late_partition, 1 - late_partition):
        cluster.read_output("rotate-key", "operator-0")
        index = market.read_log(partition)[-1]["index"]
        standby = start_standby(cluster, copy / str(partition), "--partition", partition)
        wait_until(lambda: read_report(standby).get("durable_index", 0) >= index, "it is copied")
        assert standby.terminate() == 0
    market.stop_partitions(0, 1)
    key = (cluster.directory / "keys/operator-0.key").read_bytes()
    cluster.directory = copy_client_files(cluster.directory, tmp_path / "second-site", 2)
    promote_site(cluster, cluster.directory, copy / "{partition}")
    market.start_partitions(0, 1)
    cluster.read_output("rotate-key", "operator-0")
    assert (cluster.directory / "keys/operator-0.key").read_bytes() == key
    assert market.read_json("halt")["complete"]


@pytest.mark.parametrize("is_configuration_replaced", [False, True])
def test_a_repeated_rotation_keeps_its_key_across_a_recovery(
        cluster: Cluster, is_configuration_replaced: bool) -> None:
    market = Market(cluster)
    market.start(2)
    firm = market.read_json("add-firm")["firm"]
    retired_key = read_config(cluster.directory, 0)["firm_keys"][firm]
    market.stop_partitions(0)
    market.run_incomplete(0, "rotate-key", f"firm-{firm}")
    key = read_config(cluster.directory, 0)["firm_keys"][firm]
    cluster.read_output("recover", "--partition", 0, "--confirm")
    if is_configuration_replaced:
        # As by the file of another host, or of a successor.
        path = cluster.directory / "cluster.toml"
        path.write_text(path.read_text().replace(key, retired_key))
    market.start_partitions(0)
    cluster.read_output("rotate-key", f"firm-{firm}")
    cluster.read_output("resume")
    for partition in (0, 1):
        assert read_config(cluster.directory, partition)["firm_keys"][firm] == key != retired_key
        assert market.submit_order(partition, firm)


def test_a_number_reopens_while_its_close_waits_for_a_partition(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    market = Market(cluster)
    market.start(2, disconnect_timeout_us=60_000_000)
    slotlog = load_package(cluster, monkeypatch)
    outcomes = []
    with slotlog.MarketClient(cluster.directory) as client:
        def poll_outcomes() -> int:
            outcomes.extend(client.wait(0.01))
            return len(outcomes)

        def submit_order(session: int, key: str) -> bool:
            poll_outcomes()
            try:
                return bool(client.submit(session, key, b"order"))
            except slotlog.OrderRefusedError:
                return False

        def commit_order(session: int, key: str) -> None:
            outcomes.clear()
            wait_until(lambda: submit_order(session, key), f"the client accepts {key}")
            wait_until(poll_outcomes, "the order has an outcome")
            assert outcomes.pop().is_committed

        def reopen_number() -> list[int]:
            poll_outcomes()
            try:
                return [client.open_session(3, 0)]
            except slotlog.InputError:
                return []

        session = client.open_session(3, 0)
        commit_order(session, "ACME")
        market.stop_partitions(1)
        # The client has not polled since, so it accepts this order.
        assert client.submit(session, "ACME", b"outstanding")
        client.close_session(session)
        reopened: list[int] = []
        wait_until(lambda: reopened.extend(reopen_number()) or reopened, "the number is free")
        with pytest.raises(slotlog.InputError, match="reports its last outcomes"):
            client.release_session(session)
        assert poll_outcomes() == 1 and not outcomes[0].is_committed
        client.release_session(session)
        commit_order(reopened[0], "AAPL")
        market.start_partitions(1)
        commit_order(reopened[0], "ACME")
