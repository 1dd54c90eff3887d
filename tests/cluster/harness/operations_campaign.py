"""A LoadCampaign with an operator's commands, a spare, a recovery and a second site."""

import json
import time
from collections.abc import Callable
from pathlib import Path

from harness.cluster import NODES, REPLICA_IDS, REPLICAS
from harness.faults import OUTAGE_SECONDS
from harness.gateway import Gateway
from harness.gateway_recorder import GatewayRecorder
from harness.hosts import wait_for_promotion
from harness.load_campaign import ATTACK_SECONDS, LoadCampaign
from harness.load_record import (CRASHED_SUFFIX, Action, Fault, cut_record, read_load_record,
                                 write_records)
from harness.standby import continue_at_second_site, read_report, start_standby
from harness.waiting import wait_until

SPARE_RECORD_NAME = "engine-spare.received"


class OperationsCampaign(LoadCampaign):
    def expect_command(self, index: int, action: Action) -> None:
        """`index` is what the command printed for this log."""
        self._commands[index] = action

    def switch_gateways(self) -> None:
        """Each user logs in at the other gateway while its connection sends orders, and returns."""
        for gateways in (self._gateways[::-1], self._gateways):
            for user, gateway in zip(self._users, gateways):
                user.replace_connection(gateway)
            self._commit_for(ATTACK_SECONDS / 4)

    def halt_trading(self, replica: str) -> None:
        """`replica` restarts during the halt."""
        self._run_command("halt", Action.HALT)
        self._kill_hosts(replica)
        self._start_hosts(replica)
        time.sleep(OUTAGE_SECONDS)
        self._run_command("resume", Action.RESUME)

    def close_day(self) -> None:
        """Without a halt, so that the close falls between the orders of a batch."""
        self._run_command("close-day", Action.CLOSE_DAY)
        self.reconnect_users_after_close()

    def reconnect_users_after_close(self) -> None:
        wait_until(lambda: not any(user.connection.is_connected() for user in self._users),
                   "the gateways have ended the day's sessions")
        assert all(user.connection.has_reached_end_of_day for user in self._users)
        self._reconnect_users()

    def suspend_firm(self) -> None:
        """The other firms of its Client, and all others, must be served meanwhile."""
        firm, start_ns = self._options.firm_count, time.time_ns()
        self._run_command("suspend-firm", Action.SUSPEND_FIRM, "--firm", firm)
        self._commit_for(ATTACK_SECONDS / 4)
        self._run_command("resume-firm", Action.RESUME_FIRM, "--firm", firm)
        self._replace_crashing_client()
        self._faults.append(Fault("suspension", start_ns, time.time_ns(), "outage", firm=firm))

    def lose_host(self, replica: str) -> None:
        """Spare 0 takes its seats, and must then commit and answer with only one other host."""
        host_id = REPLICAS.index(replica)
        self._erase_node(replica)
        self._erase_node(f"memnode-{host_id}")
        wait_for_promotion(self._cluster, 0, host_id)
        peer = self._choose_peer(replica)
        self._kill_hosts(peer)
        self._commit_for(ATTACK_SECONDS)
        self._start_hosts(peer)

    def start_standby(self, site: Path | None = None, *arguments: object) -> None:
        """`site` is the directory that a promotion replaces."""
        self._site = site or self._cluster.directory
        self._copy = self._site.with_name(f"{self._site.name}-standby")
        self._standby = start_standby(self._cluster, self._copy, *arguments, directory=self._site)
        index = self._find_last_index()
        wait_until(lambda: read_report(self._standby).get("snapshot_index", 0) > index,
                   f"the standby has a snapshot after index {index}")

    def fail_over(self) -> None:
        def continue_from_copy() -> None:
            assert self._standby.terminate() == 0, self._standby.read_stderr()
            continue_at_second_site(self._cluster, self._copy)

        self._start_next_generation(continue_from_copy)

    def recover_from_power_loss(self) -> None:
        def recover() -> None:
            self._standby.kill()
            self._cluster.read_output("recover", "--confirm")

        self._start_next_generation(recover)

    def _start_next_generation(self, create_generation: Callable[[], None]) -> None:
        """All nodes lose power under load. What the standby reported as durable must be kept.

        The record is cut at the last index that is kept, so a void order that the new generation
        delivers counts as a forgery.
        """
        durable_index = read_report(self._standby)["durable_index"]
        start_ns = time.time_ns()
        self._cluster.cut_power(*NODES)
        self._kill_clients()
        self._faults.append(Fault("power loss", start_ns, time.time_ns(), "outage"))
        create_generation()
        self._start_site(durable_index, GatewayRecorder.read_day_again)
        self._start_clients()

    def _start_site(self, durable_index: int,
                    log_in: Callable[[GatewayRecorder, Gateway], None]) -> None:
        last_index = self._cluster.read_config()["generation_first_indexes"][-1] - 1
        print(f"kept index {last_index}, expected at least {durable_index}")
        assert last_index >= durable_index
        self._cut_record_files(last_index)

        self._start_hosts(*NODES)
        self._cluster.wait_until_healthy()
        if self._cluster.get_replica_status(0)["trading"] == "halted":
            self._run_command("resume", Action.RESUME)
        for user, gateway in zip(self._users, self._gateways):
            gateway.start()
            log_in(user, gateway)

    def _kill_clients(self) -> None:
        """Also the gateways, the readers and the engines."""
        self._cluster.kill_nodes(*self._cluster.nodes)
        for replica_id in REPLICA_IDS:
            self._engines.kill_engine(replica_id)
        for processes in (self._clients, self._readers):
            for process in processes.values():
                process.kill()
            processes.clear()
        for user in self._users:
            user.finish(CRASHED_SUFFIX)

    def _cut_record_files(self, last_index: int) -> None:
        self._write_faults()
        record = cut_record(read_load_record(self._directory), last_index)
        for path in list(self._directory.iterdir()):
            path.unlink()
        for name, records in (record.clients | record.engines | record.readers).items():
            write_records(self._directory / name, records)

    def _run_command(self, subcommand: str, action: Action, *arguments: object) -> None:
        output = self._cluster.read_output(subcommand, *arguments)
        self.expect_command(json.loads(output)["index"], action)
