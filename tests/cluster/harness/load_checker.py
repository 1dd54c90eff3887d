"""Checks a LoadRecord for safety and availability. Each violation names the firms that it affects.

It applies the rules of checker.py to arrays, because a record has tens of millions of orders.
"""

from collections.abc import Iterator

import numpy as np

from harness.load_record import (ANSWER_INTERVAL, COMMAND_KIND, CRASHED_SUFFIX, ENTRY_TYPE,
                                 GATEWAY_PREFIX, ORDER_KIND, PARTIAL_SUFFIX, Action, Array, Fault,
                                 LoadRecord, Status)

MAX_TIME_NS = np.iinfo(np.int64).max
MAX_LISTED_FIRMS = 8


def find_load_violations(record: LoadRecord, max_latency_seconds: float) -> list[str]:
    log, violations = merge_engines(record.engines)
    if violations:
        return violations
    commands = log[log["kind"] == COMMAND_KIND]
    close_indexes = commands["index"][commands["action"] == Action.CLOSE_DAY]
    violations += [*_check_log(log), *_check_commands(commands, log),
                   *_check_answers(record.readers, log, close_indexes),
                   *_check_connections(record.clients, log, close_indexes)]
    # The acknowledged order at each index, and the other orders.
    submit_times, acknowledgment_times = np.zeros(len(log), "i8"), np.full(len(log), MAX_TIME_NS)
    acknowledgment_counts = np.zeros(len(log), "i8")
    for orders in record.clients.values():
        violations += _check_acknowledgments(orders, log)
        is_logged = (orders["status"] == Status.COMMITTED) & (orders["index"] <= len(log))
        offsets = orders["index"][is_logged] - 1
        acknowledgment_counts += np.bincount(offsets, minlength=len(log))
        submit_times[offsets] = orders["submit_time_ns"][is_logged]
        acknowledgment_times[offsets] = orders["outcome_time_ns"][is_logged]
    violations += _report_firms("loss: an index was acknowledged twice", log,
                                acknowledgment_counts > 1)
    first_later_acknowledgments = np.minimum.accumulate(acknowledgment_times[::-1])[::-1]
    violations += _report_firms("reordering: an order precedes one that was acknowledged before "
                                "it was sent", log, submit_times > first_later_acknowledgments)

    unacknowledged = log[(acknowledgment_counts == 0) & (log["kind"] == ORDER_KIND)]
    violations += _check_origins(record, unacknowledged)
    for name, orders in record.clients.items():
        violations += _check_session_order(orders, unacknowledged)
        violations += _check_availability(orders, record.faults, max_latency_seconds,
                                          name.endswith(CRASHED_SUFFIX))
    return violations


def find_answered_entries(log: Array) -> Array:
    is_answered: Array = (log["kind"] == ORDER_KIND) & (log["fingerprint"] % ANSWER_INTERVAL == 0)
    return is_answered


def summarize_faults(record: LoadRecord) -> Iterator[dict[str, object]]:
    """Per fault, the latencies of the orders scheduled during it, and the slowest firm's.

    It omits the gateway's user, whose latency includes the engines and Python.
    """
    clients = [orders for name, orders in record.clients.items() if not name.startswith("gateway")]
    for fault in record.faults:
        firm_arrays, latency_arrays, refused_count = [], [], 0
        for orders in clients:
            times = orders["schedule_time_ns"]
            is_scheduled = (times >= fault.start_ns) & (times < fault.end_ns)
            is_committed = is_scheduled & (orders["status"] == Status.COMMITTED)
            refused_count += int(np.sum(is_scheduled & (orders["status"] == Status.REFUSED)))
            firm_arrays.append(orders["firm"][is_committed])
            latency_arrays.append(orders["outcome_time_ns"][is_committed] - times[is_committed])
        firms, latencies_us = np.concatenate(firm_arrays), np.concatenate(latency_arrays) // 1000
        summary = {"fault": fault.name, "committed": len(firms), "refused": refused_count}
        if len(firms) > 0:
            by_firm = _sort_by_firm(firms)
            firm_ids, starts = np.unique(firms[by_firm], return_index=True)
            medians = [np.median(part) for part in np.split(latencies_us[by_firm], starts[1:])]
            summary |= {"p50_us": int(np.median(latencies_us)), "max_us": int(latencies_us.max()),
                        "firm_of_max": int(firms[np.argmax(latencies_us)]),
                        "slowest_firm": int(firm_ids[np.argmax(medians)]),
                        "slowest_firm_p50_us": int(max(medians))}
        yield summary


