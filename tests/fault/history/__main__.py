"""Runs the workload against an empty store while you inject faults, then checks the history.

While the file given by --outage-file exists, scans may fail: create it before you take more than 3
machines down, and remove it when the cluster serves again. The exit code is 0 without violations.
"""

import argparse
import shlex
import sys
import time
from pathlib import Path

from history.checker import find_violations, format_violations
from history.client import RecordingClient
from history.model import Matrix
from history.operations import History
from history.workload import Workload, WorkloadOptions

POLL_INTERVAL_SECONDS = 0.05


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m history", description=__doc__)
    parser.add_argument("history", type=Path, help="the history file (JSON lines)")
    parser.add_argument("--config", type=Path, help="client.toml; without it, only check the file")
    parser.add_argument("--program", type=Path, default=Path("fidelis"))
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--samples-per-batch", type=int, default=Matrix.samples_per_batch)
    parser.add_argument("--sites", type=int, default=Matrix.site_count)
    parser.add_argument("--scanners", type=int, default=WorkloadOptions.scanner_count)
    parser.add_argument("--ingest-interval", type=float, default=2, metavar="SECONDS")
    parser.add_argument("--ingest-options", type=shlex.split, default=[])
    parser.add_argument("--withdraw", action="store_true", help="withdraw samples too")
    parser.add_argument(
        "--all-commands", action="store_true", help="add counts, calls, freezes and users"
    )
    parser.add_argument("--outage-file", type=Path)
    parser.add_argument("--wait-timeout", type=int, default=300, metavar="SECONDS")
    return parser.parse_args()


def track_outages(client: RecordingClient, outage_file: Path | None, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if outage_file and outage_file.exists():
            with client.record_outage():
                while outage_file.exists():
                    time.sleep(POLL_INTERVAL_SECONDS)
        time.sleep(POLL_INTERVAL_SECONDS)


def record_history(arguments: argparse.Namespace) -> str:
    """Writes the history file, and returns the error of the final `fidelis wait`, or ""."""
    history = History(Matrix(arguments.seed, arguments.samples_per_batch, arguments.sites))
    credential_directory = arguments.history.with_suffix(".users")
    client = RecordingClient(
        history, arguments.program, arguments.config, credential_directory, arguments.ingest_options
    )
    options = WorkloadOptions(
        scanner_count=arguments.scanners,
        ingest_interval_seconds=arguments.ingest_interval,
        withdraws_samples=arguments.withdraw,
        runs_all_commands=arguments.all_commands,
    )
    try:
        with Workload(client, options) as workload:
            track_outages(client, arguments.outage_file, arguments.seconds)
            workload.stop_clients()
        return workload.scan_whole_matrix(arguments.wait_timeout)
    finally:
        history.write_file(arguments.history)


def print_summary(history: History) -> None:
    change_kinds = ("ingest", "withdraw", "create_freeze", "add_user", "revoke_user")
    for kind in ("scan", "count", "calls", *change_kinds):
        operations = [item for item in history.select_operations(kind) if item.must_succeed]
        # The scans of revoked users are expected to fail.
        operations = [item for item in operations if kind != "scan" or not item.credential]
        durations = sorted(item.end_time - item.start_time for item in operations)
        if durations:
            print(
                f"{kind}: count={len(operations)} "
                f"failed={sum(not item.succeeded for item in operations)} "
                f"median_seconds={durations[len(durations) // 2]:.2f} "
                f"max_seconds={durations[-1]:.2f}"
            )


def main() -> int:
    arguments = parse_arguments()
    wait_error = record_history(arguments) if arguments.config else ""
    history = History.read_file(arguments.history)
    print_summary(history)
    violations = find_violations(history)
    print(wait_error + format_violations(violations))
    return 1 if violations or wait_error else 0


if __name__ == "__main__":
    sys.exit(main())
