"""The load checker's limit on the refusals of an outage."""

import numpy as np
import pytest

from harness.load_checker import find_load_violations
from harness.load_record import ENTRY_TYPE, ORDER_TYPE, Fault, LoadRecord, Status


@pytest.mark.parametrize("refusal_end_ns, refusal_ns, is_violation", [
    (None, 9, True), (None, 19, False), (None, 20, True),
    (15, 14, False), (15, 15, True), (25, 24, False), (25, 25, True)])
def test_refusal_is_permitted_only_until_the_outage_limit(
        refusal_end_ns: int | None, refusal_ns: int, is_violation: bool) -> None:
    log = np.array([(7, 1, 1, 7, 0, 0)], ENTRY_TYPE)
    orders = np.array([(7, 1, 1, 1, 2, 0, Status.COMMITTED),
                       (8, 0, refusal_ns, refusal_ns, refusal_ns, 0, Status.REFUSED)], ORDER_TYPE)
    record = LoadRecord({"client.sent": orders}, {"engine": log},
                        [Fault("outage", 10, 20, "outage", refusal_end_ns)])
    kinds = [violation.split(":")[0] for violation in find_load_violations(record, 1)]
    assert kinds == (["unavailability"] if is_violation else [])