def _sort_by_firm(firms: Array) -> Array:
    return np.argsort(firms.astype("u2"), kind="stable")


def _report_firms(text: str, records: Array, is_violated: Array) -> list[str]:
    if not is_violated.any():
        return []
    violated = records[is_violated]
    firms = np.unique(violated["firm"])
    return [f"{text}; {len(violated)} of {len(firms)} firms {firms[:MAX_LISTED_FIRMS].tolist()}, "
            f"first {violated[0]}"]


def merge_engines(engines: dict[str, Array]) -> tuple[Array, list[str]]:
    """An engine may start at any snapshot, and restore a later one. Together they cover the log."""
    violations = []
    length = max(entries["index"].max(initial=0) for entries in engines.values())
    log = np.zeros(length, ENTRY_TYPE)
    for name, entries in engines.items():
        steps = np.diff(entries["index"])
        violations += _report_firms(f"duplicate: {name} repeats an index", entries[1:], steps <= 0)
        for part in filter(len, np.split(entries, np.flatnonzero(steps != 1) + 1)):
            known = log[part["index"][0] - 1:part["index"][-1]]
            # Comparing and copying words is several times faster than doing so by field.
            known_words, part_words = (array.view("u8").reshape(len(part), -1)
                                       for array in (known, part))
            differs = (known_words != part_words).any(axis=1)
            violations += _report_firms(f"divergence: {name} differs from an earlier engine", part,
                                        (known["index"] != 0) & differs)
            known_words[:] = part_words
    if (missing_offsets := np.flatnonzero(log["index"] == 0)).size > 0:
        violations.append(f"gap: no engine received index {missing_offsets[0] + 1}")
    return log, violations


def _check_log(log: Array) -> list[str]:
    return [*_report_firms("timestamp: it decreases", log[1:], np.diff(log["timestamp_ns"]) < 0),
            *_report_firms("engine: its state omits or repeats an entry", log,
                           np.cumsum(log["fingerprint"]) != log["state"])]


def _find_days(close_indexes: Array, indexes: Array) -> Array:
    """The trading day of each of `indexes`, from 1."""
    return np.searchsorted(close_indexes, indexes) + 1


def _check_commands(commands: Array, log: Array) -> Iterator[str]:
    """A halt stops all orders, and a suspension its firm's, from its index until it is undone."""
    for text, action, inverse in (("halt", Action.HALT, Action.RESUME),
                                  ("suspension", Action.SUSPEND_FIRM, Action.RESUME_FIRM)):
        for index, firm in commands[commands["action"] == action][["index", "firm"]].tolist():
            end_indexes = commands["index"][(commands["action"] == inverse)
                                            & (commands["firm"] == firm)
                                            & (commands["index"] > index)]
            entries = log[index:end_indexes.min(initial=len(log))]
            yield from _report_firms(f"{text}: an order follows it", entries,
                                     (entries["kind"] == ORDER_KIND)
                                     & ((action == Action.HALT) | (entries["firm"] == firm)))


