"""P2, VIS2: a query that exits with 0 has all of a batch's cells or none, from one snapshot."""

import collections
import subprocess

from common import IS_CONTROL, run_reproducer, write_vcf

SITE_COUNT = 600_000
COMMANDS = {"view": ("view", "--memory-limit=128KiB", "--threads=2"), "count": ("count",)}


def check_promise(cluster, directory):
    for batch in "abc":
        records = (
            f"chr1 {position} . A G . . . GT 1/1 0/1" for position in range(1, SITE_COUNT + 1)
        )
        path = write_vcf(directory / f"{batch}.vcf", [f"{batch}1", f"{batch}2"], records)
        cluster.ingest_batch(batch, path, wait=True)
    violations = []
    for withdrawal in (["b1"], ["--batch", "a"]):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
        processes = {
            name: cluster.start_command(*command, "-H", **pipes)
            for name, command in COMMANDS.items()
        }
        first_rows = {name: process.stdout.readline() for name, process in processes.items()}
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", *withdrawal)
        cluster.wait_for_chunks()
        for name, process in processes.items():
            columns = slice(9, None) if name == "view" else slice(4, 6)
            rows = [first_rows[name], *process.stdout]
            values = collections.Counter(" ".join(row.split()[columns]) for row in rows)
            print(f"withdraw {withdrawal}: {name}: exit_code={process.wait()} rows={dict(values)}")
            is_one_snapshot = list(values.values()) == [SITE_COUNT]
            if (not is_one_snapshot) if process.returncode == 0 else IS_CONTROL:
                violations.append(f"{name} across `withdraw {' '.join(withdrawal)}`")
    return bool(violations), f"exit code 0 with rows of two snapshots: {violations}"


run_reproducer(check_promise)
