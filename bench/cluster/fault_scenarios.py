"""Scenarios that kill or pause replicas under load. Each returns its row."""

import signal
import statistics
import time
from dataclasses import replace

from harness.cluster import REPLICAS
from measurement import Measurement, MeasurementError, Options, start_measurement

WINDOW_SECONDS = 0.01
FAULT_OFFSET = 1.0
# Each exclusion doubles the probation, and each second as a member halves it.
PAUSE_INTERVAL_SECONDS = 1.5
PAUSE_COUNT = 6
OUTAGE_SECONDS = 10


def kill_leader(measurement: Measurement, offset: float) -> float:
    """Returns the offset of the SIGKILL."""
    measurement.sleep_until(offset - 0.2)
    leader = REPLICAS[measurement.cluster.find_leader()]
    measurement.sleep_until(offset)
    kill_offset = measurement.get_offset()
    measurement.cluster.kill_nodes(leader)
    return kill_offset


def measure_pair(options: Options, pair_path: str) -> str:
    """Latency from one second after the leader is killed for good."""
    start = FAULT_OFFSET + 1
    end = start + options.duration
    with start_measurement(replace(options, duration=end), f"pair_path={pair_path}") as measurement:
        kill_leader(measurement, FAULT_OFFSET)
        measurement.wait_for_report()
        p50_us, p99_us = (measurement.compute_window_median(key, start, end)
                          for key in ("p50_us", "p99_us"))
        return (f"window_p50_us={p50_us:.1f} window_p99_us={p99_us:.0f} "
                f"views={len(measurement.list_view_starts(start, end))}")


def compute_peak_latency_ms(measurement: Measurement, fault_offset: float) -> float:
    """The highest p99 of the windows around a fault: the commit gap plus the backlog's delay."""
    windows = measurement.list_windows(fault_offset - 2 * WINDOW_SECONDS,
                                       fault_offset + 3 * WINDOW_SECONDS)
    return float(max(window["p99_us"] for window in windows)) / 1000


def measure_leader_kill(options: Options) -> str:
    """The time to the next view, the peak latency at the kill, and the run's longest commit gap."""
    duration = FAULT_OFFSET + 0.3
    with start_measurement(replace(options, duration=duration)) as measurement:
        kill_offset = kill_leader(measurement, FAULT_OFFSET)
        measurement.wait_for_report()
        views = measurement.list_view_starts(kill_offset, duration)
        if not views:
            raise MeasurementError("no view started after the kill")
        return (f"view_ms={(views[0].offset - kill_offset) * 1000:.1f} "
                f"peak_ms={compute_peak_latency_ms(measurement, kill_offset):.1f} "
                f"gap_ms={measurement.report['max_commit_gap_us'] / 1000:.1f} views={len(views)}")


def pause_replica(measurement: Measurement, name: str, seconds: float) -> float:
    """Returns the offset of the SIGSTOP. Spins, because a sleep can overshoot by milliseconds."""
    process = measurement.cluster.nodes[name]
    pause_offset = measurement.get_offset()
    process.send_signal(signal.SIGSTOP)
    while measurement.get_offset() < pause_offset + seconds:
        pass
    process.resume()
    return pause_offset


def compute_return_ms(measurement: Measurement, pause_offset: float) -> float:
    """The time from a pause to the next full view, or 0 if the pause caused no view change."""
    views = measurement.list_view_starts(pause_offset, pause_offset + PAUSE_INTERVAL_SECONDS)
    if not views or views[0].offset > pause_offset + 5 * WINDOW_SECONDS:
        return 0
    return next(((view.offset - pause_offset) * 1000 for view in views if view.is_full),
                float("inf"))


def measure_pauses(options: Options, pause_seconds: float) -> str:
    """Pauses each replica twice. Lists the times until the full view returns."""
    duration = FAULT_OFFSET + PAUSE_COUNT * PAUSE_INTERVAL_SECONDS
    with start_measurement(replace(options, duration=duration)) as measurement:
        offsets = []
        for index in range(PAUSE_COUNT):
            measurement.sleep_until(FAULT_OFFSET + index * PAUSE_INTERVAL_SECONDS)
            offsets.append(pause_replica(measurement, REPLICAS[index % 3], pause_seconds))
        measurement.wait_for_report()
        returns = ",".join(f"{compute_return_ms(measurement, offset):.0f}" for offset in offsets)
        peak_ms = statistics.median(compute_peak_latency_ms(measurement, offset)
                                    for offset in offsets)
        return (f"full_view_ms={returns} peak_ms={peak_ms:.1f} "
                f"views={len(measurement.list_view_starts(0, duration))}")


def measure_rejoin(options: Options) -> str:
    """Restarts a killed leader after 10 s. The load continues for --duration after that."""
    restart_offset = FAULT_OFFSET + OUTAGE_SECONDS
    end = restart_offset + options.duration
    with start_measurement(replace(options, duration=end)) as measurement:
        kill_leader(measurement, FAULT_OFFSET)
        measurement.sleep_until(restart_offset)
        cluster = measurement.cluster
        cluster.start_nodes(*(name for name in REPLICAS if name not in cluster.nodes))
        measurement.wait_for_report()
        views = [view for view in measurement.list_view_starts(restart_offset, end) if view.is_full]
        if not views:
            raise MeasurementError(f"no full view within {options.duration} s of the restart")
        p50_us = measurement.compute_window_median("p50_us", restart_offset, views[0].offset)
        return (f"rejoin_s={views[0].offset - restart_offset:.2f} catch_up_p50_us={p50_us:.1f} "
                f"gap_ms={measurement.report['max_commit_gap_us'] / 1000:.1f} "
                f"full_views={len(views)}")


def measure_two_down(options: Options) -> str:
    """Kills two replicas and restarts them after 1 s. Every accepted order must then commit."""
    with start_measurement(replace(options, duration=FAULT_OFFSET + 4)) as measurement:
        measurement.sleep_until(FAULT_OFFSET)
        kill_offset = measurement.get_offset()
        measurement.cluster.kill_nodes(*REPLICAS[:2])
        time.sleep(1)
        restart_offset = measurement.get_offset()
        measurement.cluster.start_nodes(*REPLICAS[:2])
        measurement.wait_for_report(allows_refusals=True)
        # A window without commits is one in which every order was refused.
        offsets = [window["start_ms"] / 1000 for window in measurement.report["windows"]
                   if window["start_ms"] > kill_offset * 1000 and not window["committed"]]
        if not offsets:
            raise MeasurementError("no order was refused")
        return (f"refusal_ms={(offsets[0] - kill_offset) * 1000:.0f} "
                f"resume_ms={(offsets[-1] + WINDOW_SECONDS - restart_offset) * 1000:.0f}")
