"""Records clients of a local cluster under faults, and checks the record against the promises."""

import argparse
import gc
import json
import sys
from pathlib import Path

from fault.network import enter_private_network

from promises.alterations import check_alterations
from promises.operations import RecordDirectory
from promises.record_check import check_record
from promises.run import record_run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promises", description=__doc__)
    parser.add_argument("directory", type=Path, help="a new one; or a record to check again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=300, help="of faults")
    parser.add_argument("--machines", type=int, default=13)
    parser.add_argument("--nodes-per-machine", type=int, default=1)
    parser.add_argument("--racks", type=int, help="at least 7; half of the rounds then fail one")
    parser.add_argument("--processes", type=int, default=4, help="that check the record")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    record = RecordDirectory(arguments.directory.resolve())
    if not (record.path / "run.json").exists():
        # A damaged file may name any address, so the servers must be unable to reach others.
        with enter_private_network() as is_private:
            if not is_private:
                sys.exit("the check needs the right to create a network namespace")
            topology = arguments.machines, arguments.nodes_per_machine, arguments.racks
            record_run(record, arguments.seed, arguments.seconds, *topology)
    run = json.loads((record.path / "run.json").read_text())
    # The model's objects form no cycles, and traversing them would double the time.
    gc.disable()
    operations = record.read_operations()
    report = check_record(record, operations, arguments.processes)
    violations = run.pop("errors") + report.violations
    summary = {**run, "operations": report.counts, "violations": violations}
    if not report.violations:
        summary["alterations"] = outcomes = check_alterations(record, operations)
        violations += [f"checker: did not report {name}" for name in outcomes["undetected"]]
    print(json.dumps(summary, indent=1, sort_keys=True))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
