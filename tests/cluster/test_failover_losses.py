"""What an unplanned failover loses although the standby's copy has no later order."""

import json
from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.python_package import load_package
from harness.standby import continue_at_second_site, create_copy
from harness.waiting import wait_until
from test_engine_upgrades import Exchange

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.xfail(reason="`revoke-firm` does not wait for the standby",
                   raises=pytest.fail.Exception, strict=True)
def test_confirmed_revocation_survives_an_unplanned_failover(cluster: Cluster,
                                                             tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(1, firm=3)
    copy_directory = create_copy(cluster, tmp_path / "copy")
    cluster.read_output("revoke-firm", "--firm", 3)
    assert json.loads(cluster.read_output("show-firm", "--firm", 3))["status"] == "revoked"
    continue_at_second_site(cluster, copy_directory)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(1, firm=0)
    if cluster.run_command("submit", "--firm", 3, stdin="order\n").returncode == 0:
        pytest.fail("revoked firm 3 has committed an order at the second site")


@pytest.mark.xfail(reason="a copy without a logged build has no output to compare a replay with",
                   raises=pytest.fail.Exception, strict=True)
def test_unchanged_build_keeps_its_output_after_a_failover_from_a_log_without_a_build(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    cluster.start()
    cluster.read_output("send-message", "fill")
    copy_directory = create_copy(cluster, tmp_path / "copy")
    exchange = Exchange(cluster, load_package(cluster, monkeypatch), tmp_path, is_started=True)
    exchange.check_output("fill")
    exchange.stop_engines("kill")
    continue_at_second_site(cluster, copy_directory)
    cluster.start_nodes(*NODES)
    exchange.start_engines(exchange.old_build)

    def count_engines(state: str, reason: str = "") -> int:
        return sum(engine.get("state") == state and reason in engine.get("reason", "")
                   for engine in cluster.get_status()["engines"])

    wait_until(lambda: count_engines("running") == 3
               or count_engines("lagging", "accept-build") == 3,
               "all engines run, or all wait for accept-build")
    if count_engines("lagging", "accept-build"):
        report = json.loads(cluster.read_output("accept-build", exchange.wait_for_build_hash()))
        if report["first_void_index"] == 1:
            pytest.fail("the unchanged build needs accept-build, which makes all output void")
    exchange.check_output("fill")
