"""A faulty firm causes no view change and does not stop the other firms."""

import pytest

from harness.checker import Entry
from harness.cluster import REPLICA_IDS, Cluster
from harness.load import Load
from harness.process import Process
from harness.waiting import TIMEOUT_SECONDS, wait_until

FAULTY_FIRM = 4
# A loaded test machine must not cause a view change of its own.
FAILURE_TIMEOUT_SECONDS = 1
# Orders that a load firm sends in two failure timeouts, at most 2,000 per second.
OBSERVED_ORDER_COUNT = 4000 * FAILURE_TIMEOUT_SECONDS

BEHAVIORS = ["equivocate", "equivocate-signed", "skip-sequence", "skip-generation", "full-window",
             "order-flood", "bad-signature-flood", "query-flood", "other-firm", "random-messages",
             "reconnect"]
BATCH_BEHAVIORS = ["split-batches", "repeat-batches", "reorder-batches", "equivocate-batches",
                   "invalid-orders-in-batches"]
# These include a faulty batch with each replica as its target.
FAULTY_ORDER_COUNT = 3 * 16 * 4


def start_cluster(cluster: Cluster) -> None:
    cluster.start(minimum_failure_timeout_us=FAILURE_TIMEOUT_SECONDS * 1_000_000,
                  client_grace_period_us=30_000_000)


def start_faulty_client(cluster: Cluster, behavior: str, *arguments: object) -> Process:
    process = cluster.start_process(behavior, [
        cluster.bin_directory / "slotlog-faulty-client", cluster.directory, "--firm", FAULTY_FIRM,
        "--behavior", behavior, "--duration", TIMEOUT_SECONDS, *arguments])
    wait_until(lambda: "injected" in process.read_stderr(), f"{behavior} is injected")
    return process


def get_views(cluster: Cluster) -> list[int]:
    return [cluster.get_replica_status(replica_id)["view"] for replica_id in range(3)]


def run_beside_load(cluster: Cluster, behavior: str, *arguments: object) -> int:
    """Returns the number of the faulty firm's acknowledged orders."""
    views = get_views(cluster)
    load = Load(cluster)
    load.wait_for_commits()
    process = start_faulty_client(cluster, behavior, *arguments)
    load.submitters[0].wait_for_commits(OBSERVED_ORDER_COUNT)
    assert process.terminate() == 0
    load.finish()
    assert load.count_outcomes("refused") == 0
    assert get_views(cluster) == views
    return int(process.read_stdout())


@pytest.mark.parametrize("behavior", BEHAVIORS)
def test_faulty_firm_causes_no_view_change(cluster: Cluster, behavior: str) -> None:
    start_cluster(cluster)
    run_beside_load(cluster, behavior)
    cluster.commit_orders(10, firm=FAULTY_FIRM)


def check_omitted_replica(cluster: Cluster, omits_leader: bool) -> None:
    omitted_replica = (cluster.find_leader() + (0 if omits_leader else 1)) % len(REPLICA_IDS)
    run_beside_load(cluster, "omit-replica", "--omit", omitted_replica)
    cluster.check_promises()
    assert run_beside_load(cluster, "censored", "--omit", omitted_replica) > 0


@pytest.mark.parametrize("omits_leader", [True, False])
def test_firm_that_omits_a_replica_delays_only_itself(cluster: Cluster, omits_leader: bool) -> None:
    start_cluster(cluster)
    check_omitted_replica(cluster, omits_leader)


def check_retraction(cluster: Cluster) -> None:
    views = get_views(cluster)
    load = Load(cluster)
    load.wait_for_commits()
    process = start_faulty_client(cluster, "equivocate-rarely")
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["retraction_count"] > 0
                           for replica_id in REPLICA_IDS), "every replica has retracted")
    load.wait_for_commits()
    assert process.terminate() == 0
    load.finish()
    assert load.count_outcomes("refused") == 0
    assert get_views(cluster) == views
    logs = [cluster.read_log(replica_id) for replica_id in REPLICA_IDS]
    assert all(first == second == third for first, second, third in zip(*logs))


def test_direct_firm_that_equivocates_causes_a_retraction(cluster: Cluster) -> None:
    start_cluster(cluster)
    check_retraction(cluster)


def check_faulty_batches(cluster: Cluster, behavior: str) -> None:
    def list_faulty_orders(log: list[Entry]) -> list[Entry]:
        """Includes any of its payloads that has committed as another firm's."""
        return [entry for entry in log if entry["type"] == "order"
                and (entry["firm"] == FAULTY_FIRM or entry["payload_hex"] == "00" * 64)]

    views = get_views(cluster)
    load = Load(cluster)
    process = start_faulty_client(cluster, behavior)
    wait_until(lambda: len(list_faulty_orders(cluster.read_log(0))) > FAULTY_ORDER_COUNT,
               "the orders of the faulty batches have committed")
    load.wait_for_commits()
    assert process.terminate() == 0
    load.finish()
    assert load.count_outcomes("refused") == 0
    assert get_views(cluster) == views
    logs = [cluster.read_log(replica_id) for replica_id in REPLICA_IDS]
    assert all(first == second == third for first, second, third in zip(*logs))
    orders = list_faulty_orders(logs[0])
    assert [(order["firm"], order["sequence"], len(order["payload_hex"])) for order in orders] == [
        (FAULTY_FIRM, sequence, 128) for sequence in range(1, len(orders) + 1)]


@pytest.mark.parametrize("behavior", BATCH_BEHAVIORS)
def test_orders_of_faulty_batches_commit_once_and_in_order(cluster: Cluster, behavior: str) -> None:
    start_cluster(cluster)
    check_faulty_batches(cluster, behavior)


def test_half_written_order_is_never_delivered(cluster: Cluster) -> None:
    start_cluster(cluster)
    process = start_faulty_client(cluster, "half-written-order")

    def is_counted() -> bool:
        return all(replica.get("refused_slots", {}).get(f"firm-{FAULTY_FIRM}", {}).get("torn")
                   for replica in cluster.get_status()["replicas"])

    wait_until(is_counted, "every replica counts the torn record")
    cluster.commit_orders(100)
    process.kill()
    cluster.commit_orders(100, firm=FAULTY_FIRM, payload_size=4096)
    cluster.check_promises()
