"""A replica returns under the full load, with default settings. `make campaign` runs it.

It needs 24 idle cores, and 60 GB under TMPDIR.
"""

import json
import resource
import shutil
import time
from dataclasses import dataclass
from typing import Any

import pytest

from harness.cluster import REPLICA_IDS, Cluster
from harness.load_campaign import start_with_product_defaults
from harness.process import Process
from harness.waiting import wait_until

FAULTY_NODE = "replica-2"
# By then a log at the standard rate has checkpoints, and a wiped replica installs one.
FAULT_OFFSET_SECONDS = 3
# The same with 10,000 sessions, whose checkpoint interval is longer.
LONG_LOG_SECONDS = 15
MAX_REJOIN_SECONDS = 10
SECOND_FAULT_DELAY_SECONDS = 15
MAX_LATENCY_US = 1_000_000
STEADY_SECONDS = 60
MAX_P99_RATIO = 4
DESCRIPTORS_PER_CLIENT = 10
PAUSE_SECONDS = {"short_pause": 0.3, "long_pause": 10}


class LateRejoinError(AssertionError):
    pass


class SlowOrderError(AssertionError):
    pass


class ViewChangeError(AssertionError):
    pass


@dataclass(frozen=True)
class Load:
    rate: int
    session_count: int
    shares_links: bool = True

    def __str__(self) -> str:
        return f"{self.rate}-{self.session_count}-{'shared' if self.shares_links else 'per_firm'}"


def make_case(transport: str, load: Load) -> Any:
    required_count = 0 if load.shares_links else DESCRIPTORS_PER_CLIENT * load.session_count
    return pytest.param(transport, load, id=f"{transport}-{load}", marks=pytest.mark.skipif(
        resource.getrlimit(resource.RLIMIT_NOFILE)[1] < required_count,
        reason=f"the hard limit on open files is below {required_count}"))


CASES = [make_case(transport, Load(rate, session_count, shares_links))
         for transport, rate in (("shm", 1_500_000), ("shm", 3_000_000), ("network", 1_500_000))
         for session_count in (600, 10_000) for shares_links in (True, False)]


def start_load(cluster: Cluster, load: Load, seconds: float) -> Process:
    """Returns at offset 0."""
    bench = cluster.start_command("bench", "--json", "--rate", load.rate, "--firms",
                                  load.session_count, "--duration", seconds,
                                  *([] if load.shares_links else ["--client-per-firm"]))
    wait_until(lambda: "started" in bench.read_stderr(), "the load has started")
    return bench


def read_report(bench: Process) -> dict[str, Any]:
    bench.wait_for_exit(STEADY_SECONDS + 120)
    report: dict[str, Any] = json.loads(bench.read_stdout())
    print(f"refused={report['refused']} latency_us={report['latency_us']}")
    assert report["verified"] and (report["refused"], report["unknown"]) == (0, 0)
    return report


def inject_fault(cluster: Cluster, fault: str) -> None:
    """Returns when the replica runs again."""
    if fault in PAUSE_SECONDS:
        cluster.nodes[FAULTY_NODE].pause()
        time.sleep(PAUSE_SECONDS[fault])
        cluster.nodes[FAULTY_NODE].resume()
        return
    if fault == "wipe":
        cluster.cut_power(FAULTY_NODE)
        shutil.rmtree(cluster.get_data_directory(FAULTY_NODE))
    else:
        cluster.kill_nodes(FAULTY_NODE)
    cluster.start_nodes(FAULTY_NODE)


def measure_rejoin_seconds(cluster: Cluster) -> float:
    start_time = time.monotonic()
    # The status of 10,000 firms is costly, so this polls less often than wait_for_full_view().
    while (time.monotonic() - start_time < MAX_REJOIN_SECONDS and
           any(replica.get("path") != "fast" for replica in cluster.get_status()["replicas"])):
        time.sleep(0.1)
    rejoin_seconds = time.monotonic() - start_time
    print(f"{rejoin_seconds=:.1f}")
    return rejoin_seconds