def _check_answers(readers: dict[str, Array], log: Array, close_indexes: Array) -> Iterator[str]:
    """Each stream has the answers that the log implies for its firm, once each and in order."""
    entries = log[find_answered_entries(log)]
    entries = entries[_sort_by_firm(entries["firm"])]
    # A firm's answer with the sequence N is for entries[starts[firm] + N - 1].
    starts = np.searchsorted(entries["firm"], np.arange((1 << 16) + 1))
    for name, answers in readers.items():
        answers = answers[_sort_by_firm(answers["firm"])]
        offsets = starts[answers["firm"]] + answers["sequence"] - 1
        is_logged = (answers["sequence"] > 0) & (offsets < starts[answers["firm"] + 1])
        yield from _report_firms(f"output: {name} has an answer beyond the log", answers,
                                 ~is_logged)
        answers, offsets = answers[is_logged], offsets[is_logged]
        expected = entries[offsets]
        yield from _report_firms(f"output: {name} has a wrong answer", answers,
                                 (answers["fingerprint"] != expected["fingerprint"])
                                 | (answers["payload_index"] != expected["index"])
                                 | (answers["index"] != expected["index"]))
        yield from _report_firms(f"day: {name} has an answer in the wrong one", answers,
                                 answers["day"] != _find_days(close_indexes, answers["index"]))
        yield from _report_firms(f"output: {name} skips or repeats an answer", answers[1:],
                                 (np.diff(answers["firm"]) == 0) & (np.diff(offsets) != 1))
        if not name.endswith(PARTIAL_SUFFIX):
            yield from _report_firms(f"output: {name} lacks an answer", entries,
                                     np.bincount(offsets, minlength=len(entries)) == 0)


def _check_connections(clients: dict[str, Array], log: Array,
                       close_indexes: Array) -> Iterator[str]:
    """A gateway connection's orders commit in one day, and before those of the next login."""
    connections = sorted((orders for name, orders in clients.items()
                          if name.startswith(GATEWAY_PREFIX) and len(orders) > 0),
                         key=lambda orders: int(orders["submit_time_ns"][0]))
    candidates = log[np.isin(log["firm"], [orders["firm"][0] for orders in connections])]
    last_indexes: dict[int, int] = {}
    for orders in connections:
        entries = candidates[_is_among(candidates, orders)]
        firm = orders["firm"][0]
        days = _find_days(close_indexes, entries["index"])
        yield from _report_firms("day: a connection traded in two", entries, days != days[:1])
        yield from _report_firms("login: an order of the previous connection follows it", entries,
                                 entries["index"] < last_indexes.get(firm, 0))
        last_indexes[firm] = entries["index"].max(initial=last_indexes.get(firm, 0))


def _check_acknowledgments(orders: Array, log: Array) -> list[str]:
    offsets = np.clip(orders["index"] - 1, 0, len(log) - 1)
    is_logged = ((orders["index"] == offsets + 1) & (log["firm"][offsets] == orders["firm"])
                 & (log["fingerprint"][offsets] == orders["fingerprint"]))
    return _report_firms("loss: an acknowledged order is not at its index", orders,
                         (orders["status"] == Status.COMMITTED) & ~is_logged)


def _check_origins(record: LoadRecord, unacknowledged: Array) -> list[str]:
    """Each of these entries must be one order that its firm sent and has no outcome for."""
    if len(unacknowledged) == 0:
        return []
    candidates = np.concatenate([orders[_is_among(orders, unacknowledged)]
                                 for orders in record.clients.values()])
    statuses = {(firm, fingerprint): status for firm, fingerprint, status
                in candidates[["firm", "fingerprint", "status"]].tolist()}
    found_statuses = []
    for key in unacknowledged[["firm", "fingerprint"]].tolist():
        found_statuses.append(statuses.get(key, Status.WAITING))
        statuses[key] = Status.COMMITTED
    texts = {Status.WAITING: "forgery: the firm never sent a delivered order",
             Status.COMMITTED: "duplicate: an order was delivered twice",
             Status.REFUSED: "refusal: a refused order was delivered"}
    return [violation for status, text in texts.items() for violation
            in _report_firms(text, unacknowledged, np.array(found_statuses) == status)]


