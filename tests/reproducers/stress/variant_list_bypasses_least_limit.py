"""MEM1, MEM3: a limit that is too low is refused, and the peak stays within 1.25 times an accepted
one.

150,000 samples with 5 fields. Trigger: --variants-file lists all rows. Control: --split-alleles,
which gives the same rows.
"""

import subprocess

from common import BIN_DIRECTORY, IS_CONTROL, run_reproducer
from stress_helpers import check_memory_promise


def check_promise(cluster, directory):
    path = directory / "batch.bcf"
    subprocess.run(
        [
            BIN_DIRECTORY / "fidelis-generate",
            "--samples",
            "150000",
            "--sites",
            "160",
            "-O",
            "u",
            "-o",
            path,
        ],
        check=True,
    )
    cluster.run_command("ingest", "--batch", "cohort", "--memory-limit", "2G", path)
    cluster.run_command("wait")
    variants_path = directory / "variants.txt"
    rows = cluster.run_command("count", "-H").stdout.splitlines()
    variants_path.write_text("".join(":".join(row.split("\t")[:4]) + "\n" for row in rows))
    selection = ("--split-alleles",) if IS_CONTROL else ("--variants-file", variants_path)
    return check_memory_promise(cluster, "view", "-O", "u", *selection, limit_mebibytes=64)


run_reproducer(check_promise)
