"""Replaces a replica with slotlog-adversary."""

import re
from pathlib import Path

from harness.cluster import NODES, Cluster
from harness.process import Process
from harness.waiting import wait_until

ADVERSARY_SOURCES = Path(__file__).parents[3] / "tools" / "adversary"
# Read from the sources, because tests are collected before the program's path is known.
BEHAVIORS = sorted(
    name for path in ADVERSARY_SOURCES.rglob("*.cpp")
    for name in re.findall(r'(?:define_behavior<\w+>\(|RingBehavior\{)\s*"([a-z-]+)"',
                           path.read_text()))


def start_with_adversary(cluster: Cluster, replica_id: int, behavior: str,
                         censored_firm: int) -> Process:
    """The cluster must be initialized. The adversary is correct until it gets SIGUSR1."""
    cluster.start_nodes(*(node for node in NODES if node != f"replica-{replica_id}"))
    return start_adversary(cluster, replica_id, behavior, censored_firm)


def start_adversary(cluster: Cluster, replica_id: int, behavior: str,
                    censored_firm: int) -> Process:
    """Starts it on the state of a stopped replica, and waits until it is a member."""
    name = f"replica-{replica_id}"
    cluster.nodes[name] = cluster.start_process(name, [
        cluster.bin_directory / "slotlog-adversary", cluster.directory, "--id", replica_id,
        "--behavior", behavior, "--censored-firm", censored_firm])
    cluster.wait_for_full_view()
    return cluster.nodes[name]


def move_leadership(cluster: Cluster, expected_ids: tuple[int, ...]) -> None:
    """Hands over until a full view has an expected leader. A pause would start a probation."""
    def has_expected_leader() -> bool:
        cluster.wait_for_full_view()
        if cluster.find_leader() in expected_ids:
            return True
        cluster.run_command("hand-over", "--replica", expected_ids[0])
        return False

    wait_until(has_expected_leader, "the adversary has its role")
