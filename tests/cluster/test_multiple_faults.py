"""Beyond one fault, the cluster refuses orders. It resumes when enough state returns."""

import re
import shutil

import pytest

from harness.cluster import MEMNODES, NODES, REPLICA_IDS, REPLICAS, Cluster
from harness.load import run_checked_load
from harness.storage import back_up_replica
from harness.waiting import wait_until

# Far longer than the view changes and the catch-up that a wrong decision would need.
OBSERVATION_SECONDS = 1.5


def check_nothing_commits(cluster: Cluster) -> None:
    submitter = cluster.start_submitter(firm=1, timeout_seconds=OBSERVATION_SECONDS)
    submitter.send_orders(5)
    assert submitter.finish() == 1
    assert submitter.count_outcomes("refused") == 5
    assert not cluster.get_status()["available"]


@pytest.mark.parametrize("survivor", REPLICAS)
def test_two_replicas_killed(cluster: Cluster, survivor: str) -> None:
    victims = [replica for replica in REPLICAS if replica != survivor]
    cluster.start()
    with run_checked_load(cluster) as load:
        cluster.kill_nodes(*victims)
        check_nothing_commits(cluster)
        cluster.start_nodes(victims[0])
        load.wait_for_commits()
        cluster.start_nodes(victims[1])
        cluster.wait_for_full_view()


def test_pending_order_is_unknown_and_commits_when_replicas_return(cluster: Cluster) -> None:
    cluster.start(client_grace_period_us=1_000_000)
    submitter = cluster.start_submitter(firm=0, timeout_seconds=2)
    submitter.send_orders(1)
    submitter.wait_for_outcomes()
    for replica in REPLICAS[:2]:
        cluster.nodes[replica].pause()
    for _ in range(2):  # One order within the grace period, and one after it.
        submitter.send_orders(1)
        submitter.wait_for_outcomes()
    statuses = [outcome["status"] for outcome in submitter.read_outcomes()]
    assert statuses == ["committed", "unknown", "refused"]

    for replica in REPLICAS[:2]:
        cluster.nodes[replica].resume()
    pending_payload = submitter.get_session().submissions[1].payload.hex()
    wait_until(lambda: any(entry.get("payload_hex") == pending_payload
                           for entry in cluster.read_log(2)), "the pending order commits")
    submitter.finish()
    cluster.check_promises()


def test_replica_and_two_memory_nodes_killed(cluster: Cluster) -> None:
    cluster.start()
    with run_checked_load(cluster, replica_ids=(1, 2)):
        cluster.kill_nodes("replica-0", *MEMNODES[:2])
        check_nothing_commits(cluster)
        cluster.start_nodes(MEMNODES[0])


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_all_six_processes_killed(cluster: Cluster, durability: str) -> None:
    cluster.start(durability=durability)
    with run_checked_load(cluster) as load:
        for _ in range(3):
            cluster.kill_nodes(*NODES)
            cluster.start_nodes(*NODES)
            load.wait_for_commits()
        cluster.wait_for_full_view()


@pytest.mark.parametrize("disk", ["kept", "wiped", "old"])
def test_stale_pair_waits_for_the_replica_with_the_commits(cluster: Cluster, disk: str) -> None:
    """C misses commits, B then loses its buffer and perhaps its disk, and only A has them."""
    replica_a, replica_b, replica_c = REPLICAS
    cluster.start()
    data_directory = cluster.get_data_directory(replica_b)
    backup = back_up_replica(cluster, replica_b)
    cluster.wait_for_full_view()

    with run_checked_load(cluster) as load:
        cluster.nodes[replica_c].pause()
        load.wait_for_commits()
        cluster.cut_power(replica_b)
        cluster.nodes[replica_a].pause()
        if disk != "kept":
            shutil.rmtree(data_directory)
        if disk == "old":
            backup.rename(data_directory)
        cluster.start_nodes(replica_b)
        cluster.nodes[replica_c].resume()

        check_nothing_commits(cluster)
        assert cluster.get_replica_status(1, accepts_minimal=True)["state"] == "recovering"
        cluster.nodes[replica_a].resume()
        cluster.wait_for_full_view()


def test_power_loss_everywhere_refuses_until_recover(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(1000)
    last_index = cluster.read_log(0)[-1]["index"]
    wait_until(lambda: all(cluster.get_replica_status(replica_id)["durable_index"] >= last_index
                           for replica_id in REPLICA_IDS), "the log is on disk")
    cluster.cut_power(*NODES)
    cluster.start_nodes(*NODES)
    check_nothing_commits(cluster)

    cluster.stop_nodes(*reversed(NODES))
    cluster.read_output("recover", "--confirm")
    assert cluster.read_config()["generation"] == 2
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.commit_orders(10)
    cluster.check_promises()


def test_stale_replica_catches_up_from_a_peer_without_checkpoint_certificates(
        cluster: Cluster) -> None:
    """The backlog exceeds the buffer, and ends before replica 2 signs its first checkpoint."""
    buffer_bytes = 2 << 20
    cluster.start(write_ahead_buffer_bytes=buffer_bytes,
                  checkpoint_interval_bytes=buffer_bytes // 4)
    cluster.stop_nodes("replica-0", "replica-2")
    config_path = cluster.directory / "cluster.toml"
    config = config_path.read_text()
    # Multiplies both settings by 10.
    config_path.write_text(re.sub(r"(?m)^(write_ahead_buffer|checkpoint_interval)_bytes = [0-9_]+",
                                  r"\g<0>0", config))
    cluster.start_nodes("replica-2")
    cluster.commit_orders(2 * buffer_bytes // 4096, payload_size=4096)
    cluster.kill_nodes("replica-2")
    config_path.write_text(config)

    cluster.start_nodes("replica-0")
    wait_until(lambda: cluster.get_status()["available"], "replicas 0 and 1 work as a pair")
    cluster.commit_orders(10)
    cluster.check_promises((0, 1))
