"""What an unplanned failover loses although the standby's copy has no later order."""

import json
from pathlib import Path

import pytest

from harness.audit import assert_failure
from harness.cluster import NODES, Cluster
from harness.process import Process
from harness.python_package import load_package
from harness.standby import (continue_at_second_site, create_copy, read_report, start_standby,
                             wait_for_reports)
from harness.waiting import wait_until
from test_engine_upgrades import Exchange

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def start_current_standby(cluster: Cluster, copy: Path) -> Process:
    cluster.commit_orders(1, firm=3)
    standby = start_standby(cluster, copy)

    def has_caught_up() -> bool:
        """Until then, the lag of an unchanged copy only grows."""
        report = read_report(standby)
        index, lag = report.get("durable_index"), report.get("lag_seconds", 0)
        is_lower = lag < lags.get(index, 0)
        lags[index] = lag
        return bool(is_lower)

    lags: dict[object, float] = {}
    wait_until(has_caught_up, "the standby has caught up")
    wait_for_reports(standby, 2)
    return standby


def test_revocation_is_confirmed_only_once_the_standby_has_it(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    cluster.start()
    standby = start_current_standby(cluster, tmp_path / "copy")
    standby.pause()
    for command in (("revoke-firm", "--firm", 3), ("halt",), ("suspend-firm", "--firm", 2),
                    ("rotate-key", "firm-1")):
        # On a slow host, the timeout can pass before the commit.
        for timeout_seconds in (1, 4, 16):
            result = cluster.run_command(*command, "--timeout", timeout_seconds)
            if result.returncode != 1 or "standby" in result.stderr:
                break
        assert_failure(result, 1, "the standby has not confirmed")
    assert cluster.run_command("revoke-firm", "--firm", 3, "--timeout", 1).returncode == 1
    cluster.read_output("resume")
    standby.resume()
    cluster.read_output("revoke-firm", "--firm", 3)
    standby.kill()
    continue_at_second_site(cluster, tmp_path / "copy")
    cluster.start_nodes(*NODES)
    assert json.loads(cluster.read_output("show-firm", "--firm", 3))["status"] == "revoked"


def test_stopped_standby_delays_no_command(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    assert start_current_standby(cluster, tmp_path / "copy").terminate() == 0
    cluster.read_output("revoke-firm", "--firm", 3)


def test_stop_of_one_standby_does_not_end_the_wait_for_another(cluster: Cluster,
                                                               tmp_path: Path) -> None:
    cluster.start()
    standbys = [start_current_standby(cluster, tmp_path / name) for name in ("first", "second")]
    standbys[0].pause()
    assert standbys[1].terminate() == 0
    assert cluster.run_command("revoke-firm", "--firm", 3, "--timeout", 2).returncode == 1
    standbys[0].kill()


def test_rotation_does_not_wait_for_the_standby_that_it_locks_out(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    cluster.start()
    standby = start_current_standby(cluster, tmp_path / "copy")
    cluster.read_output("rotate-key", "subscriber-0")
    cluster.read_output("halt")
    standby.kill()


@pytest.mark.xfail(reason="the replicas cannot know whether a stopped standby will be promoted",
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