def _is_among(orders: Array, entries: Array) -> Array:
    fingerprints = np.sort(entries["fingerprint"])
    offsets = np.searchsorted(fingerprints[:-1], orders["fingerprint"])
    is_among: Array = fingerprints[offsets] == orders["fingerprint"]
    return is_among


def _check_session_order(orders: Array, unacknowledged: Array) -> list[str]:
    """The delivered orders must be a prefix of each session's sent orders, in the same order."""
    indexes = orders["index"].copy()
    is_unknown = orders["status"] == Status.SENT
    delivered = dict(unacknowledged[["fingerprint", "index"]].tolist())
    indexes[is_unknown] = [delivered.get(fingerprint, MAX_TIME_NS)
                           for fingerprint in orders["fingerprint"][is_unknown].tolist()]
    numbers = np.flatnonzero(is_unknown | (orders["status"] == Status.COMMITTED))
    numbers = numbers[_sort_by_firm(orders["firm"][numbers])]
    has_overtaken = np.zeros(len(orders), bool)
    has_overtaken[numbers[1:]] = ((np.diff(orders["firm"][numbers]) == 0)
                                  & (np.diff(indexes[numbers]) < 0))
    return _report_firms("reordering: an order overtook its predecessor", orders, has_overtaken)


def _find_continued_refusals(orders: Array, time_ns: int) -> Array:
    """Marks each firm's unbroken run of refusals from its last order before `time_ns`."""
    is_refused = orders["status"] == Status.REFUSED
    is_later = orders["schedule_time_ns"] >= time_ns
    is_continued = np.zeros(len(orders), bool)
    if not (is_refused & is_later).any():
        return is_continued
    by_firm = _sort_by_firm(orders["firm"])
    for numbers in np.split(by_firm, np.flatnonzero(np.diff(orders["firm"][by_firm])) + 1):
        if (earlier_count := np.count_nonzero(~is_later[numbers])) > 0:
            numbers = numbers[earlier_count - 1:]
            is_continued[numbers] = np.logical_and.accumulate(is_refused[numbers])
    return is_continued


def _check_availability(orders: Array, faults: list[Fault], max_latency_seconds: float,
                        has_crashed: bool) -> Iterator[str]:
    """Outside of an outage, every order of every firm commits within `max_latency_seconds`."""
    is_committed = orders["status"] == Status.COMMITTED
    is_resolved = is_committed | (orders["status"] == Status.REFUSED)
    last_time_ns = orders["submit_time_ns"].max(initial=0)
    end_times = np.where(is_resolved, orders["outcome_time_ns"], last_time_ns)
    start_times = orders["schedule_time_ns"].copy()
    is_in_outage = np.zeros(len(orders), bool)
    for fault in faults:
        if fault.kind == "tolerated":
            continue
        is_excused = fault.firm is None or orders["firm"] == fault.firm
        overlaps = (is_excused & (orders["schedule_time_ns"] < fault.end_ns)
                    & (end_times > fault.start_ns))
        is_in_outage |= (is_excused & (overlaps | _find_continued_refusals(orders, fault.end_ns))
                         & (orders["schedule_time_ns"] < (fault.refusal_end_ns or fault.end_ns)))
        start_times[overlaps] = np.maximum(start_times[overlaps], fault.end_ns)
        if fault.kind == "no quorum":
            yield from _report_firms("quorum: an order committed without one", orders, is_committed
                                     & (orders["submit_time_ns"] > fault.start_ns)
                                     & (end_times < fault.end_ns))
    yield from _report_firms("unavailability: an order was refused outside of an outage", orders,
                             (orders["status"] == Status.REFUSED) & ~is_in_outage)
    yield from _report_firms(f"starvation: an order waited for over {max_latency_seconds} s",
                             orders, end_times - start_times > max_latency_seconds * 1e9)
    if not has_crashed:
        yield from _report_firms("starvation: an order has no outcome", orders, ~is_resolved)
