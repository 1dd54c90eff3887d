"""Each behavior of slotlog-adversary runs under load, as the leader and as a follower."""

import re
import signal
import time
from typing import Any

import pytest

from harness.adversary import BEHAVIORS, move_leadership, start_with_adversary
from harness.cluster import REPLICA_IDS, Cluster
from harness.load import LOAD_FIRMS, Load
from harness.waiting import wait_until

SMOKE_BEHAVIORS = ("random-slots",)
ATTACK_SECONDS = 0.5

# The counter that must name the adversary, for each behavior that its receiver can attribute.
# Omissions and lies that a correct replica could also have told have none.
RING_EVIDENCE = {
    "huge-length": "malformed",
    "length-into-next-slot": "malformed",
    "length-above-limit": "malformed",
    "short-length": "malformed",
    "bad-checksum": "malformed",
    "random-slots": "malformed",
    "stale-slots": "stale",
    "half-written-slots": "torn",
}
MESSAGE_EVIDENCE = {
    "malformed-messages": "malformed",
    "large-record-flood": "malformed",
    "alter-order": "invalid",
    "false-timestamps": "invalid",
    "repeat-blocks": "invalid",
    "view-request-spam": "invalid",
    "reuse-signatures": "invalid",
}
# `slotlog submit` reports only the counts that prove a fault.
CLIENT_EVIDENCE = {name: reason for name, reason in RING_EVIDENCE.items() if reason != "torn"} | {
    "false-acknowledgments": "false acknowledgments",
}


def get_count(node: dict[str, Any], table: str, source: str, reason: str) -> int:
    return int(node.get(table, {}).get(source, {}).get(reason, 0))


def wait_for_evidence(cluster: Cluster, adversary_id: int, behavior: str) -> None:
    source = f"replica-{adversary_id}"

    def is_attributed() -> bool:
        status = cluster.get_status()
        peers = [node for node in status["replicas"] if node["id"] != adversary_id]
        if behavior in RING_EVIDENCE:
            return all(get_count(node, "refused_slots", source, RING_EVIDENCE[behavior]) > 0
                       for node in peers + status["memnodes"])
        return behavior not in MESSAGE_EVIDENCE or any(
            get_count(node, "refused_messages", source, MESSAGE_EVIDENCE[behavior]) > 0
            for node in peers)

    wait_until(is_attributed, f"the counters name {source}")


def check_client_evidence(load: Load, adversary_id: int, behavior: str) -> None:
    reason = CLIENT_EVIDENCE.get(behavior)
    for submitter in load.submitters:
        lines = re.findall(r"refused from replica-(\d): (.*)", submitter.process.read_stderr())
        assert all(int(source_id) == adversary_id for source_id, _ in lines)
        if reason:
            assert any(re.search(rf"[1-9]\d* {reason}", counts) for _, counts in lines)


def check_no_false_refusals(cluster: Cluster, correct_ids: tuple[int, ...]) -> None:
    for replica_id in correct_ids:
        replica = cluster.get_replica_status(replica_id)
        for peer_id in correct_ids:
            assert f"replica-{peer_id}" not in replica["refused_messages"]
            for reason in ("stale", "malformed"):
                assert get_count(replica, "refused_slots", f"replica-{peer_id}", reason) == 0


@pytest.mark.parametrize("transport", ["shm"])
def test_every_listed_behavior_is_tested(cluster: Cluster) -> None:
    program = cluster.start_process("list", [cluster.bin_directory / "slotlog-adversary", "--list"])
    assert program.wait_for_exit() == 0
    assert sorted(program.read_stdout().split()) == BEHAVIORS
    assert len(BEHAVIORS) >= 15
    assert set(RING_EVIDENCE | MESSAGE_EVIDENCE) <= set(BEHAVIORS)


@pytest.mark.parametrize("role", ["leader", "follower"])
@pytest.mark.parametrize("behavior", [
    pytest.param(name, marks=[pytest.mark.smoke] if name in SMOKE_BEHAVIORS else [])
    for name in BEHAVIORS])
def test_promises_hold(cluster: Cluster, behavior: str, role: str) -> None:
    adversary_id = 0 if role == "leader" else 2
    correct_ids = tuple(replica_id for replica_id in REPLICA_IDS if replica_id != adversary_id)
    cluster.initialize()
    adversary = start_with_adversary(cluster, adversary_id, behavior, LOAD_FIRMS[0])
    load = Load(cluster)
    load.wait_for_commits()
    move_leadership(cluster, (adversary_id,) if role == "leader" else correct_ids)
    assert "injected" not in adversary.read_stderr()

    adversary.send_signal(signal.SIGUSR1)
    wait_until(lambda: "injected" in adversary.read_stderr(), "the adversary misbehaves")
    end_time = time.monotonic() + ATTACK_SECONDS
    while time.monotonic() < end_time:
        load.wait_for_commits()
    wait_for_evidence(cluster, adversary_id, behavior)

    load.wait_for_commits()
    load.finish()
    cluster.check_promises(correct_ids)
    check_no_false_refusals(cluster, correct_ids)
    check_client_evidence(load, adversary_id, behavior)
    cluster.kill_nodes(f"replica-{adversary_id}")


@pytest.mark.parametrize("transport", ["shm"])
def test_peers_do_not_serve_the_queued_fetches_of_a_dead_liar(cluster: Cluster) -> None:
    def get_service_seconds() -> float:
        return cluster.nodes["replica-0"].get_cpu_seconds("log-service")

    cluster.initialize()
    liar = start_with_adversary(cluster, 2, "obstruct-catch-up", 0)
    cluster.commit_orders(2000, payload_size=2000)
    liar.send_signal(signal.SIGUSR1)
    wait_until(lambda: get_service_seconds() > 2, "the peer is flooded")
    cluster.kill_nodes("replica-2")
    cluster.commit_orders(100)
    start_seconds = get_service_seconds()
    cluster.start_nodes("replica-2")
    cluster.wait_for_full_view()
    assert get_service_seconds() - start_seconds < 1
