"""Plants violations in a real LoadRecord, to show that the checker would have found them."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from harness.load_checker import find_load_violations
from harness.load_record import CRASHED_SUFFIX, Array, Fault, LoadRecord, Status

MAX_ENTRY_COUNT = 100_000


@dataclass
class Target:
    """A copy of a record's beginning, and two consecutive orders of its quietest firm."""

    record: LoadRecord
    log: Array
    # Views into the record.
    first: Array
    second: Array

    def get_entry(self, order: Array) -> Array:
        return self.log[order["index"][0] - 1:][:1]


def plant_loss(target: Target) -> None:
    target.get_entry(target.first)["fingerprint"] = 0


def plant_duplicate(target: Target) -> None:
    target.get_entry(target.second)["fingerprint"] = target.first["fingerprint"]
    target.second["status"] = Status.SENT


def plant_reordering(target: Target) -> None:
    target.first["index"], target.second["index"] = (target.second["index"].copy(),
                                                     target.first["index"].copy())
    for order in (target.first, target.second):
        target.get_entry(order)["fingerprint"] = order["fingerprint"]


def plant_forgery(target: Target) -> None:
    target.first["status"] = Status.WAITING


def plant_refusal(target: Target) -> None:
    target.first["status"] = Status.REFUSED


def plant_divergence(target: Target) -> None:
    entry = target.get_entry(target.first).copy()
    entry["timestamp_ns"] += 1
    target.record.engines["planted"] = entry


def plant_starvation(target: Target) -> None:
    target.first["outcome_time_ns"] += 3600 * 10**9


def plant_commit_without_quorum(target: Target) -> None:
    target.record.faults.append(Fault("planted", target.first["submit_time_ns"][0] - 1,
                                      target.first["outcome_time_ns"][0] + 1, "no quorum"))


PLANTS: dict[str, Callable[[Target], None]] = {
    "loss": plant_loss,
    "duplicate": plant_duplicate,
    "reordering": plant_reordering,
    "forgery": plant_forgery,
    "refusal": plant_refusal,
    "unavailability": plant_refusal,
    "divergence": plant_divergence,
    "starvation": plant_starvation,
    "quorum": plant_commit_without_quorum,
}


def copy_beginning(record: LoadRecord) -> LoadRecord:
    """The first entries of the log with their orders, as if the clients had then crashed."""
    log = max((entries[:MAX_ENTRY_COUNT] for entries in record.engines.values()
               if entries["index"][:1].tolist() == [1]), key=len)
    log = log[log["index"] == np.arange(1, len(log) + 1)]
    clients = {name + CRASHED_SUFFIX:
               orders[(orders["status"] == Status.SENT)
                      | ((orders["status"] == Status.COMMITTED) & (orders["index"] <= len(log)))]
               for name, orders in record.clients.items()}
    return LoadRecord(clients, {"log": log}, [])


def make_target(beginning: LoadRecord) -> Target:
    clients = {name: orders.copy() for name, orders in beginning.clients.items()}
    log = beginning.engines["log"].copy()
    orders = max(clients.values(), key=len)
    is_committed = orders["status"] == Status.COMMITTED
    counts = np.bincount(orders["firm"][is_committed])
    firm = np.argmin(np.where(counts >= 2, counts, len(orders) + 1))
    first, second = np.flatnonzero(is_committed & (orders["firm"] == firm))[:2]
    return Target(LoadRecord(clients, {"log": log}, []), log, orders[first:][:1],
                  orders[second:][:1])


def find_missed_load_plants(record: LoadRecord) -> Iterator[str]:
    """`record` must have no violation. The checker has to name each kind, and its firm."""
    max_latency_seconds = 3000
    beginning = copy_beginning(record)
    for violation in find_load_violations(beginning, max_latency_seconds):
        yield f"the record's beginning has a violation before any is planted: {violation}"
    for kind, plant_violation in PLANTS.items():
        target = make_target(beginning)
        plant_violation(target)
        target.log["state"] = np.cumsum(target.log["fingerprint"])
        firm = target.first["firm"][0]
        if not any(violation.startswith(kind) and (kind == "quorum" or f"[{firm}]" in violation)
                   for violation in find_load_violations(target.record, max_latency_seconds)):
            yield f"a {kind} planted in firm {firm} caused no violation of that kind and firm"
