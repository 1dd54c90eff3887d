"""An OperationsCampaign that moves between two sites with `promote`."""

import json
import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness.cluster import NODES
from harness.gateway_recorder import GatewayRecorder
from harness.load_campaign import ATTACK_SECONDS, CENSORED_FIRM
from harness.load_record import Fault, read_load_record
from harness.operations_campaign import OperationsCampaign
from harness.process import Process
from harness.standby import read_report
from harness.waiting import wait_until

MAX_PROMOTION_SECONDS = 60


class PromotionCampaign(OperationsCampaign):
    """Call `start_standby` before each promotion."""

    def start_lying(self, replica: str, behavior: str) -> None:
        self._start_liar(replica, behavior, CENSORED_FIRM).send_signal(signal.SIGUSR1)
        self._commit_for(ATTACK_SECONDS)

    def promote_planned(self, has_crashes: bool = False) -> None:
        """The load runs into the halt. Every acknowledged order must be kept, and users resume."""
        def has_halt_begun() -> bool:
            return any(replica.get("trading", "open") != "open"
                       for replica in self._cluster.get_status()["replicas"])

        def is_fenced() -> bool:
            return "The halt is terminal" in self._cluster.run_command("status").stdout

        assert self._standby.terminate() == 0, self._standby.read_stderr()
        start_ns = time.time_ns()
        if has_crashes:
            for has_reached_step in (lambda: (self._site / "promotion.lock").exists(),
                                     has_halt_begun, is_fenced,
                                     lambda: (self._site / "promotion.tmp").exists()):
                self._kill_promotion(has_reached_step)
        self._promote_site("--planned")
        assert is_fenced()
        self._kill_clients()
        self._faults.append(Fault("planned promotion", start_ns, time.time_ns(), "outage"))
        self._write_faults()
        self._cluster.directory = self._site
        self._start_site(max(int(orders["index"].max(initial=0)) for orders
                             in read_load_record(self._directory).clients.values()),
                         GatewayRecorder.resume_session)
        self._start_clients()
        self._check_duration(start_ns)

    def promote_beside_partitioned_site(self) -> None:
        """The old nodes are frozen, and run again once the new site has the load."""
        durable_index = read_report(self._standby)["durable_index"]
        start_ns = time.time_ns()
        old_directory = self._cluster.directory
        old_nodes = [self._cluster.nodes.pop(node) for node in NODES]
        for node in old_nodes:
            node.send_signal(signal.SIGSTOP)
        self._kill_clients()
        self._faults.append(Fault("partition", start_ns, time.time_ns(), "outage"))
        assert self._standby.terminate() == 0, self._standby.read_stderr()
        self._promote_site()
        self._cluster.directory = self._site
        self._start_site(durable_index, GatewayRecorder.read_day_again)
        self._start_clients()
        self._check_duration(start_ns)
        with self.record_fault("return of the old site"):
            for node in old_nodes:
                node.send_signal(signal.SIGCONT)
            self._commit_void_order(old_directory)
        for node in old_nodes:
            node.kill()

    def _commit_void_order(self, old_directory: Path) -> None:
        """Nothing fences that site. The checker finds the order if the new site delivers it."""
        result = self._cluster.run_command("submit", "--firm", 0, "--timeout", 30,
                                           stdin="void order\n", directory=old_directory)
        assert json.loads(result.stdout)["status"] == "committed", result

    def _start_promotion(self, *arguments: object) -> Process:
        return self._cluster.start_command("promote", "--standby", self._copy, *arguments,
                                           directory=self._site)

    def _kill_promotion(self, has_reached_step: Callable[[], bool]) -> None:
        process = self._start_promotion("--planned")
        wait_until(lambda: has_reached_step() or not process.is_running(), "the step is reached")
        process.kill()

    def _promote_site(self, *arguments: object) -> None:
        process = self._start_promotion(*arguments)
        assert process.wait_for_exit() == 0, process.read_stderr()

    def _check_duration(self, start_ns: int) -> None:
        seconds = (time.time_ns() - start_ns) / 1e9
        print(f"the new site serves clients and gateway users after {seconds:.1f} s")
        assert seconds < MAX_PROMOTION_SECONDS
