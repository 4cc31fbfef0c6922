"""Runs named scenarios on a synthetic cohort, checks every answer, and writes JSON results.

Without --config it starts a local cluster. docs/internals/benchmarks.md describes the scenarios.
The main benchmark has its own store and options: see `runner main --help`.
"""

import argparse
import json
import sys
from pathlib import Path

from concurrent_ingest import add_ingest_option
from loaded_store import make_parser
from main_benchmark.command import run_main_benchmark
from scenarios.command_line import run_cold_lookup
from scenarios.host_group import add_host_options, check_host_options
from scenarios.ingest_input import add_ingest_input_options
from scenarios.ingest_parts import add_ingest_parts_options, run_ingest_parts, run_ingest_writes
from scenarios.ingest_speed import add_ingest_speed_options, run_ingest_speed
from scenarios.overload import add_overload_options, run_overload
from scenarios.repair import add_repair_options, run_repair
from scenarios.report import Report
from scenarios.shards import add_shards_options, run_shards
from scenarios.testbed import open_testbed

SCENARIOS = {
    "cold-lookup": run_cold_lookup,
    "overload": run_overload,
    "shards": run_shards,
    "ingest": run_ingest_parts,
    "ingest-speed": run_ingest_speed,
    "ingest-writes": run_ingest_writes,
    "repair": run_repair,
}


def add_scenario_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("scenarios").add_argument
    add_option("--warmup-seconds", type=float, default=15, help="load before each measurement")
    add_option("--rate", type=float, help="open-loop queries/s; None for half of saturation")
    add_option("--lookups", type=int, default=20, help="cold-lookup: variants")
    add_option("--repeats", type=int, default=3, help="ingest-speed, shards: runs")


def parse_arguments() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--output", type=Path, required=True, help="JSON file; host 0 writes it")
    parser.add_argument("--programs", type=Path, help="bin directory of another build to measure")
    parser.add_argument(
        "--load-option", action="append", default=[], help="such as --load-option=--no-hedging"
    )
    add_ingest_option(parser)
    add_scenario_options(parser)
    add_overload_options(parser)
    add_shards_options(parser)
    add_ingest_input_options(parser)
    add_ingest_parts_options(parser)
    add_ingest_speed_options(parser)
    add_repair_options(parser)
    add_option = parser.add_argument_group("local cluster").add_argument
    add_option("--node-options", type=json.loads, default={}, help="JSON object of node keys")
    add_host_options(parser)
    arguments = parser.parse_args()
    check_host_options(parser, arguments)
    return arguments


def run_scenarios() -> Report:
    arguments = parse_arguments()
    with open_testbed(arguments) as testbed:
        for name in arguments.scenarios:
            SCENARIOS[name](testbed)
    return testbed.report


def main() -> None:
    report = run_main_benchmark(sys.argv[2:]) if sys.argv[1:2] == ["main"] else run_scenarios()
    report.exit_on_errors()


if __name__ == "__main__":
    main()
