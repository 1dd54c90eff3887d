"""Hosts and spares that each have their own cluster directory, so that they share no file."""

import os
import shlex
import shutil
import signal
from contextlib import suppress
from pathlib import Path

from harness.cluster import REPLICA_IDS, Cluster
from harness.load import LOAD_FIRMS, Load
from harness.network import CLIENT_HOST, Network, get_address
from harness.process import Process
from harness.waiting import wait_until

SPARE_TIMEOUT_SECONDS = 3
# A refusal then means an outage, and not a slow machine.
SETTINGS: dict[str, object] = {"spare_timeout_us": SPARE_TIMEOUT_SECONDS * 1_000_000,
                               "client_grace_period_us": 30_000_000}


def list_children(process: Process) -> list[int]:
    path = Path(f"/proc/{process.pid}/task/{process.pid}/children")
    return [int(pid) for pid in path.read_text().split()]


def kill_spare(cluster: Cluster, spare_id: int) -> None:
    """Kills its process and the nodes that it runs."""
    spare = cluster.nodes.pop(f"spare-{spare_id}")
    spare.pause()
    for pid in list_children(spare):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    spare.kill()


def wait_for_spare(cluster: Cluster, spare_id: int, **fields: object) -> None:
    def has_fields() -> bool:
        return any(spare["id"] == spare_id and fields.items() <= spare.items()
                   for spare in cluster.get_status()["spares"])

    wait_until(has_fields, f"spare-{spare_id} has {fields}")


def wait_for_promotion(cluster: Cluster, spare_id: int, host_id: int) -> None:
    """Waits until the spare has all seats of that host, and its copy of the history."""
    wait_for_spare(cluster, spare_id, seats=[f"memnode-{host_id}", f"replica-{host_id}"])
    cluster.wait_until_healthy()


def list_changes(cluster: Cluster, replica_id: int) -> list[tuple[str, int]]:
    return [(entry["change"], entry["id"]) for entry in cluster.read_log(replica_id)
            if entry.get("action") == "change_membership"]


class Hosts:
    """`cluster.directory` is the operator's. With a network, its commands and the spare run on
    the client's host."""

    def __init__(self, cluster: Cluster, spare_count: int, has_engines: bool = False,
                 network: Network | None = None, **settings: object) -> None:
        self._cluster = cluster
        self._has_engines = has_engines
        self._network = network
        self._addresses = [get_address(host) if network else f"127.0.0.{host + 1}"
                           for host in range(len(REPLICA_IDS) + spare_count)]
        self._engine_program = cluster.bin_directory / "matching_engine"
        if network:
            script = cluster.directory.parent / "slotlog"
            command = shlex.join([*network.get_command_prefix(CLIENT_HOST), cluster.program])
            script.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
            script.chmod(0o755)
            cluster.program = str(script)
        if has_engines:
            settings["spare_engine_command"] = self._engine_program
        spare_hosts = ["--spare-hosts", ",".join(self._addresses[3:])] if spare_count else []
        cluster.initialize("--hosts", ",".join(self._addresses[:3]), "--colocate-memnodes",
                           *spare_hosts, **(SETTINGS | settings))
        self._bundles = (cluster.directory / "bundles").rename(cluster.directory.parent / "hosts")
        for host_id in REPLICA_IDS:
            self.start_host(host_id)
        cluster.wait_until_healthy()
        for spare_id in range(spare_count):
            self.start_spare(spare_id)

    def get_directory(self, name: str | int) -> Path:
        """`name` is a bundle's, or the id of one of the first three hosts."""
        return self._bundles / (name if isinstance(name, str) else f"host-{self._addresses[name]}")

    def start_nodes(self, *nodes: str) -> None:
        """Each runs on the first host of its id."""
        for node in nodes:
            role, host_id = node[:-2], int(node[-1])
            directory = self.get_directory(host_id)
            command = ([self._engine_program, directory, "--replica"] if role == "engine"
                       else [self._cluster.bin_directory / "slotlog", role, directory, "--id"])
            prefix = self._network.get_command_prefix(host_id) if self._network else []
            self._cluster.nodes[node] = self._cluster.start_process(
                node, [*prefix, *command, host_id])

    def list_nodes(self, host_id: int) -> list[str]:
        roles = ("memnode", "engine", "replica") if self._has_engines else ("memnode", "replica")
        return [f"{role}-{host_id}" for role in roles]

    def start_host(self, host_id: int) -> None:
        self.start_nodes(*self.list_nodes(host_id))

    def start_spare(self, spare_id: int) -> None:
        name = f"spare-{spare_id}"
        self._cluster.start_nodes(name, directory=self.get_directory(name))
        wait_for_spare(self._cluster, spare_id, reachable=True)

    def destroy_host(self, host_id: int) -> None:
        self._cluster.kill_nodes(*self.list_nodes(host_id))
        shutil.rmtree(self.get_directory(host_id))

    def start_load(self) -> Load:
        """Each firm has its own directory."""
        load = Load(self._cluster, ())
        for firm in LOAD_FIRMS:
            load.submitters.append(
                self._cluster.start_submitter(firm, directory=self.get_directory(f"firm-{firm}")))
            load.submitters[-1].start_stream()
        load.wait_for_commits()
        return load


def check_load(cluster: Cluster, load: Load, replica_ids: tuple[int, ...] = REPLICA_IDS,
               allows_refusals: bool = False) -> None:
    load.wait_for_commits()
    load.finish()
    cluster.check_promises(replica_ids)
    assert allows_refusals or load.count_outcomes("refused") == 0


def wait_for_retirement(cluster: Cluster, *nodes: str) -> None:
    for node in nodes:
        process = cluster.nodes.pop(node)
        assert process.wait_for_exit() == 2, process.read_stderr()
        assert "has been replaced" in process.read_stderr()
