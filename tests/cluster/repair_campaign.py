"""The loss of a host with the default timeouts. It needs an idle machine."""

import time

import pytest

from harness.cluster import NODES, REPLICA_IDS, Cluster
from harness.engines import start_engines
from harness.exchange import Exchange
from harness.hosts import wait_for_promotion, wait_for_spare
from harness.storage import make_fault_prefix
from harness.waiting import wait_until

MAX_REPAIR_SECONDS = 60
MAX_STATUS_SECONDS = 2


@pytest.mark.parametrize("transport", ["network"])
def test_status_of_a_silent_site_with_a_spare_keeps_its_time(cluster: Cluster) -> None:
    cluster.initialize("--spares", 1)
    cluster.start_nodes(*NODES, "spare-0")
    cluster.wait_until_healthy()
    for process in cluster.nodes.values():
        process.pause()
    start_time = time.monotonic()
    assert not cluster.get_status()["available"]
    assert time.monotonic() - start_time < MAX_STATUS_SECONDS


@pytest.mark.parametrize("transport", ["shm"])
def test_default_cluster_is_repaired_in_time_under_load(cluster: Cluster,
                                                        request: pytest.FixtureRequest) -> None:
    """`bench` checks every order against each replica's log."""
    cluster.read_output("init", "--spares", 1, "--set",
                        f"spare_engine_command={cluster.bin_directory / 'matching_engine'}")
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES, "spare-0")
    engines = start_engines(cluster)
    cluster.wait_until_healthy()
    bench = cluster.start_command("bench", "--rate", request.config.getoption("--load-rate"),
                                  "--duration", 30, "--timeout", 60)
    wait_until(lambda: "started" in bench.read_stderr(), "the load has started")
    start_time = time.monotonic()
    engines[0].kill()
    cluster.cut_power("replica-0", "memnode-0")
    wait_for_promotion(cluster, 0, 0)
    repair_seconds = time.monotonic() - start_time
    print(f"three copies after {repair_seconds:.1f} s")
    assert repair_seconds < MAX_REPAIR_SECONDS
    assert bench.wait_for_exit(180) == 0, bench.read_stdout()


@pytest.mark.parametrize("transport", ["shm"])
def test_wiped_engine_gets_a_snapshot_on_demand(cluster: Cluster) -> None:
    """No interval causes a snapshot, and the log is long enough for a checkpoint installation."""
    cluster.read_output("init")
    cluster.register_cluster_id()
    cluster.start_nodes(*NODES)
    exchange = Exchange(cluster, "--snapshot-interval", 1 << 40,
                        "--snapshot-interval-bytes", 1 << 50)
    exchange.start_engines(*REPLICA_IDS)
    cluster.wait_until_healthy()
    cluster.read_output("bench", "--rate", 1_500_000, "--duration", 4, "--timeout", 60)
    report = exchange.wait_for_equal_states(*REPLICA_IDS)
    assert report["snapshot_index"] == 0
    exchange.wipe_host(2)
    exchange.start_host(2)
    cluster.wait_until_healthy()
    exchange.wait_for_value("restored_index", report["applied_index"], 2)
    exchange.wait_for_equal_states(*REPLICA_IDS)


@pytest.mark.parametrize("transport", ["shm"])
def test_replica_that_fails_at_each_start_loses_its_seat(cluster: Cluster) -> None:
    """With the default spare_timeout_us, a start has a second in which to fail unnoticed."""
    cluster.initialize("--spares", 1)
    cluster.start_nodes(*NODES, "spare-0")
    wait_for_spare(cluster, 0, reachable=True)
    cluster.wait_until_healthy()
    cluster.stop_nodes("replica-2")
    block_path = cluster.log_directory / "block"
    block_path.touch()
    cluster.command_prefix = make_fault_prefix(cluster, f"SLOTLOG_BLOCK_FILE={block_path}",
                                               "SLOTLOG_FAILED_WRITES=*/replica-2/data/*")

    def has_lost_seat() -> bool:
        assert cluster.start_command("replica", "--id", 2).wait_for_exit() != 0
        time.sleep(0.5)
        return bool(cluster.get_status()["spares"][0]["seats"])

    wait_until(has_lost_seat, "the spare has the seat")


@pytest.mark.parametrize("transport", ["shm"])
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="each start ends the replica's silence")
def test_replica_that_crashes_after_each_start_loses_its_seat(cluster: Cluster) -> None:
    cluster.initialize("--spares", 1)
    cluster.start_nodes(*NODES, "spare-0")
    wait_for_spare(cluster, 0, reachable=True)
    cluster.wait_until_healthy()
    # Beyond the default spare_timeout_us.
    end_time = time.monotonic() + 15
    while time.monotonic() < end_time:
        cluster.kill_nodes("replica-2")
        cluster.start_nodes("replica-2")
        cluster.get_replica_status(2)
    if not cluster.get_status()["spares"][0]["seats"]:
        pytest.fail("no spare has taken the seat")
