"""Runs named scenarios on a synthetic cohort, checks every answer, and writes JSON results.

Without --config it starts a local cluster. docs/benchmarks.md describes the scenarios.
"""

import argparse
import json
import sys
from pathlib import Path

from concurrent_ingest import add_ingest_option
from loaded_store import make_parser
from scenarios.command_line import GENE_COMMANDS, run_cold_lookup, run_sparse_gene
from scenarios.disk_share import add_disk_share_options, run_disk_share
from scenarios.hot_calls import run_hot_calls
from scenarios.hot_region import run_hot_region
from scenarios.ingest_input import add_ingest_input_options
from scenarios.ingest_parts import add_ingest_parts_options, run_ingest_parts, run_ingest_writes
from scenarios.ingest_speed import add_ingest_speed_options, run_ingest_speed
from scenarios.local_faults import FAULTS
from scenarios.overload import add_overload_options, run_overload
from scenarios.query_mix import run_capacity, run_network_bytes
from scenarios.repair import add_repair_options, run_repair
from scenarios.shards import add_shards_options, run_shards
from scenarios.tail_latency import run_tail_latency
from scenarios.testbed import open_testbed

SCENARIOS = {
    "capacity": run_capacity,
    "network-bytes": run_network_bytes,
    "cold-lookup": run_cold_lookup,
    "sparse-gene": run_sparse_gene,
    "disk-share": run_disk_share,
    "hot-region": run_hot_region,
    "hot-calls": run_hot_calls,
    "tail-latency": run_tail_latency,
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
    add_option("--faults", nargs="*", choices=FAULTS, default=[], help="tail-latency")
    add_option("--skip-healthy", action="store_true", help="tail-latency: run only the faults")
    add_option("--queries", type=int, default=2400, help="network-bytes: queries of all users")
    add_option("--lookups", type=int, default=20, help="cold-lookup: variants")
    add_option("--repeats", type=int, default=3, help="sparse-gene, ingest-speed, shards: runs")
    commands = list(GENE_COMMANDS)
    add_option("--commands", nargs="+", choices=commands, default=commands, help="sparse-gene")
    add_option("--hot-scans", type=int, default=80, help="hot-*: concurrent scans")
    add_option("--other-rate", type=float, default=8, help="hot-*: other users' queries/s")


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
    add_disk_share_options(parser)
    add_overload_options(parser)
    add_shards_options(parser)
    add_ingest_input_options(parser)
    add_ingest_parts_options(parser)
    add_ingest_speed_options(parser)
    add_repair_options(parser)
    add_option = parser.add_argument_group("local cluster").add_argument
    add_option("--node-options", type=json.loads, default={}, help="JSON object of node keys")
    add_option = parser.add_argument_group("existing cluster").add_argument
    add_option("--config", type=Path, help="an administrator's client.toml")
    add_option("--fault-time", type=float, help="Unix time at which you inject the fault")
    add_option("--hosts", type=int, default=1, help="client hosts that run this command")
    add_option("--host-index", type=int, default=0, help="of this host")
    add_option("--leader", metavar="HOST:PORT", help="where host 0 listens for the other hosts")
    arguments = parser.parse_args()

    if not 0 <= arguments.host_index < arguments.hosts:
        parser.error(f"--host-index={arguments.host_index} must be below --hosts={arguments.hosts}")
    if arguments.hosts > 1 and not (arguments.config and arguments.leader):
        parser.error(f"--hosts={arguments.hosts} needs --config and --leader")
    if "slow-disk" in arguments.faults and not (arguments.config or arguments.disk_rate):
        parser.error("--faults slow-disk needs a --disk-rate")
    if "disk-share" in arguments.scenarios and not arguments.disk_rate:
        parser.error("disk-share needs the --disk-rate of each node")
    if arguments.config and arguments.node_options:
        parser.error("--node-options does not apply to the cluster of --config")
    if (arguments.fault_time or (arguments.config and arguments.faults)) and not (
        arguments.config and arguments.fault_time and len(arguments.faults) == 1
    ):
        parser.error("a fault in an existing cluster needs --config, --fault-time and one --faults")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with open_testbed(arguments) as testbed:
        for name in arguments.scenarios:
            SCENARIOS[name](testbed)
    if errors := testbed.report.errors:
        sys.exit(f"error_count={len(errors)}: {sorted(set(errors))[:5]}")


if __name__ == "__main__":
    main()
