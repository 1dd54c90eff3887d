"""Scenarios without faults. Each returns its row."""

from collections import Counter
from dataclasses import replace

from harness.cluster import REPLICAS
from measurement import RETENTION_SETTING, Measurement, Options, start_measurement

# A backlog raises the median latency of the last second above this.
MAX_SUSTAINED_P50_US = 1000
RATE_STEP_FACTOR = 1.2


def format_latency(measurement: Measurement, options: Options) -> str:
    latency = measurement.report["latency_us"]
    view_count = len(measurement.list_view_starts(0, options.duration))
    return (f"rate={options.rate} p50_us={latency['p50']:.1f} p99_us={latency['p99']:.0f} "
            f"window_p99_us={measurement.compute_window_median('p99_us', 0, options.duration):.0f} "
            f"views={view_count}")


def measure_latency(options: Options) -> str:
    """Latency at --rate."""
    with start_measurement(options) as measurement:
        measurement.wait_for_report()
        return format_latency(measurement, options)


def measure_stability(options: Options) -> str:
    """Counts refusals and view changes, and lists why replicas left a view. Any --duration fits."""
    with start_measurement(options, RETENTION_SETTING) as measurement:
        measurement.wait_for_report(allows_refusals=True)
    report = measurement.report
    # In overload the backlog commits after the last order was scheduled.
    end = report["elapsed_s"]
    reasons = Counter(event.reason for event in measurement.view_events
                      if event.reason and 0 <= event.offset < end)
    return (f"rate={options.rate} throughput={report['throughput']:.0f} "
            f"p50_us={report['latency_us']['p50']:.1f} refused={report['refused']} "
            f"gap_ms={report['max_commit_gap_us'] / 1000:.1f} "
            f"views={len(measurement.list_view_starts(0, end))} reasons={dict(reasons)}")


def measure_max_rate(options: Options) -> str:
    """Raises the rate from --rate in steps of 20% until the last second has a backlog."""
    row = "none"
    while True:
        with start_measurement(options) as measurement:
            measurement.wait_for_report(allows_refusals=True)
            final_p50_us = measurement.compute_window_median("p50_us", options.duration - 1,
                                                             options.duration)
            report = measurement.report
            if report["refused"] or final_p50_us > MAX_SUSTAINED_P50_US:
                return (f"{row} overload_throughput={report['throughput']:.0f} "
                        f"overload_refused={report['refused']}")
            row = format_latency(measurement, options)
        options = replace(options, rate=round(options.rate * RATE_STEP_FACTOR))


def measure_memory(options: Options) -> str:
    """The largest replica's resident and anonymous memory in the first and the last second."""
    with start_measurement(options) as measurement:
        replicas = [measurement.cluster.nodes[name] for name in REPLICAS]
        columns = []
        for label, offset in (("start", 1.0), ("end", options.duration - 0.1)):
            measurement.sleep_until(offset)
            for name, field in (("rss", "VmRSS"), ("anonymous", "RssAnon")):
                byte_count = max(replica.read_memory_bytes(field) for replica in replicas)
                columns.append(f"{label}_{name}_mib={byte_count >> 20}")
        measurement.wait_for_report()
        return " ".join([*columns, format_latency(measurement, options)])
