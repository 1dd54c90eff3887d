"""Scenarios in which a follower returns under load. Each returns its row."""

import math
import time
from collections import Counter
from dataclasses import replace

from harness.rejoining import WIPED_NODE, wipe_replica
from measurement import Measurement, Options, start_measurement

OUTAGE_SECONDS = {"short-pause": 0.3, "long-pause": 10, "restart": 0, "wipe": 0}
# By then a log at the standard rate has checkpoints, and a wiped replica installs one.
FAULT_OFFSET = 3
SECOND_FAULT_DELAY_SECONDS = 15


def inject_fault(measurement: Measurement, fault: str, offset: float) -> float:
    """Returns the offset at which the replica runs again."""
    cluster = measurement.cluster
    measurement.sleep_until(offset)
    if fault.endswith("pause"):
        cluster.nodes[WIPED_NODE].pause()
        time.sleep(OUTAGE_SECONDS[fault])
        cluster.nodes[WIPED_NODE].resume()
        return measurement.get_offset()
    if fault == "wipe":
        wipe_replica(cluster)
    else:
        cluster.kill_nodes(WIPED_NODE)
    cluster.start_nodes(WIPED_NODE)
    return measurement.get_offset()


def format_row(measurement: Measurement, start: float, end: float) -> str:
    """`rejoin_s` ends at the first full view after `start`. The counts cover the time after it."""
    measurement.wait_for_report(allows_refusals=True)
    offset = min((view.offset for view in measurement.list_view_starts(start, end)
                  if view.is_full), default=math.inf) if start else 0
    reasons = Counter(event.reason[:30] for event in measurement.view_events
                      if event.verb == "leaving" and offset < event.offset < end)
    latency_us = measurement.report["latency_us"]
    return (f"rejoin_s={offset - start:.1f} p99_us={latency_us['p99']:.0f} "
            f"max_ms={latency_us['max'] / 1000:.0f} refused={measurement.report['refused']} "
            f"later_views={len(measurement.list_view_starts(offset + 1e-6, end))} "
            f"{dict(reasons.most_common(2)) or ''}")


def measure_return(options: Options, fault: str) -> str:
    """The load continues for --duration after the outage."""
    # A replica that lacks more than half of the log would install a checkpoint, and not fetch.
    offset = max(FAULT_OFFSET, 1.2 * OUTAGE_SECONDS[fault])
    end = offset + OUTAGE_SECONDS[fault] + options.duration
    with start_measurement(replace(options, duration=end)) as measurement:
        return format_row(measurement, inject_fault(measurement, fault, offset), end)


def measure_second_fault(options: Options) -> str:
    """Wipes a replica, and 15 s after its start kills another for 2 s."""
    end = FAULT_OFFSET + SECOND_FAULT_DELAY_SECONDS + 4
    with start_measurement(replace(options, duration=end)) as measurement:
        start = inject_fault(measurement, "wipe", FAULT_OFFSET)
        measurement.sleep_until(start + SECOND_FAULT_DELAY_SECONDS)
        measurement.cluster.kill_nodes("replica-0")
        time.sleep(2)
        measurement.cluster.start_nodes("replica-0")
        return format_row(measurement, start, start + SECOND_FAULT_DELAY_SECONDS)


def measure_no_fault(options: Options) -> str:
    with start_measurement(options) as measurement:
        return format_row(measurement, 0, options.duration)
