"""The load checker's rules for refusals, commands, answers and gateway connections."""

import numpy as np
import pytest

from harness.load_checker import find_load_violations
from harness.load_record import (ANSWER_TYPE, COMMAND_KIND, CRASHED_SUFFIX, ENTRY_TYPE, ORDER_TYPE,
                                 PARTIAL_SUFFIX, Action, Fault, LoadRecord, Status)


@pytest.mark.parametrize("refusal_end_ns, commit_ns, refusal_times_ns, is_violation", [
    (None, 1, [9], True), (None, 1, [19], False), (None, 1, [19, 20], True),
    (15, 1, [14], False), (15, 1, [15], True),
    (25, 1, [19, 24], False), (25, 1, [19, 25], True), (25, 1, [24], True),
    (25, 18, [15, 24], True), (25, 21, [15, 24], True), (25, 30, [24], True)])
def test_refusal_is_permitted_only_until_the_outage_limit(
        refusal_end_ns: int | None, commit_ns: int, refusal_times_ns: list[int],
        is_violation: bool) -> None:
    log = np.array([(7, 1, 1, 7, 0, 0, 0)], ENTRY_TYPE)
    orders = np.array([(7, 1, *[commit_ns] * 3, 0, Status.COMMITTED),
                       *((100 + time_ns, 0, *[time_ns] * 3, 0, Status.REFUSED)
                         for time_ns in refusal_times_ns)], ORDER_TYPE)
    record = LoadRecord({"client.sent": np.sort(orders, order="schedule_time_ns")}, {"engine": log},
                        [Fault("outage", 10, 20, "outage", refusal_end_ns)])
    kinds = [violation.split(":")[0] for violation in find_load_violations(record, 1)]
    assert kinds == (["unavailability"] if is_violation else [])


def make_record(*entries: tuple[int, int] | Action) -> LoadRecord:
    """An entry is a command for firm 0, or an order's firm and fingerprint. Nothing was sent."""
    log = np.zeros(len(entries), ENTRY_TYPE)
    log["index"] = np.arange(1, len(log) + 1)
    for row, entry in zip(log, entries):
        if isinstance(entry, Action):
            row["kind"], row["action"] = COMMAND_KIND, entry
        else:
            row["firm"], row["fingerprint"] = entry
    log["state"] = np.cumsum(log["fingerprint"])
    return LoadRecord({}, {"engine": log}, [])


def add_client(record: LoadRecord, name: str, time_ns: int, *orders: tuple[int, int]) -> None:
    """Each order is a firm and a fingerprint, and has no outcome."""
    record.clients[name + CRASHED_SUFFIX] = np.array([
        (fingerprint, 0, time_ns, time_ns, 0, firm, Status.SENT) for firm, fingerprint in orders
    ], ORDER_TYPE)


def list_violation_kinds(record: LoadRecord) -> set[str]:
    return {violation.split(":")[0] for violation in find_load_violations(record, 1)}


@pytest.mark.parametrize("entries, kinds", [
    ([Action.HALT, Action.RESUME, (0, 1)], set()),
    ([Action.HALT, (1, 1), Action.RESUME], {"halt"}),
    ([Action.RESUME, Action.HALT, (0, 1)], {"halt"}),
    ([Action.SUSPEND_FIRM, (1, 1)], set()),
    ([Action.SUSPEND_FIRM, Action.RESUME_FIRM, (0, 1)], set()),
    ([Action.SUSPEND_FIRM, (0, 1), Action.RESUME_FIRM], {"suspension"})])
def test_command_stops_orders_until_it_is_undone(entries: list[tuple[int, int] | Action],
                                                 kinds: set[str]) -> None:
    record = make_record(*entries)
    add_client(record, "client", 1, *(entry for entry in entries if isinstance(entry, tuple)))
    assert list_violation_kinds(record) == kinds


# The fingerprint, index, sequence and day of each answer to firm 1.
FIRST, SECOND, THIRD = (4, 1, 1, 1), (8, 3, 2, 1), (12, 5, 3, 2)


@pytest.mark.parametrize("suffix, answers, kinds", [
    (".answers", [FIRST, SECOND, THIRD], set()),
    (".answers", [FIRST, SECOND], {"output"}),
    (PARTIAL_SUFFIX, [SECOND], set()),
    (PARTIAL_SUFFIX, [FIRST, THIRD], {"output"}),
    (PARTIAL_SUFFIX, [FIRST, FIRST], {"output"}),
    (PARTIAL_SUFFIX, [SECOND, FIRST], {"output"}),
    (PARTIAL_SUFFIX, [(8, 1, 1, 1)], {"output"}),
    (PARTIAL_SUFFIX, [(4, 2, 1, 1)], {"output"}),
    (PARTIAL_SUFFIX, [THIRD, (16, 6, 4, 2)], {"output"}),
    (PARTIAL_SUFFIX, [(12, 5, 3, 1)], {"day"})])
def test_stream_has_the_answers_that_the_log_implies(
        suffix: str, answers: list[tuple[int, int, int, int]], kinds: set[str]) -> None:
    record = make_record((1, 4), (1, 5), (1, 8), Action.CLOSE_DAY, (1, 12))
    add_client(record, "client", 1, (1, 4), (1, 5), (1, 8), (1, 12))
    record.readers["reader" + suffix] = np.array([
        (fingerprint, index, index, sequence, 1, day)
        for fingerprint, index, sequence, day in answers], ANSWER_TYPE)
    assert list_violation_kinds(record) == kinds


@pytest.mark.parametrize("entries, kinds", [
    ([(1, 1), (1, 2), Action.CLOSE_DAY, (1, 3)], set()),
    ([(1, 1), Action.CLOSE_DAY, (1, 2), (1, 3)], {"day"}),
    ([(1, 1), (1, 3), (1, 2)], {"login"})])
def test_connection_trades_in_one_day_and_before_the_next_login(
        entries: list[tuple[int, int] | Action], kinds: set[str]) -> None:
    record = make_record(*entries)
    add_client(record, "gateway-first", 1, (1, 1), (1, 2))
    add_client(record, "gateway-second", 2, (1, 3))
    assert list_violation_kinds(record) == kinds


@pytest.mark.parametrize("firm, kinds", [(0, set()), (1, {"unavailability"})])
def test_fault_of_one_firm_excuses_no_other(firm: int, kinds: set[str]) -> None:
    record = make_record(Action.SUSPEND_FIRM)
    record.clients["client.sent"] = np.array([(1, 0, 5, 5, 5, firm, Status.REFUSED)], ORDER_TYPE)
    record.faults.append(Fault("suspension", 1, 9, "outage", firm=0))
    assert list_violation_kinds(record) == kinds
