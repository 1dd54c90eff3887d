"""Random commands, faults and recoveries of a market, with an audit after each step."""

import itertools
import json
import os
import random
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from harness.cluster import REPLICAS, SANITIZER_REPORT, Cluster
from harness.market_checker import (CommandResult, LogState, Probe, compute_key_hash,
                                    find_double_owners, find_missing_owners, find_omissions,
                                    find_state, find_wrong_answers, list_trading_partitions,
                                    replay_log)
from harness.market_site import NETWORK_CUTS, MarketSite
from harness.network import Network
from harness.ouch import format_enter_order, get_token
from harness.waiting import TIMEOUT_FACTOR, TIMEOUT_SECONDS, wait_until

KEYS = ("AAPL", "ACME", "IBM")
HASH_PARTITION_COUNT = 2
MAX_PARTITION_COUNT = 4
# For commands and probes that may meet a partition that is down.
SHORT_TIMEOUT_SECONDS = 1.5 * TIMEOUT_FACTOR
LONG_TIMEOUT_SECONDS = TIMEOUT_SECONDS / 2
# A command takes about this long, so an interruption within it can hit any of its steps.
MAX_INTERRUPTION_DELAY_SECONDS = 0.4
MAX_REPAIR_COMMAND_COUNT = 24
LIAR_BEHAVIORS = ("false-command-counts", "forge-event", "replay-messages", "equivocate",
                  "false-commits", "misreport-commits", "claim-early-commits",
                  "false-acknowledgments", "view-change-lies", "withhold-votes")


@dataclass
class Command:
    arguments: list[str]
    # SIGKILL or SIGSTOP for all of its processes, `delay_seconds` after its start.
    signal_number: int | None = None
    delay_seconds: float = 0
    pause_seconds: float = 0


