"""The alert rules, evaluated on what the replicas of a running cluster emit."""

import re
import time

import pytest

from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engines
from harness.load import run_checked_load
from harness.metrics import AlertRecorder, read_metric, scrape_metrics
from harness.tracing import freeze_thread
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def start_recording(cluster: Cluster) -> AlertRecorder:
    """Neither a stall of the test's machine nor its free disk space raises an alert."""
    cluster.start(minimum_failure_timeout_us=2_000_000, disk_warning_percent=0)
    cluster.wait_until_healthy()
    recorder = AlertRecorder(cluster)
    recorder.check_alerts(set())
    return recorder


def test_no_alert_fires_under_load_until_memory_nodes_fail(cluster: Cluster) -> None:
    def count_memnodes() -> set[int]:
        return {len(re.findall(r"slotlog_memnode_up{.*} 1", scrape_metrics(cluster, replica_id)))
                for replica_id in REPLICA_IDS}

    recorder = start_recording(cluster)
    with run_checked_load(cluster):
        # Longer than a memory node may take to answer.
        time.sleep(2)
        recorder.check_alerts(set())
        cluster.kill_nodes("memnode-0")
        wait_until(lambda: count_memnodes() == {2}, "memnode-0 is down")
        recorder.check_alerts({"SlotlogMemnodeDown"})
        cluster.nodes["memnode-1"].pause()
        wait_until(lambda: count_memnodes() == {1}, "memnode-1 is down")
        recorder.check_alerts({"SlotlogMemnodeDown", "SlotlogMemnodeQuorumLost"})
        cluster.nodes["memnode-1"].resume()


def test_the_first_burst_of_a_faulty_firm_fires_once(cluster: Cluster) -> None:
    recorder = start_recording(cluster)
    firm = cluster.start_process("faulty-firm", [
        cluster.bin_directory / "slotlog-faulty-client", cluster.directory, "--firm", 1,
        "--behavior", "random-messages", "--duration", 0.3])
    firm.wait_for_exit()
    wait_until(lambda: 'source="firm-1"' in scrape_metrics(cluster, 0), "the firm has a series")
    recorder.check_alerts({"SlotlogFaultySender"})
    # The replicas may have read more of the burst since the last scrape.
    wait_until(lambda: recorder.list_alerts() == set(), "the alert has ended")


def test_stopped_replicas_fire(cluster: Cluster) -> None:
    recorder = start_recording(cluster)
    cluster.kill_nodes("replica-2")
    cluster.commit_orders(1)
    recorder.check_alerts({"SlotlogReplicaDown"})
    cluster.kill_nodes("replica-1")
    assert {"SlotlogReplicaDown", "SlotlogUnavailable"} <= recorder.list_alerts()


def test_a_lost_spare_fires(cluster: Cluster) -> None:
    recorder = start_recording(cluster)
    cluster.stop_nodes("replica-1")
    cluster.set_setting("pair_path", "signed")
    cluster.start_nodes("replica-1")
    cluster.wait_until_healthy("--ignore", "settings")
    # A replica writes a removed buffer again, but not a replaced one.
    [path] = cluster.list_shared_memory_files("replica-0")
    path.with_suffix(".new").touch()
    path.with_suffix(".new").replace(path)
    with freeze_thread(cluster.nodes["replica-2"], "writer"):
        cluster.commit_orders(1)
        wait_until(lambda: read_metric(cluster, 2, "slotlog_disk_stalled"), "the disk has stalled")
        recorder.check_alerts({"SlotlogSettingsDiffer", "SlotlogFileLost", "SlotlogDiskError"})


def test_a_reinstalled_host_without_its_engine_fires(cluster: Cluster) -> None:
    recorder = start_recording(cluster)
    engines = start_engines(cluster)
    wait_until(lambda: len(cluster.get_status()["engines"]) == 3, "an engine reports")
    cluster.wait_until_healthy()
    recorder.check_alerts(set())
    engines[2].terminate()
    cluster.stop_nodes("replica-2")
    cluster.remove_engine_directory(2)
    cluster.start_nodes("replica-2")
    cluster.wait_until_healthy("--ignore", "engines")
    recorder.check_alerts({"SlotlogEngineAbsent"})
