"""A replica's own engine shares no thread with its subscribers."""

from harness.cluster import Cluster
from harness.engines import start_engines, wait_for_states
from harness.tracing import freeze_thread
from harness.waiting import wait_until


def test_engine_applies_orders_while_the_subscribers_thread_hangs(cluster: Cluster) -> None:
    cluster.start(client_grace_period_us=60_000_000)
    start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, *["running"] * 3)
    with freeze_thread(cluster.nodes["replica-0"], "subscribers"):
        cluster.commit_orders(100)
        last_index = cluster.get_last_acknowledged_index()
        wait_until(
            lambda: cluster.get_status()["engines"][0]["applied_index"] >= last_index,
            f"engine 0 has applied index {last_index}")
    cluster.check_promises()