class MarketCampaign:
    """`seed` determines the steps. Their interleaving, and so the repairs, vary between runs."""

    def __init__(self, cluster: Cluster, network: Network, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.site = MarketSite(cluster, network, HASH_PARTITION_COUNT)
        self.counts: Counter[str] = Counter()
        self._tokens = itertools.count(1)
        self._logs: list[list[LogState]] = []
        self._audited_probes: list[Probe] = []
        self._probes: list[Probe] = []
        self._results: list[CommandResult] = []
        self._copied_partitions: set[int] = set()
        self.audit_market()

    def run_steps(self, step_count: int) -> None:
        """Draws steps from shuffled lists, so that each kind occurs."""
        steps: list[Callable[[], None]] = []
        for number in range(step_count):
            if not steps:
                steps = [*[self.run_operators] * 9, *[self.run_operators_with_cut] * 5,
                         *[self.move_and_close] * 3,
                         *[self.take_copies] * 3, *[self.recover_partition] * 2,
                         *[self.rebuild_partition] * 2, *[self.repair_market] * 3,
                         self.promote_unplanned, self.promote_planned, self.add_partition]
                self.random.shuffle(steps)
            step = steps.pop()
            print(f"step {number}: {step.__name__}", flush=True)
            self.counts[step.__name__] += 1
            step()
            self.site.start_missing_processes()
            self.audit_market()
        self.repair_market()

    def choose_partition(self) -> int:
        return int(self.random.random() * self.site.partition_count)

    # Commands

    def run_command(self, command: Command,
                    timeout_seconds: float) -> subprocess.CompletedProcess[str]:
        arguments = command.arguments
        previous_indexes = [states[-1].index for states in self._logs]
        with subprocess.Popen(
                [self.cluster.program, arguments[0], self.cluster.directory, *arguments[1:],
                 "--timeout", str(timeout_seconds)], stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                start_new_session=True) as process:
            try:
                if command.signal_number:
                    time.sleep(command.delay_seconds)
                    os.killpg(process.pid, command.signal_number)
                    time.sleep(command.pause_seconds)
                    os.killpg(process.pid, signal.SIGCONT)
                stdout, stderr = process.communicate(timeout=2 * TIMEOUT_SECONDS)
            finally:
                if process.returncode is None:
                    with suppress(ProcessLookupError):
                        os.killpg(process.pid, signal.SIGKILL)
        errors = [line for line in stderr.splitlines() if "error" in line]
        print(f"  {' '.join(arguments)}: {process.returncode} {' '.join(errors)}", flush=True)
        is_killed = process.returncode == -signal.SIGKILL and command.signal_number
        assert is_killed or process.returncode in (0, 1, 2), (command, stderr)
        assert not SANITIZER_REPORT.search(stderr), stderr
        self.counts["killed_commands" if is_killed else "completed_commands"] += 1
        if process.returncode == 0 and "--partition" not in arguments:
            self._results.append(CommandResult(arguments, json.loads(stdout), previous_indexes))
        return subprocess.CompletedProcess(arguments, process.wait(), stdout, stderr)

    def run_procedure(self, commands: list[Command]) -> None:
        for command in commands:
            self.run_command(command, SHORT_TIMEOUT_SECONDS)

    def choose_move(self) -> list[str]:
        keys = self.random.sample(KEYS, self.random.randint(1, len(KEYS)))
        return ["move-keys", *keys, "--to", str(self.choose_partition())]

    def format_addition(self) -> list[str]:
        return ["add-partition", "--partition", str(self.site.partition_count),
                *self.site.allocate_placement()]

    def format_close(self) -> list[str]:
        """Closes the latest day of the previous audit."""
        return ["close-day", "--day", str(max(states[-1].day for states in self._logs))]

    def choose_commands(self) -> list[Command]:
        def choose_scope() -> list[str]:
            partition = str(self.choose_partition())
            return ["--partition", partition] if self.random.random() < 0.25 else []

        close = self.random.choice([["close-day"], self.format_close()])
        halt, close, resume = ([*arguments, *choose_scope()]
                               for arguments in (["halt"], close, ["resume"]))
        move = self.choose_move()
        procedure = self.random.choice([
            [move, halt, close, resume], [move, halt, close, resume], [halt, move, close, resume],
            [halt, close, resume], [close, resume], [move, self.choose_move()], [move, close],
            [resume, move, resume],
            [["resume", "--partition", str(partition)]
             for partition in range(self.site.partition_count)]])
        return [self.choose_interruption(arguments) for arguments in procedure]

    def choose_interruption(self, arguments: list[str]) -> Command:
        signal_number = self.random.choice([None] * 4 + [signal.SIGKILL, signal.SIGSTOP])
        pause_seconds = self.random.random()
        return Command(arguments, signal_number,
                       MAX_INTERRUPTION_DELAY_SECONDS * self.random.random() ** 2,
                       pause_seconds if signal_number == signal.SIGSTOP else 0)

    # Probes

    def probe_partition(self, partition: int, timeout_seconds: float) -> list[Probe]:
        tokens = [next(self._tokens) for _ in KEYS]
        orders = "".join(format_enter_order(token, key).hex() + "\n"
                         for token, key in zip(tokens, KEYS))
        start_time = time.monotonic()
        result = self.cluster.run_command("submit", "--partition", partition, "--firm", 0, "--hex",
                                          "--session", 0, "--timeout", timeout_seconds,
                                          stdin=orders)
        end_time = time.monotonic()
        generation = self.site.read_generation(partition)
        probes = [Probe(partition, generation, key, token, outcome["index"], start_time, end_time)
                  for key, token, outcome in zip(KEYS, tokens,
                                                 map(json.loads, result.stdout.splitlines()))
                  if outcome["status"] == "committed"]
        self._probes += probes
        return probes

    @contextmanager
    def probe_continuously(self) -> Iterator[None]:
        def run_probes(partition: int) -> None:
            while not stop_event.wait(0.02):
                self.probe_partition(partition, SHORT_TIMEOUT_SECONDS)

        stop_event = threading.Event()
        with ThreadPoolExecutor(MAX_PARTITION_COUNT) as pool:
            futures = [pool.submit(run_probes, partition)
                       for partition in range(self.site.partition_count)]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def read_answers(self, partition: int, probes: list[Probe]) -> None:
        def has_answers() -> bool:
            output = self.cluster.read_output("tail", "--partition", partition, "--output",
                                              "--firm", 0, "--json")
            for line in output.splitlines():
                message = bytes.fromhex(json.loads(line)["payload_hex"])
                if message[:1] in (b"A", b"J"):
                    answers[get_token(message)] = message[:1] == b"A"
            return all(probe.token in answers for probe in probes)

        answers: dict[int, bool] = {}
        wait_until(has_answers, f"the engines of partition {partition} answer all probes")
        for probe in probes:
            probe.is_accepted = answers[probe.token]

    def audit_partition(self, partition: int) -> list[LogState]:
        entries = self.site.market.read_log(partition)
        states = replay_log(entries, {key: compute_key_hash(key) % HASH_PARTITION_COUNT
                                      for key in KEYS})
        probes = [probe for probe in self._probes if probe.partition == partition]
        self.read_answers(partition, probes)
        for probe in probes:
            order = format_enter_order(probe.token, probe.key)
            assert entries[probe.index - 1].get("payload_hex") == order.hex(), probe
            probe.state = find_state(states, probe.index)
        return states

    def audit_market(self) -> set[int]:
        """Needs all partitions, and must precede any loss of a log. Returns those that trade."""
        partitions = range(self.site.partition_count)
        rounds = [[probe for partition in partitions
                   for probe in self.probe_partition(partition, LONG_TIMEOUT_SECONDS)]
                  for _ in range(2)]
        with ThreadPoolExecutor(MAX_PARTITION_COUNT) as pool:
            self._logs = list(pool.map(self.audit_partition, partitions))
        self._audited_probes += self._probes
        violations = [*find_double_owners(self._audited_probes), *find_wrong_answers(self._probes),
                      *find_missing_owners(rounds, len(partitions)),
                      *find_omissions(self._results, self._logs)]
        trading = list_trading_partitions(rounds)
        for partition, states in enumerate(self._logs):
            print(f"  partition {partition}: trades={partition in trading} {states[-1]}")
        assert not violations, violations
        has_different_tables = any(states[-1].table != self._logs[0][-1].table
                                   for states in self._logs)
        self.counts.update(probes=len(self._probes), checked_results=len(self._results), audits=1,
                           audits_with_different_tables=int(has_different_tables))
        self._probes, self._results = [], []
        return trading

    # Steps

    def run_operators(self) -> None:
        """Two operators work at once, while one partition may be paused, down, or have a liar."""
        fault = self.random.choice(["none", "none", "pause", "kill", "liar"])
        partition, replica_id = self.choose_partition(), self.random.randrange(3)
        behavior = self.random.choice(LIAR_BEHAVIORS)
        delay_seconds = self.random.choice([0, 1.5 * self.random.random()])
        procedures = [self.choose_commands(), self.choose_commands()]
        print(f"  fault in partition {partition}: {behavior if fault == 'liar' else fault}")
        self.counts[f"fault_{fault}"] += 1
        if fault == "liar":
            self.site.start_liar(partition, replica_id, behavior)
        with self.probe_continuously(), ThreadPoolExecutor(len(procedures)) as pool:
            futures = [pool.submit(self.run_procedure, commands) for commands in procedures]
            time.sleep(delay_seconds)
            if fault == "pause":
                self.site.signal_replicas(partition, signal.SIGSTOP)
            elif fault == "kill":
                self.site.kill_processes(partition, REPLICAS)
            for future in futures:
                future.result()
            if fault == "pause":
                self.site.signal_replicas(partition, signal.SIGCONT)
        if fault == "liar":
            self.site.kill_processes(partition, (f"replica-{replica_id}",))

    def run_operators_with_cut(self) -> None:
        """The cut can end while commands run, so that their retransmitted requests arrive late."""
        cut, partition = self.random.choice(NETWORK_CUTS), self.choose_partition()
        host = self.random.randrange(3)
        delay_seconds, cut_seconds = self.random.random(), 4 * self.random.random()
        procedures = [self.choose_commands(), self.choose_commands()]
        print(f"  cut of {cut}: partition {partition}, host {host}, {cut_seconds:.1f} s")
        self.counts[f"cut_{cut}"] += 1
        with self.probe_continuously(), ThreadPoolExecutor(len(procedures)) as pool:
            futures = [pool.submit(self.run_procedure, commands) for commands in procedures]
            time.sleep(delay_seconds)
            self.site.cut_network(partition, cut, host)
            time.sleep(cut_seconds)
            self.site.network.heal()
            for future in futures:
                future.result()

    def move_and_close(self) -> None:
        """Copies are taken at a random point of the procedure."""
        move, copy_position = self.choose_move(), self.random.randrange(4)
        with self.probe_continuously():
            for position, arguments in enumerate((move, ["halt"], self.format_close(), ["resume"])):
                if position == copy_position:
                    self.take_copies()
                self.run_command(Command(arguments), LONG_TIMEOUT_SECONDS)

    def take_copies(self) -> None:
        self.site.back_up_disk(self.choose_partition())
        self.update_copies(self.choose_partition())

    def update_copies(self, *partitions: int) -> None:
        """Also copies each partition that has no copy yet."""
        for partition in {*partitions} | {*range(len(self._logs))} - self._copied_partitions:
            self.site.update_copy(partition)
            self._copied_partitions.add(partition)

    def add_partition(self) -> None:
        """It may be interrupted, and another operator works meanwhile."""
        addition = self.choose_interruption(self.format_addition())
        addition.delay_seconds *= 10
        commands = self.choose_commands()
        if self.site.partition_count == MAX_PARTITION_COUNT:
            return
        partition_count = self.site.partition_count
        with self.probe_continuously(), ThreadPoolExecutor(1) as pool:
            future = pool.submit(self.run_command, addition, LONG_TIMEOUT_SECONDS)
            self.run_procedure(commands)
            future.result()
        if self.run_command(Command(addition.arguments), LONG_TIMEOUT_SECONDS).returncode != 0:
            self.site.start_missing_processes()
            self.audit_market()
            self.repair_market()
            result = self.run_command(Command(addition.arguments), LONG_TIMEOUT_SECONDS)
            assert result.returncode == 0, result
        self.site.start_missing_processes()
        assert self.site.partition_count == partition_count + 1
        self.counts["added_partitions"] += 1

    def recover_partition(self) -> None:
        """Prefers a partition that has an old disk of its current generation."""
        partitions = list(range(self.site.partition_count))
        self.random.shuffle(partitions)
        partition = max(partitions, key=lambda item: self.site.get_backup_directory(item).exists())
        uses_old_disk = self.site.get_backup_directory(partition).exists()
        print(f"  partition {partition}, uses_old_disk={uses_old_disk}")
        self.counts["recoveries_from_old_disks"] += uses_old_disk
        self.site.recover_partition(partition, uses_old_disk)
        # A standby refuses to continue a copy that has void entries.
        self.site.remove_copy(partition)
        self._copied_partitions.discard(partition)

    def rebuild_partition(self) -> None:
        """Another partition may be unreachable meanwhile."""
        partition, other = self.choose_partition(), self.choose_partition()
        is_other_down = self.random.random() < 0.25 and other != partition
        print(f"  partition {partition}, while partition {other} is down: {is_other_down}")
        self.update_copies()
        if is_other_down:
            self.site.kill_processes(other, REPLICAS)
        self.site.rebuild_partition(partition)

    def promote_unplanned(self) -> None:
        self.update_copies()
        self.site.promote_standby(is_planned=False)

    def promote_planned(self) -> None:
        self.update_copies()
        self.site.promote_standby(is_planned=True)

    # Repairs

    def list_remedies(self, arguments: list[str], error: str) -> list[list[str]]:
        """Returns the commands that `error` names, followed by any repeat of `arguments`."""
        if "`slotlog move-keys`" in error:
            move = ["move-keys", *(key for key in KEYS if f'"{key}"' in error), "--to", "0"]
            if "close another day" in error:
                return [move, self.format_close(), arguments]
            return [move, arguments]
        if "`slotlog halt`" in error:
            return [["halt"], arguments]
        if "`slotlog close-day`" in error:
            return [["close-day"], arguments]
        assert re.search("[Rr]un (it|this|the command) again|repeat it", error), (
            f"the error of {arguments} names no remedy: {error}")
        return [arguments]

    def follow_errors(self, arguments: list[str]) -> None:
        pending = [arguments]
        for _ in range(MAX_REPAIR_COMMAND_COUNT):
            result = self.run_command(Command(pending.pop(0)), LONG_TIMEOUT_SECONDS)
            if result.returncode != 0:
                self.audit_market()
                pending[:0] = self.list_remedies(result.args, result.stderr)
                self.counts["followed_errors"] += 1
            if not pending:
                return
        raise AssertionError(f"{arguments} fails after {MAX_REPAIR_COMMAND_COUNT} commands")

    def repair_market(self) -> None:
        """The error messages must lead to trading, through a close, and to trading again."""
        for has_close in (False, True):
            if has_close:
                self.follow_errors(self.format_close())
            self.follow_errors(["resume"])
            trading = self.audit_market()
            assert len(trading) == self.site.partition_count, f"only {trading} trade after resume"
        self.counts["repairs"] += 1
