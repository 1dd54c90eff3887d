"""The log's timestamps while the replicas' wall clocks step."""

import json
import time

import pytest

from harness.clocks import set_clock_offset, start_with_offset_clock
from harness.cluster import MEMNODES, REPLICA_IDS, REPLICAS, Cluster
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])

DAY_SECONDS = 86_400


def start_cluster(cluster: Cluster, offset_seconds: int = 0, **variables: object) -> None:
    cluster.initialize()
    set_clock_offset(cluster, offset_seconds, *REPLICA_IDS)
    cluster.start_nodes(*MEMNODES)
    for replica_id in REPLICA_IDS:
        start_with_offset_clock(cluster, replica_id, **variables)
    cluster.wait_for_full_view()


def commit_timed_order(cluster: Cluster) -> float:
    """Returns the order's timestamp in seconds."""
    cluster.commit_orders(1)
    entry = cluster.wait_for_entry(cluster.get_last_acknowledged_index())
    return float(entry["timestamp_ns"]) / 1e9


def check_timestamp_is_current(cluster: Cluster, offset_seconds: int = 0) -> None:
    start_time = time.time()
    timestamp = commit_timed_order(cluster) - offset_seconds
    # An offset is rounded to seconds.
    assert start_time - 0.01 <= timestamp <= time.time() + (0.6 if offset_seconds else 0)


def check_timestamp_follows_step(cluster: Cluster, offset_seconds: int) -> None:
    set_clock_offset(cluster, offset_seconds, *REPLICA_IDS)
    error_seconds = commit_timed_order(cluster) - time.time() - offset_seconds
    assert abs(error_seconds) < DAY_SECONDS / 2


def correct_time(cluster: Cluster, *options: str) -> int:
    """Returns the offset in seconds, as the log's entry states it."""
    result = json.loads(cluster.read_output("correct-time", *options))
    entry = cluster.wait_for_entry(result["index"])
    assert (entry["action"], entry["subject"]) == ("correct_time", result["offset_seconds"])
    return int(entry["subject"])


def check_log_time_advances(cluster: Cluster) -> None:
    """A view change omits the time since the last batch, so this needs an interval without one."""
    def has_advanced() -> bool:
        first_timestamp = commit_timed_order(cluster)
        time.sleep(0.5)
        return commit_timed_order(cluster) - first_timestamp > 0.49

    wait_until(has_advanced, "log time advances as fast as real time")


def wait_for_warning(cluster: Cluster, text: str) -> None:
    wait_until(lambda: text in cluster.read_output("status"), f"the status says '{text}'")


def test_leader_with_a_lagging_clock_is_excluded_until_it_is_corrected(cluster: Cluster) -> None:
    start_cluster(cluster)
    check_timestamp_is_current(cluster)
    leader = cluster.find_leader()
    set_clock_offset(cluster, -3600, leader)
    wait_until(lambda: leader not in cluster.get_replica_status((leader + 1) % 3)["members"],
               "the leader is excluded")
    wait_for_warning(cluster, f"the clock of replica-{leader} differs from this one's by -3600")
    check_timestamp_is_current(cluster)

    set_clock_offset(cluster, 0, leader)
    cluster.wait_for_full_view()
    wait_until(lambda: "clock" not in cluster.read_output("status"), "the warning has ended")
    cluster.check_promises()


def test_brief_jump_of_all_clocks_does_not_reach_the_log(cluster: Cluster) -> None:
    start_cluster(cluster)
    set_clock_offset(cluster, DAY_SECONDS, *REPLICA_IDS)
    wait_for_warning(cluster, "the system clock stepped by +86400")
    check_timestamp_is_current(cluster)
    set_clock_offset(cluster, 0, *REPLICA_IDS)
    check_timestamp_is_current(cluster)


@pytest.mark.xfail(reason="until `correct-time`, the replicas treat a step like a brief jump",
                   raises=pytest.fail.Exception, strict=True)
@pytest.mark.parametrize("error_seconds", [-DAY_SECONDS, DAY_SECONDS])
def test_timestamps_follow_corrected_clocks_without_a_command(cluster: Cluster,
                                                              error_seconds: int) -> None:
    start_cluster(cluster, error_seconds)
    cluster.commit_orders(1)
    set_clock_offset(cluster, 0, *REPLICA_IDS)
    timestamp_error_seconds = commit_timed_order(cluster) - time.time()
    if abs(timestamp_error_seconds) > DAY_SECONDS / 2:
        pytest.fail(f"the timestamp is wrong by {timestamp_error_seconds:.0f} s")


def test_timestamps_follow_a_suspend_of_all_hosts(cluster: Cluster) -> None:
    start_cluster(cluster, SLOTLOG_SHIFTS_BOOT_TIME=1)
    check_timestamp_is_current(cluster)
    check_timestamp_follows_step(cluster, DAY_SECONDS)
    cluster.wait_for_full_view()
    cluster.check_promises()


@pytest.mark.parametrize("error_seconds", [-DAY_SECONDS, DAY_SECONDS])
def test_timestamps_follow_a_correction_of_all_clocks(cluster: Cluster, error_seconds: int) -> None:
    start_cluster(cluster, error_seconds)
    cluster.commit_orders(1)
    refusal = cluster.run_command("correct-time")
    assert refusal.returncode == 1 and "correct the clocks first" in refusal.stderr

    set_clock_offset(cluster, 0, *REPLICA_IDS)
    offset_seconds = correct_time(cluster)
    assert (offset_seconds > 0) == (error_seconds > 0)
    assert abs(offset_seconds - max(error_seconds, 0)) <= TIMEOUT_SECONDS
    check_timestamp_is_current(cluster, offset_seconds)
    wait_until(lambda: "clock" not in cluster.read_output("status"), "no warning remains")
    assert correct_time(cluster) == offset_seconds

    cluster.stop_nodes(*REPLICAS)
    cluster.start_nodes(*REPLICAS)
    cluster.wait_for_full_view()
    check_timestamp_is_current(cluster, offset_seconds)
    assert cluster.get_replica_status(0)["time_correction_seconds"] == offset_seconds
    cluster.check_promises()


def test_correction_ignores_one_wrong_clock_and_can_be_removed(cluster: Cluster) -> None:
    start_cluster(cluster)
    cluster.commit_orders(1)
    set_clock_offset(cluster, -5, 2)
    assert correct_time(cluster) == 0
    set_clock_offset(cluster, -5, *REPLICA_IDS)
    cluster.wait_for_full_view()
    cluster.commit_orders(1)
    assert correct_time(cluster) > 0
    assert correct_time(cluster, "--remove-offset") == 0
    set_clock_offset(cluster, 0, *REPLICA_IDS)
    cluster.commit_orders(1)
    cluster.check_promises()


def test_log_that_is_ahead_of_all_clocks_keeps_advancing(cluster: Cluster) -> None:
    start_cluster(cluster, DAY_SECONDS)
    assert commit_timed_order(cluster) > time.time() + DAY_SECONDS / 2
    set_clock_offset(cluster, 0, *REPLICA_IDS)
    wait_for_warning(cluster, "log time is 86")
    check_log_time_advances(cluster)

    cluster.stop_nodes(*REPLICAS)
    cluster.start_nodes(*REPLICAS)
    cluster.wait_for_full_view()
    check_log_time_advances(cluster)
    cluster.check_promises()
