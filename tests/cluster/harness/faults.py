"""The faults of the campaigns. A subclass provides the load, and records what it observes."""

import shutil
import signal
import time
from abc import ABC, abstractmethod
from random import Random

from harness.administration import prepare_replacement
from harness.adversary import start_adversary
from harness.cluster import MEMNODES, NODES, REPLICAS, Cluster
from harness.engines import EngineSet
from harness.process import Process

OUTAGE_SECONDS = 0.7


class FaultInjector(ABC):
    """Each public method that takes `replica` injects one fault around that replica and ends it."""

    def __init__(self, cluster: Cluster, random: Random, engines: EngineSet) -> None:
        self._cluster = cluster
        self._random = random
        self._config = cluster.read_config()
        self._engines = engines

    @abstractmethod
    def _wait_for_commits(self) -> None:
        """Waits until orders that are sent after this call have committed."""

    @abstractmethod
    def _check_nothing_commits(self) -> None:
        """Waits for OUTAGE_SECONDS, in which no new order may commit."""

    @abstractmethod
    def _wait_for_recovery(self) -> None:
        """Waits for commits, for a full view, and until the engines have caught up."""

    def kill_replica(self, replica: str) -> None:
        self._kill_hosts(replica)
        self._restart_replica(replica)

    def pause_replica(self, replica: str) -> None:
        self._cluster.nodes[replica].pause()
        self._wait_for_commits()
        self._cluster.nodes[replica].resume()

    def pause_nodes_briefly(self, replica: str) -> None:
        for node in (replica, *self._random.choices(NODES, k=15)):
            self._cluster.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(self._random.uniform(0, 0.02))
            self._cluster.nodes[node].resume()

    def wipe_replica(self, replica: str) -> None:
        self._erase_node(replica)
        self._restart_replica(replica)

    def roll_back_replica(self, replica: str) -> None:
        data_directory = self._cluster.get_data_directory(replica)
        backup_directory = self._cluster.directory.parent / "backup"
        self._cluster.stop_nodes(replica)
        shutil.copytree(data_directory, backup_directory)
        self._cluster.start_nodes(replica)
        self._wait_for_recovery()
        self._erase_node(replica)
        backup_directory.rename(data_directory)
        self._restart_replica(replica)

    def kill_two_replicas(self, replica: str) -> None:
        peer = self._choose_peer(replica)
        self._kill_hosts(replica, peer)
        self._check_nothing_commits()
        self._start_hosts(peer)
        self._restart_replica(replica)

    def isolate_stale_pair(self, replica: str) -> None:
        """Only `replica` has the latest commits, and it is paused."""
        stale_peer, wiped_peer = self._random.sample([r for r in REPLICAS if r != replica], 2)
        self._cluster.nodes[stale_peer].pause()
        self._wait_for_commits()
        self._cluster.nodes[replica].pause()
        self._erase_node(wiped_peer)
        self._start_hosts(wiped_peer)
        self._cluster.nodes[stale_peer].resume()
        self._check_nothing_commits()
        self._cluster.nodes[replica].resume()

    def kill_all_nodes(self, replica: str) -> None:
        """With disk durability, they also lose their shared memory. `replica` returns last."""
        self._kill_hosts(*NODES)
        if self._config["durability"] == "disk":
            self._cluster.remove_shared_memory()
        self._start_hosts(*(node for node in NODES if node != replica))
        self._restart_replica(replica)

    def wipe_memory_node(self, replica: str) -> None:
        """`replica` is down meanwhile, so that commits depend on the memory nodes."""
        memory_node = self._random.choice(MEMNODES)
        self._cluster.kill_nodes(replica)
        self._erase_node(memory_node)
        self._wait_for_commits()
        self._cluster.start_nodes(memory_node)
        self._cluster.wait_for_memnodes()
        self._restart_replica(replica)

    def replace_replica(self, replica: str) -> None:
        self._cluster.kill_nodes(replica)
        self._engines.wipe_engine(REPLICAS.index(replica))
        prepare_replacement(self._cluster, replica)
        self._start_hosts(replica)
        self._cluster.read_output("wait-healthy", "--timeout", 55)

    def _start_liar(self, replica: str, behavior: str, censored_firm: int) -> Process:
        """Returns once the adversary is a member. It is correct until it gets SIGUSR1."""
        replica_id = REPLICAS.index(replica)
        self._kill_hosts(replica)
        self._engines.start_engine(replica_id, is_recorded=False)
        adversary = start_adversary(self._cluster, replica_id, behavior, censored_firm)
        # Each of the two roles has its own attacks, and a restarted replica is a follower.
        if self._random.random() < 0.5:
            self._cluster.run_command("hand-over", "--replica", replica_id, "--timeout", 2)
        return adversary

    def choose_replica(self) -> str:
        return self._random.choice([REPLICAS[self._cluster.find_leader()], *REPLICAS])

    def _choose_peer(self, replica: str) -> str:
        return self._random.choice([peer for peer in REPLICAS if peer != replica])

    def _kill_hosts(self, *nodes: str) -> None:
        """Kills the nodes and the engines beside them."""
        self._cluster.kill_nodes(*nodes)
        for replica in set(nodes) & set(REPLICAS):
            self._engines.kill_engine(REPLICAS.index(replica))

    def _start_hosts(self, *nodes: str) -> None:
        """An engine starts first, so that its replica keeps the log that the engine needs."""
        for replica in set(nodes) & set(REPLICAS):
            self._engines.start_engine(REPLICAS.index(replica))
        self._cluster.start_nodes(*nodes)

    def _erase_node(self, node: str) -> None:
        self._cluster.cut_power(node)
        if node in REPLICAS:
            self._engines.wipe_engine(REPLICAS.index(node))
        shutil.rmtree(self._cluster.get_data_directory(node))

    def _restart_replica(self, replica: str) -> None:
        """At once, or after the other two have committed without it."""
        if self._random.random() < 0.6:
            self._wait_for_commits()
        self._start_hosts(replica)

    def _commit_for(self, seconds: float) -> None:
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            self._wait_for_commits()
