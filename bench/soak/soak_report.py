"""Compares the replicas and the engines after a soak, and summarizes its samples."""

import json
import statistics
from collections.abc import Sequence
from typing import Any

from harness.cluster import REPLICA_IDS, Cluster
from soak_gateway import GatewayUser
from soak_load import SoakError
from soak_options import MEBIBYTE
from soak_run import SoakRun, read_engine_report

Report = dict[str, Any]
PART_COUNT = 4


def summarize_quarters(values: Sequence[float]) -> list[float]:
    """The median of each quarter of the run that has a value."""
    parts = (values[len(values) * index // PART_COUNT:len(values) * (index + 1) // PART_COUNT]
             for index in range(PART_COUNT))
    return [round(statistics.median(part), 1) for part in parts if part]


def compute_growth(quarters: list[float]) -> float:
    """From the second quarter, because buffers and the retained log fill during the first."""
    return round(quarters[-1] / quarters[1], 2) if len(quarters) > 1 else 1.0


def collect_engine_reports(run: SoakRun, cluster: Cluster) -> list[Report]:
    """Waits until the idle engines have hashed their state at the same index."""
    reports: list[Report] = []

    def are_idle_at_the_end() -> bool:
        reports[:] = (read_engine_report(cluster, replica_id) for replica_id in REPLICA_IDS)
        index = cluster.get_replica_status(0)["committed_index"]
        return all(report.get("applied_index") == index and "state_digest" in report
                   for report in reports)

    run.wait_until(are_idle_at_the_end, "the engines have applied the whole log")
    return reports


def collect_chains(run: SoakRun, cluster: Cluster) -> list[Report]:
    """Waits until `verify` finds all three logs at the same index."""
    replicas: list[Report] = []

    def are_at_the_same_index() -> bool:
        result = cluster.run_command("verify", "--json")
        if result.returncode != 0:
            raise SoakError(f"verify failed: {result.stdout}")
        replicas[:] = json.loads(result.stdout)["replicas"]
        return len({replica["last_index"] for replica in replicas}) == 1

    run.wait_until(are_at_the_same_index, "the replicas' disks have the whole log")
    return replicas


def summarize_partition(run: SoakRun, cluster: Cluster, user: GatewayUser) -> Report:
    engines = collect_engine_reports(run, cluster)
    chains = collect_chains(run, cluster)
    return {
        "first_indexes": [chain["first_index"] for chain in chains],
        "last_index": chains[0]["last_index"],
        "last_batch_number": cluster.get_replica_status(0)["committed_batch_count"],
        "chain_digests": [chain["chain_digest"] for chain in chains],
        "engine_hashes": [engine["state_digest"] for engine in engines],
        "engine_divergences": sum(engine["divergences"] for engine in engines),
        "checkpoint_installations": sum(path.read_text().count("installed a peer's checkpoint")
                                        for path in cluster.log_directory.glob("*.stderr")),
        "gateway_accepted": user.accepted_count,
        "gateway_days": user.day_count,
        "gateway_p50_us_by_quarter": summarize_quarters([
            seconds * 1e6 for start_time, seconds in user.round_trips
            if not run.is_fault_time(start_time)]),
    }


def list_failures(run: SoakRun, report: Report) -> list[str]:
    partitions, options = report["partitions"], run.options
    checks = {
        "the chain digests differ": any(len(set(item["chain_digests"])) > 1 for item in partitions),
        "the engine hashes differ": any(len(set(item["engine_hashes"])) > 1 for item in partitions),
        "an engine's snapshot diverged": any(item["engine_divergences"] for item in partitions),
        "the gateway's user did not trade each day": any(
            item["gateway_accepted"] == 0 or item["gateway_days"] != run.fault_counts["close"] + 1
            for item in partitions),
        "orders were refused": report["refused"] > 0,
        "memory grew": max(report["memory_growth"].values()) > options.max_memory_growth,
        "descriptors grew":
            max(report["descriptor_growth"].values()) > options.max_descriptor_growth,
        "latency drifted": report["latency_drift"] > options.max_latency_drift,
    }
    return [failure for failure, has_failed in checks.items() if has_failed]


def make_report(run: SoakRun) -> Report:
    """Ends the load. Raises SoakError if the market does not settle."""
    drivers = run.load.stop_drivers()
    for user in run.users:
        user.stop_orders()
    partitions = [summarize_partition(run, *item) for item in zip(run.partitions, run.users)]
    rounds = run.load.rounds
    memory = {name: summarize_quarters([sample.resident_bytes[name] / MEBIBYTE
                                        for sample in run.samples])
              for name in run.control_pids}
    descriptors = {name: summarize_quarters([sample.descriptor_counts[name]
                                             for sample in run.samples])
                   for name in run.control_pids}
    p50_us = summarize_quarters([item.p50_us for item in rounds if item.p50_us is not None])
    latencies = [p50_us, *(item["gateway_p50_us_by_quarter"] for item in partitions)]
    report = {
        "committed": (sum(item.committed_count for item in rounds)
                      + sum(driver["committed"] for driver in drivers)),
        "refused": sum(item.refused_count for item in rounds),
        "fills": sum(driver["fills"] for driver in drivers),
        "engine_lag_us": [driver["engine_lag_us"] for driver in drivers],
        "partitions": partitions,
        "faults": run.fault_counts,
        "max_recovery_s": {name: round(seconds, 1)
                           for name, seconds in run.max_recovery_seconds.items()},
        "max_commit_gap_ms": max(item.max_commit_gap_ms for item in rounds),
        "p50_us_by_quarter": p50_us,
        "p99_us_by_quarter": summarize_quarters([item.p99_us for item in rounds
                                                 if item.p99_us is not None]),
        "latency_drift": max(map(compute_growth, latencies)),
        "resident_mib_by_quarter": memory,
        "memory_growth": {name: compute_growth(quarters) for name, quarters in memory.items()},
        "descriptors_by_quarter": descriptors,
        "descriptor_growth": {name: compute_growth(quarters)
                              for name, quarters in descriptors.items()},
        "max_disk_mib": max(sample.disk_bytes for sample in run.samples) // MEBIBYTE,
    }
    return report | {"failures": list_failures(run, report)}
