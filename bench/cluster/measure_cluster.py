#!/usr/bin/env python3
"""Runs `slotlog bench` in named scenarios, each on a new local cluster under TMPDIR.

Prints one row per run. Exits with 1 if a run failed. docs/performance.md has the method.
"""

import argparse
import itertools
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "tests" / "cluster"))

import administration_scenarios  # noqa: E402
import command_scenarios  # noqa: E402
import engine_scenarios  # noqa: E402
import failover_scenarios  # noqa: E402
import fault_scenarios  # noqa: E402
import load_scenarios  # noqa: E402
import restart_scenarios  # noqa: E402
import return_scenarios  # noqa: E402
import trace_scenarios  # noqa: E402
from measurement import MeasurementError, Options, add_common_arguments, make_options  # noqa: E402

SCENARIOS: dict[str, Callable[[Options], str]] = {
    "latency": load_scenarios.measure_latency,
    "stability": load_scenarios.measure_stability,
    "max-rate": load_scenarios.measure_max_rate,
    "memory": load_scenarios.measure_memory,
    "microbursts": trace_scenarios.measure_microbursts,
    "overload": trace_scenarios.measure_overload,
    "wake-up": trace_scenarios.measure_wake_up,
    "flood": trace_scenarios.measure_flood,
    "large-orders": trace_scenarios.measure_large_orders,
    "pair-unsigned": partial(fault_scenarios.measure_pair, pair_path="unsigned"),
    "pair-signed": partial(fault_scenarios.measure_pair, pair_path="signed"),
    "leader-kill": failover_scenarios.measure_leader_kill,
    "leader-pause": failover_scenarios.measure_leader_pause,
    "pause-1ms": partial(failover_scenarios.measure_pauses, pause_seconds=0.001),
    "pause-20ms": partial(failover_scenarios.measure_pauses, pause_seconds=0.02),
    "frequent-pauses": failover_scenarios.measure_frequent_pauses,
    "rejoin": partial(fault_scenarios.measure_rejoin, outage_seconds=10),
    "rejoin-3s": partial(fault_scenarios.measure_rejoin, outage_seconds=3),
    **{f"return-{fault}": partial(return_scenarios.measure_return, fault=fault)
       for fault in return_scenarios.OUTAGE_SECONDS},
    "second-fault": return_scenarios.measure_second_fault,
    "no-fault": return_scenarios.measure_no_fault,
    "restart": restart_scenarios.measure_restart,
    "hand-over": administration_scenarios.measure_handover,
    "add-firm": administration_scenarios.measure_add_firm,
    "rolling-restart": administration_scenarios.measure_rolling_restart,
    "two-down": fault_scenarios.measure_two_down,
    "commands": command_scenarios.measure_commands,
    "trading": engine_scenarios.measure_trading,
    "latency-with-engines": engine_scenarios.measure_latency_with_engines,
    "engine-replay": engine_scenarios.measure_replay,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    add_common_arguments(parser)
    parser.add_argument("--rate", type=int, nargs="+", default=[1_500_000],
                        help="orders per second; one run for each")
    parser.add_argument("--duration", type=float, default=5, help="seconds")
    parser.add_argument("--firms", type=int, default=600)
    parser.add_argument("--size", type=int, help="payload bytes; default: the standard mix")
    parser.add_argument("--connection-per-firm", action="store_true")
    parser.add_argument("--repeat", type=int, default=1)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    exit_status = 0
    for _, name, rate in itertools.product(range(arguments.repeat), arguments.scenarios,
                                           arguments.rate):
        options = make_options(arguments, rate=rate, duration=arguments.duration,
                               firm_count=arguments.firms, payload_size=arguments.size,
                               has_connection_per_firm=arguments.connection_per_firm)
        try:
            row = SCENARIOS[name](options)
        except MeasurementError as error:
            row = f"FAILED: {error}"
            exit_status = 1
        print(name, row, flush=True)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
