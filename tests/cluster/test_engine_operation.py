"""Engines as an operator and a firm see them: status, stalls, keys, versions and timers."""

import json
import re
import shutil

import pytest

from harness.administration import copy_credentials
from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engine, start_engines, wait_for_states
from harness.gateway import Gateway
from harness.metrics import AlertRecorder
from harness.process import Process
from harness.waiting import wait_until

SHM_ONLY = pytest.mark.parametrize("transport", ["shm"])


def start_scripted_engines(cluster: Cluster) -> list[Process]:
    engines = start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, *["running"] * 3)
    cluster.read_output("wait-healthy")
    return engines


def check_not_healthy(cluster: Cluster, problem: str) -> None:
    result = cluster.run_command("wait-healthy", "--timeout", 0.5)
    assert result.returncode == 1 and problem in result.stderr


@SHM_ONLY
def test_engines_count_once_the_cluster_has_one(cluster: Cluster) -> None:
    cluster.start()
    assert cluster.get_status()["engines"] == []
    cluster.read_output("wait-healthy")
    engine = start_engine(cluster, 1)
    wait_for_states(cluster, "absent", "running", "absent")
    check_not_healthy(cluster, "the state of engine-0 is absent")
    assert re.search(r"engine-1 +(running|lagging)", cluster.read_output("status"))

    engine.kill()
    cluster.stop_nodes("replica-1")
    cluster.start_nodes("replica-1")
    wait_for_states(cluster, "absent", "unreachable", "absent")
    (cluster.directory / "replica-1" / "engine" / "retain-from-index").unlink()
    cluster.read_output("wait-healthy")


@pytest.mark.parametrize("transport, order, state", [
    ("shm", "diverge-output", "diverged"), ("network", "diverge-output", "diverged"),
    ("shm", "throw", "failed"), ("shm", "hang", "lagging")])
def test_firm_and_operator_learn_that_matching_has_stopped(cluster: Cluster, order: str,
                                                           state: str) -> None:
    cluster.start()
    engines = start_scripted_engines(cluster)
    connection = Gateway(cluster).log_in(0)
    connection.send_orders(b"first")
    assert connection.read_messages(1) == [b"first"]
    connection.send_orders(order.encode())
    # A failed engine has exited, and a replica hears nothing from one that hangs.
    firm_state = "unreachable" if order == "throw" else state
    status_state = "unreachable" if order == "hang" else state
    while "stalled" not in (notice := connection.read_notice()):
        pass
    assert f"is {firm_state}" in notice
    connection.close()

    reports = wait_for_states(cluster, *[status_state] * 3)
    assert {report["reason"] for report in reports} == {
        'cannot apply "throw"' if order == "throw" else ""}
    check_not_healthy(cluster, f"the state of engine-0 is {status_state}")
    assert {"SlotlogMatchingStopped", "SlotlogEngineNotRunning"} <= (
        AlertRecorder(cluster).list_alerts())
    for engine in engines:
        engine.terminate()


@SHM_ONLY
def test_three_different_states_show_at_the_next_snapshot(cluster: Cluster) -> None:
    cluster.start()
    start_scripted_engines(cluster)
    cluster.read_output("send-message", "diverge-state")
    result = cluster.run_command("close-day", "--timeout", 3)
    assert result.returncode == 1 and "engine-0 has no accepted snapshot" in result.stderr
    wait_for_states(cluster, *["diverged"] * 3)


@SHM_ONLY
def test_firm_learns_that_the_output_has_resumed(cluster: Cluster) -> None:
    cluster.start()
    engines = start_scripted_engines(cluster)
    connection = Gateway(cluster).log_in(0)
    for engine in engines[1:]:
        engine.pause()
    assert "engine-1 is unreachable, engine-2 is unreachable" in connection.read_notice()
    engines[1].resume()
    assert connection.read_notice() == "the output has resumed"
    connection.close()


def test_engines_need_no_subscriber_or_replica_key(cluster: Cluster) -> None:
    cluster.start()
    old_directory = copy_credentials(cluster)
    for name in ("subscriber-0", "replica-0", "replica-1", "replica-2"):
        (cluster.directory / "keys" / f"{name}.key").unlink()
    engines = start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, *["running"] * 3)
    shutil.copytree(old_directory / "keys", cluster.directory / "keys", dirs_exist_ok=True)
    cluster.read_output("rotate-key", "subscriber-0")

    cluster.read_output("rotate-key", "engine-1")
    assert engines[1].wait_for_exit() == 1
    assert "replaced the key of engine-1" in engines[1].read_stderr()
    start_engine(cluster, 1, program="scripted_engine")
    cluster.read_output("wait-healthy")
    engines[0].kill()
    connection = Gateway(cluster).log_in(0)
    connection.send_orders(b"order")
    assert connection.read_messages(1) == [b"order"]
    connection.close()


@SHM_ONLY
def test_snapshot_of_another_state_version_is_upgraded_or_refused(cluster: Cluster) -> None:
    def start_version(replica_id: int, version: int) -> Process:
        return start_engine(cluster, replica_id, "--state-version", version,
                            program="scripted_engine")

    cluster.start()
    engines = [start_version(replica_id, 5) for replica_id in REPLICA_IDS]
    wait_for_states(cluster, *["running"] * 3)
    index = json.loads(cluster.read_output("close-day"))["index"]
    wait_until(lambda: cluster.get_status()["engines"][0]["snapshot_index"] == index,
               "engine-0 has the snapshot")
    engines[0].terminate()
    for version, error in [(4, "is too old to read"), (7, "does not read in upgrade_state()")]:
        engine = start_version(0, version)
        assert engine.wait_for_exit() == 2
        assert f"state version 5, which this program (state version {version}) {error}" in (
            engine.read_stderr())
    engine = start_version(0, 6)
    assert wait_for_states(cluster, *["running"] * 3)[0]["state_version"] == 6
    wait_until(lambda: f"restored snapshot {index}" in engine.read_stderr(), "it has restored")


@pytest.mark.smoke
def test_timer_fires_on_an_idle_log_with_a_replica_down(cluster: Cluster) -> None:
    cluster.start()
    start_scripted_engines(cluster)
    connection = Gateway(cluster).log_in(0)
    cluster.read_output("halt")
    for delay_ms in (200, 1000):
        index = json.loads(cluster.read_output("send-message", f"timer {delay_ms}"))["index"]
        if delay_ms == 1000:
            leader = cluster.find_leader()
            cluster.kill_nodes(f"replica-{leader}")
        assert connection.read_messages(1)[0].startswith(b"fired")
    connection.close()

    log = cluster.read_log((leader + 1) % 3)
    ticks = [entry for entry in log[index:] if entry["type"] == "tick"]
    assert 1 <= len(ticks) <= 3
    assert ticks[-1]["timestamp_ns"] >= log[index - 1]["timestamp_ns"] + 1_000_000_000
