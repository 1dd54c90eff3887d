"""The load checker's limit on the refusals of an outage."""

import numpy as np
import pytest

from harness.load_checker import find_load_violations
from harness.load_record import ENTRY_TYPE, ORDER_TYPE, Fault, LoadRecord, Status


@pytest.mark.parametrize("refusal_end_ns, commit_ns, refusal_times_ns, is_violation", [
    (None, 1, [9], True), (None, 1, [19], False), (None, 1, [19, 20], True),
    (15, 1, [14], False), (15, 1, [15], True),
    (25, 1, [19, 24], False), (25, 1, [19, 25], True), (25, 1, [24], True),
    (25, 18, [15, 24], True), (25, 21, [15, 24], True), (25, 30, [24], True)])
def test_refusal_is_permitted_only_until_the_outage_limit(
        refusal_end_ns: int | None, commit_ns: int, refusal_times_ns: list[int],
        is_violation: bool) -> None:
    log = np.array([(7, 1, 1, 7, 0, 0)], ENTRY_TYPE)
    orders = np.array([(7, 1, *[commit_ns] * 3, 0, Status.COMMITTED),
                       *((100 + time_ns, 0, *[time_ns] * 3, 0, Status.REFUSED)
                         for time_ns in refusal_times_ns)], ORDER_TYPE)
    record = LoadRecord({"client.sent": np.sort(orders, order="schedule_time_ns")}, {"engine": log},
                        [Fault("outage", 10, 20, "outage", refusal_end_ns)])
    kinds = [violation.split(":")[0] for violation in find_load_violations(record, 1)]
    assert kinds == (["unavailability"] if is_violation else [])
