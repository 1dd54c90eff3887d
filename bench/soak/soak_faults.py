"""Single faults. Each function injects one, waits, and undoes it."""

import shutil
import signal
from collections.abc import Callable
from random import Random

from harness.cluster import NODES, REPLICA_IDS, Cluster
from soak_run import CONTROL_ID, SoakRun

MAX_FAULT_SECONDS = 2.0


def choose_target_id(run: SoakRun, random: Random, role: str) -> int:
    node_id = random.choice([node_id for node_id in REPLICA_IDS if node_id != CONTROL_ID])
    run.log_progress(f"  on {role}-{node_id}")
    return node_id


def restart_later(run: SoakRun, cluster: Cluster, random: Random, node: str) -> None:
    run.wait_for(random.uniform(0, MAX_FAULT_SECONDS))
    cluster.start_nodes(node)


def pause_node(run: SoakRun, cluster: Cluster, random: Random) -> None:
    node = random.choice(NODES)
    seconds = 10 ** random.uniform(-3, 0)
    run.log_progress(f"  on {node} for {seconds:.3f} s")
    cluster.nodes[node].send_signal(signal.SIGSTOP)
    run.wait_for(seconds)
    cluster.nodes[node].resume()


def kill_replica(run: SoakRun, cluster: Cluster, random: Random) -> None:
    node = f"replica-{choose_target_id(run, random, 'replica')}"
    cluster.kill_nodes(node)
    restart_later(run, cluster, random, node)


def shut_down_replica(run: SoakRun, cluster: Cluster, random: Random) -> None:
    node = f"replica-{choose_target_id(run, random, 'replica')}"
    cluster.stop_nodes(node)
    restart_later(run, cluster, random, node)


def cut_node_power(run: SoakRun, cluster: Cluster, random: Random) -> None:
    role = random.choice(["replica", "memnode"])
    node = f"{role}-{choose_target_id(run, random, role)}"
    cluster.cut_power(node)
    restart_later(run, cluster, random, node)


def kill_engine(run: SoakRun, cluster: Cluster, random: Random) -> None:
    replica_id = choose_target_id(run, random, "engine")
    cluster.kill_nodes(f"engine-{replica_id}")
    run.wait_for(random.uniform(0, MAX_FAULT_SECONDS))
    run.start_engine(cluster, replica_id)


def reinstall_host(run: SoakRun, cluster: Cluster, replica_id: int) -> None:
    node = f"replica-{replica_id}"
    cluster.cut_power(node, f"engine-{replica_id}")
    shutil.rmtree(cluster.directory / node)
    cluster.start_nodes(node)
    run.start_engine(cluster, replica_id)


def wipe_host(run: SoakRun, cluster: Cluster, random: Random) -> None:
    reinstall_host(run, cluster, choose_target_id(run, random, "replica"))


def exceed_retention(run: SoakRun, cluster: Cluster, random: Random) -> None:
    """Keeps a replica down until both peers have trimmed its next batch, or the load ends."""
    replica_id = choose_target_id(run, random, "replica")
    cluster.kill_nodes(f"replica-{replica_id}")
    index = cluster.get_replica_status(CONTROL_ID)["committed_index"] + 1
    run.wait_until(lambda: run.load.get_remaining_seconds() == 0 or all(
        replica.get("first_index", 0) > index for replica in cluster.get_status()["replicas"]
        if replica["id"] != replica_id), f"both peers have trimmed index {index}")
    cluster.start_nodes(f"replica-{replica_id}")


def run_adversary(run: SoakRun, cluster: Cluster, random: Random) -> None:
    """Replaces a replica by one that lies, and then reinstalls its host."""
    replica_id = choose_target_id(run, random, "replica")
    node = f"replica-{replica_id}"
    program = cluster.bin_directory / "slotlog-adversary"
    listing = cluster.start_process("behaviors", [program, "--list"])
    listing.wait_for_exit()
    behavior = random.choice(listing.read_stdout().split())
    run.log_progress(f"  with {behavior}")
    cluster.kill_nodes(node)
    cluster.nodes[node] = cluster.start_process(
        node, [program, cluster.directory, "--id", replica_id, "--behavior", behavior])
    run.wait_until(lambda: cluster.get_status()["replicas"][replica_id].get("path") == "fast",
                   "the adversary is a member")
    cluster.nodes[node].send_signal(signal.SIGUSR1)
    run.wait_for(MAX_FAULT_SECONDS)
    reinstall_host(run, cluster, replica_id)


def close_day(run: SoakRun, cluster: Cluster, random: Random) -> None:
    """Of the whole market, under load."""
    run.wait_for_command(run.market.start_command("close-day"))


FAULTS: dict[str, Callable[[SoakRun, Cluster, Random], None]] = {
    "pause": pause_node,
    "kill": kill_replica,
    "shutdown": shut_down_replica,
    "power-loss": cut_node_power,
    "engine-kill": kill_engine,
    "wipe": wipe_host,
    "outage": exceed_retention,
    "lie": run_adversary,
    "close": close_day,
}
