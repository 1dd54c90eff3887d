"""A cluster without a faulty node, on hosts and disks that are slow."""

import signal
import time

import pytest

from harness.cluster import MEMNODES, REPLICAS, Cluster


@pytest.mark.parametrize("stall_seconds", [0.1, 0.3])
def test_stall_of_the_whole_host_refuses_nothing(cluster: Cluster, stall_seconds: float) -> None:
    cluster.start()
    submitter = cluster.start_submitter(0)
    processes = [submitter.process, *cluster.nodes.values()]
    for _ in range(6):
        submitter.send_orders(1)
        submitter.wait_for_outcomes()
        for process in reversed(processes):
            process.send_signal(signal.SIGSTOP)
        time.sleep(stall_seconds)
        submitter.send_orders(1)
        for process in processes:
            process.resume()
            time.sleep(0.001)
        submitter.wait_for_outcomes()
        time.sleep(0.05)
    assert submitter.finish() == 0, submitter.read_outcomes()
    cluster.check_promises()


def test_late_reports_of_all_replicas_refuse_nothing(cluster: Cluster) -> None:
    """An overloaded replica reaches each of thousands of clients only this often."""
    cluster.start()
    submitter = cluster.start_submitter(0)
    submitter.start_stream()
    for _ in range(4):
        submitter.wait_for_commits()
        for node in REPLICAS:
            cluster.nodes[node].pause()
        time.sleep(0.25)
        for node in REPLICAS:
            cluster.nodes[node].resume()
    submitter.wait_for_commits()
    assert submitter.finish() == 0


def test_long_view_change_refuses_nothing(cluster: Cluster) -> None:
    cluster.start(minimum_failure_timeout_us=200_000)
    submitter = cluster.start_submitter(0)
    submitter.start_stream()
    submitter.wait_for_commits()
    # The other two replicas keep answering, but cannot finish a view change without the nodes.
    for node in MEMNODES:
        cluster.nodes[node].pause()
    cluster.kill_nodes(REPLICAS[cluster.find_leader()])
    time.sleep(0.3)
    for node in MEMNODES:
        cluster.nodes[node].resume()
    submitter.wait_for_commits()
    assert submitter.finish() == 0


@pytest.mark.parametrize("transport", ["shm"])
def test_catch_up_finishes_although_both_peers_read_slowly(cluster: Cluster) -> None:
    slow_reads_path = cluster.directory / "slow-reads"
    cluster.initialize(segment_bytes=16 << 20)
    cluster.start_nodes(*MEMNODES)
    for node in REPLICAS:
        cluster.start_preloaded_node(node, "slow_reads", SLOTLOG_READ_DELAY_MS=60,
                                     SLOTLOG_SLOW_READS_FILE=slow_reads_path)
    cluster.wait_for_full_view()
    cluster.commit_orders(500, payload_size=4096)
    cluster.kill_nodes("replica-1")
    # More than the write-ahead buffers hold.
    cluster.commit_orders(5000, payload_size=4096)
    slow_reads_path.touch()
    cluster.start_nodes("replica-1")
    cluster.wait_for_full_view()
    slow_reads_path.unlink()
    cluster.check_promises()