@pytest.mark.parametrize("fault", [*PAUSE_SECONDS, "restart", "wipe"])
@pytest.mark.parametrize("transport, load", CASES)
def test_replica_returns(request: pytest.FixtureRequest, cluster: Cluster, load: Load,
                         fault: str) -> None:
    if (fault, load.rate, load.session_count) == ("long_pause", 3_000_000, 10_000):
        request.applymarker(pytest.mark.xfail(
            reason="on 24 cores the fetch is below twice this rate", raises=LateRejoinError,
            strict=False))
    if (fault, cluster.transport, load.shares_links) == ("long_pause", "network", False):
        request.applymarker(pytest.mark.xfail(
            reason="this load saturates the lanes, and leaves the host no core for a catch-up",
            raises=(LateRejoinError, SlowOrderError), strict=False))
    start_with_product_defaults(cluster, load.session_count)
    outage_seconds = PAUSE_SECONDS.get(fault, 1)
    # A replica that lacks more than half of the log would install a checkpoint, and not fetch.
    offset_seconds = max(FAULT_OFFSET_SECONDS, 1.2 * outage_seconds)
    bench = start_load(cluster, load, offset_seconds + outage_seconds + MAX_REJOIN_SECONDS)
    time.sleep(offset_seconds)
    inject_fault(cluster, fault)
    rejoin_seconds = measure_rejoin_seconds(cluster)
    latency_us = read_report(bench)["latency_us"]["max"]
    if latency_us >= MAX_LATENCY_US:
        raise SlowOrderError(f"expected latency_us < {MAX_LATENCY_US}: {latency_us}")
    if rejoin_seconds >= MAX_REJOIN_SECONDS:
        raise LateRejoinError(f"expected rejoin_seconds < {MAX_REJOIN_SECONDS}: {rejoin_seconds}")


@pytest.mark.parametrize("transport", ["shm", "network"])
def test_wiped_replica_installs_one_large_table(cluster: Cluster) -> None:
    load = Load(1_500_000, 10_000)
    start_with_product_defaults(cluster, load.session_count)
    bench = start_load(cluster, load, LONG_LOG_SECONDS + 1 + MAX_REJOIN_SECONDS)
    time.sleep(LONG_LOG_SECONDS)
    inject_fault(cluster, "wipe")
    rejoin_seconds = measure_rejoin_seconds(cluster)
    assert read_report(bench)["latency_us"]["max"] < MAX_LATENCY_US
    assert cluster.nodes[FAULTY_NODE].read_stderr().count("installed a peer's checkpoint") == 1
    assert rejoin_seconds < MAX_REJOIN_SECONDS


@pytest.mark.parametrize("fault", ["short_pause", "wipe"])
@pytest.mark.parametrize("transport", ["shm", "network"])
def test_returned_replica_tolerates_a_second_fault(cluster: Cluster, fault: str) -> None:
    load = Load(1_500_000, 10_000)
    start_with_product_defaults(cluster, load.session_count)
    bench = start_load(cluster, load, FAULT_OFFSET_SECONDS + SECOND_FAULT_DELAY_SECONDS + 3)
    time.sleep(FAULT_OFFSET_SECONDS)
    inject_fault(cluster, fault)
    time.sleep(SECOND_FAULT_DELAY_SECONDS)
    cluster.kill_nodes("replica-0")
    time.sleep(2)
    cluster.start_nodes("replica-0")
    assert read_report(bench)["latency_us"]["max"] < MAX_LATENCY_US


def count_view_changes(cluster: Cluster) -> int:
    return sum(int(cluster.get_replica_status(replica_id)["view_change_count"])
               for replica_id in REPLICA_IDS)


def check_view_change_count(count: int) -> None:
    if count != 0:
        raise ViewChangeError(f"expected no view change, got {count}")


@pytest.mark.xfail(reason="on idle hosts it is admitted before it echoes the quiet firms' orders",
                   raises=ViewChangeError, strict=False)
@pytest.mark.parametrize("transport", ["shm", "network"])
def test_wiped_replica_stays_in_the_view(cluster: Cluster) -> None:
    load = Load(1_500_000, 10_000)
    start_with_product_defaults(cluster, load.session_count)
    bench = start_load(cluster, load, FAULT_OFFSET_SECONDS + 1 + 2 * MAX_REJOIN_SECONDS)
    time.sleep(FAULT_OFFSET_SECONDS)
    inject_fault(cluster, "wipe")
    assert measure_rejoin_seconds(cluster) < MAX_REJOIN_SECONDS
    time.sleep(MAX_REJOIN_SECONDS)
    log = cluster.nodes[FAULTY_NODE].read_stderr()
    read_report(bench)
    check_view_change_count(log.partition("started view")[2].count("sealed view"))


@pytest.mark.xfail(reason="a lane can wait 3 ms for a core, a page or the heap's lock",
                   raises=ViewChangeError, strict=False)
@pytest.mark.parametrize("transport", ["shm"])
def test_checkpoints_of_10000_sessions_change_no_view(cluster: Cluster) -> None:
    start_with_product_defaults(cluster, 10_000)
    baseline = read_report(start_load(cluster, Load(1_500_000, 600), 10))
    bench = start_load(cluster, Load(1_500_000, 10_000), STEADY_SECONDS)
    initial_count = count_view_changes(cluster)
    time.sleep(STEADY_SECONDS - 1)
    view_change_count = count_view_changes(cluster) - initial_count
    assert read_report(bench)["latency_us"]["p99"] <= MAX_P99_RATIO * baseline["latency_us"]["p99"]
    check_view_change_count(view_change_count)
