"""A sequence of faults on one cluster under load. Each fault ends in a full view."""

import signal
import time
from random import Random

from harness.cluster import REPLICA_IDS, REPLICAS, Cluster
from harness.delivery import DeliveryRecorder
from harness.engine_recorder import EngineRecorder
from harness.faults import OUTAGE_SECONDS, FaultInjector
from harness.load import LOAD_FIRMS, Load
from harness.planting import find_missed_plants
from harness.record import Record
from harness.submitter import MAX_PAYLOAD_SIZE
from harness.waiting import wait_until

ATTACK_SECONDS = 0.7
# One firm in each of four lanes.
CAMPAIGN_FIRMS = (4, *LOAD_FIRMS)


class Campaign(FaultInjector):
    _engines: EngineRecorder

    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._recorder = DeliveryRecorder(cluster)
        super().__init__(cluster, random, EngineRecorder(cluster))
        self._load = Load(cluster, CAMPAIGN_FIRMS)
        self._load.wait_for_commits()

    def run_faults(self) -> None:
        """Injects every fault once, in random order."""
        faults = [self.kill_replica, self.pause_replica, self.pause_nodes_briefly,
                  self.wipe_replica, self.roll_back_replica, self.kill_two_replicas,
                  self.isolate_stale_pair, self.kill_all_nodes, self.wipe_memory_node,
                  self._accumulate_backlog, self.replace_replica, self._interrupt_client]
        for fault in self._random.sample(faults, len(faults)):
            replica = self.choose_replica()
            print(f"{fault.__name__} {replica}")
            fault(replica)
            self._wait_for_recovery()

    def run_adversary(self, behavior: str) -> None:
        """One replica lies while another restarts. The liar's host is then reinstalled."""
        replica = self.choose_replica()
        replica_id = REPLICAS.index(replica)
        print(f"{behavior} {replica}")
        self._recorder.stop_recording(replica_id)
        self._start_liar(replica, behavior, LOAD_FIRMS[0]).send_signal(signal.SIGUSR1)
        self._commit_for(ATTACK_SECONDS)
        peer = self._choose_peer(replica)
        self._kill_hosts(peer)
        self._start_hosts(peer)
        self._commit_for(ATTACK_SECONDS)
        self.wipe_replica(replica)
        self._recorder.start_recording(replica_id)
        self._wait_for_recovery()

    def check_promises(self) -> None:
        self._load.finish()
        engines, outputs = self._engines.finish()
        record = Record(self._cluster.get_sessions(), self._recorder.read_streams(), engines,
                        outputs)
        violations = record.find_violations() or list(find_missed_plants(record))
        assert not violations, f"{len(violations)} violations, starting with {violations[:5]}"
        self._cluster.read_output("verify")

    def _accumulate_backlog(self, replica: str) -> None:
        """`replica` misses more than its buffer holds, or than retention keeps."""
        def is_trimmed() -> bool:
            self._cluster.commit_orders(100, payload_size=MAX_PAYLOAD_SIZE)
            return not self._config.get("retention_bytes") or all(
                self._cluster.get_replica_status(peer_id)["first_index"] > last_index
                for peer_id in REPLICA_IDS if REPLICAS[peer_id] != replica)

        self._cluster.kill_nodes(replica)
        order_count = self._config["write_ahead_buffer_bytes"] // MAX_PAYLOAD_SIZE
        self._cluster.commit_orders(1)
        last_index = self._cluster.get_last_acknowledged_index()
        self._cluster.commit_orders(order_count, payload_size=MAX_PAYLOAD_SIZE)
        wait_until(is_trimmed, f"the peers of {replica} have trimmed index {last_index}")
        self._cluster.start_nodes(replica)

    def _interrupt_client(self, replica: str) -> None:
        """A client dies with orders outstanding, and its firm is suspended as `replica` dies."""
        submitter = self._cluster.start_submitter(firm=1)
        submitter.start_stream()
        submitter.wait_for_commits()
        submitter.abort()
        suspension = self._cluster.start_command("suspend-firm", "--firm", 1, "--timeout", 50)
        self.kill_replica(replica)
        assert suspension.wait_for_exit() == 0, suspension.read_stderr()
        self._cluster.read_output("resume-firm", "--firm", 1, "--timeout", 50)
        self._cluster.commit_orders(10, firm=1)

    def _wait_for_commits(self) -> None:
        self._load.wait_for_commits()

    def _check_nothing_commits(self) -> None:
        sent_counts = [submitter.get_sent_count() for submitter in self._load.submitters]
        time.sleep(OUTAGE_SECONDS)
        for submitter, sent_count in zip(self._load.submitters, sent_counts):
            assert submitter.count_outcomes("committed", sent_count) == 0, "no quorum exists"

    def _wait_for_recovery(self) -> None:
        self._load.wait_for_commits()
        self._cluster.wait_for_full_view()
        self._recorder.restart_trimmed_streams()
        self._engines.wait_for_delivery()
