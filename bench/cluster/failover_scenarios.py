"""Scenarios that measure how long commits stop when a replica dies or pauses."""

import itertools
import signal
import statistics
from collections import Counter
from dataclasses import dataclass, replace

from harness.cluster import REPLICAS
from measurement import RETENTION_SETTING, Measurement, MeasurementError, Options, start_measurement

FAULT_OFFSET = 1.0
# A fault's gap, peak latency and view change fall within this time.
EFFECT_SECONDS = 0.05
# Each exclusion doubles the probation, and each second as a member halves it.
PAUSE_INTERVAL_SECONDS = 0.75
PAUSE_COUNT = 6
FREQUENT_PAUSE_SECONDS = 0.001
FREQUENT_PAUSE_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class Failover:
    measurement: Measurement
    kill_offset: float


def kill_leader(measurement: Measurement, offset: float) -> float:
    """Returns the offset of the SIGKILL."""
    measurement.sleep_until(offset - 0.2)
    leader = REPLICAS[measurement.cluster.find_leader()]
    measurement.sleep_until(offset)
    kill_offset = measurement.get_offset()
    measurement.cluster.nodes[leader].send_signal(signal.SIGKILL)
    measurement.cluster.nodes.pop(leader).wait_for_exit()
    return kill_offset


def compute_gap_ms(measurement: Measurement, fault_offset: float) -> float:
    """The longest time between two commits that clients accept after a fault."""
    offsets = [interval.offset for interval in measurement.list_intervals(0, float("inf"))
               if interval.committed_count]
    return 1000 * max(later - earlier for earlier, later in itertools.pairwise(offsets)
                      if later > fault_offset and earlier < fault_offset + EFFECT_SECONDS)


def compute_peak_ms(measurement: Measurement, fault_offset: float) -> float:
    """The highest latency of any order after a fault."""
    intervals = measurement.list_intervals(fault_offset, fault_offset + EFFECT_SECONDS)
    return max(interval.max_latency_us for interval in intervals) / 1000


def run_failover(options: Options) -> Failover:
    options = replace(options, duration=FAULT_OFFSET + 0.3, has_timeline=True)
    with start_measurement(options) as measurement:
        kill_offset = kill_leader(measurement, FAULT_OFFSET)
        measurement.wait_for_report()
        return Failover(measurement, kill_offset)


def measure_leader_kill(options: Options) -> str:
    """The time to the next view, and the commit gap and the peak latency after the kill."""
    failover = run_failover(options)
    measurement, kill_offset = failover.measurement, failover.kill_offset
    views = measurement.list_view_starts(kill_offset, float("inf"))
    if not views:
        raise MeasurementError("no view started after the kill")
    return (f"view_ms={(views[0].offset - kill_offset) * 1000:.2f} "
            f"gap_ms={compute_gap_ms(measurement, kill_offset):.2f} "
            f"peak_ms={compute_peak_ms(measurement, kill_offset):.2f} views={len(views)}")


def pause_replica(measurement: Measurement, name: str, offset: float, seconds: float) -> float:
    """Returns the offset of the SIGSTOP. Spins, because a sleep can overshoot by milliseconds."""
    process = measurement.cluster.nodes[name]
    measurement.sleep_until(offset)
    pause_offset = measurement.get_offset()
    process.send_signal(signal.SIGSTOP)
    while measurement.get_offset() < pause_offset + seconds:
        pass
    process.resume()
    return pause_offset


def measure_leader_pause(options: Options) -> str:
    """The commit gap when the leader hangs, and why replicas left a view before and after it."""
    pause_offset = options.duration / 2
    with start_measurement(replace(options, has_timeline=True), RETENTION_SETTING) as measurement:
        measurement.sleep_until(pause_offset - 0.2)
        leader = REPLICAS[measurement.cluster.find_leader()]
        pause_offset = pause_replica(measurement, leader, pause_offset, 4 * EFFECT_SECONDS)
        statuses = [measurement.cluster.get_replica_status(index) for index in range(3)]
        measurement.wait_for_report()
    reasons = Counter(event.reason for event in measurement.view_events
                      if event.reason and 0 <= event.offset < pause_offset)
    return (f"rate={options.rate} throughput={measurement.report['throughput']:.0f} "
            f"gap_ms={compute_gap_ms(measurement, pause_offset):.1f} "
            f"timeout_us={[status['failure_timeout_us'] for status in statuses]} "
            f"views={len(measurement.list_view_starts(pause_offset, options.duration))} "
            f"earlier_reasons={dict(reasons)}")


def compute_return_ms(measurement: Measurement, pause_offset: float) -> float:
    """The time from a pause to the next full view, or 0 if the pause caused no view change."""
    views = measurement.list_view_starts(pause_offset, float("inf"))
    if not views or views[0].offset > pause_offset + EFFECT_SECONDS:
        return 0
    return next(((view.offset - pause_offset) * 1000 for view in views if view.is_full),
                float("inf"))


def measure_pauses(options: Options, pause_seconds: float) -> str:
    """Pauses each replica twice. Lists the times until the full view returns."""
    duration = FAULT_OFFSET + PAUSE_COUNT * PAUSE_INTERVAL_SECONDS
    with start_measurement(replace(options, duration=duration, has_timeline=True)) as measurement:
        offsets = [pause_replica(measurement, REPLICAS[index % 3],
                                 FAULT_OFFSET + index * PAUSE_INTERVAL_SECONDS, pause_seconds)
                   for index in range(PAUSE_COUNT)]
        measurement.wait_for_report()
        returns = ",".join(f"{compute_return_ms(measurement, offset):.0f}" for offset in offsets)
        peak_ms = statistics.median(compute_peak_ms(measurement, offset) for offset in offsets)
        return (f"full_view_ms={returns} peak_ms={peak_ms:.1f} "
                f"views={len(measurement.list_view_starts(0, duration))}")


def measure_frequent_pauses(options: Options) -> str:
    """The run's latency while the replicas take turns to pause for 1 ms, 20 times a second."""
    with start_measurement(options) as measurement:
        for index in range(int(options.duration / FREQUENT_PAUSE_INTERVAL_SECONDS)):
            pause_replica(measurement, REPLICAS[index % 3],
                          index * FREQUENT_PAUSE_INTERVAL_SECONDS, FREQUENT_PAUSE_SECONDS)
        measurement.wait_for_report()
        latency = measurement.report["latency_us"]
        return (f"p50_us={latency['p50']:.1f} p99_us={latency['p99']:.0f} "
                f"views={len(measurement.list_view_starts(0, options.duration))}")
