"""ANS23, WDR1: `withdraw -S` exits with 0 and leaves listed samples readable.

A PLINK list `FID IID` with spaces and no header precedes one with tabs and a header, as plink2
writes it. The first list's rows are taken as a title, of which only FID is looked up. With --wide
all rows have spaces, and the header's 300 columns displace the title's cells from the lookup. In
the control the header comes first.
"""

import sys

from regression.interfaces.common import run_reproducer

from harness.small_vcf import write_small_vcf

LISTED_NAMES = ["S1", "S2", "S3"]
IS_WIDE = "--wide" in sys.argv
if IS_WIDE:
    sys.argv.remove("--wide")


def make_table(is_control):
    if IS_WIDE:
        header = "FID IID" + "".join(f" P{index}" for index in range(300))
        lines = [f"0 {name}" + " 0" * 300 for name in LISTED_NAMES]
    else:
        header, lines = "#FID\tIID", ["0 S1", "0 S2", "0\tS3"]
    lines.insert(0 if is_control else 2, header)
    return "\n".join(lines) + "\n"


def check_promise(cluster, directory, is_control):
    cluster.ingest_batch("batch", write_small_vcf(directory / "batch.vcf", [*LISTED_NAMES, "S4"]))
    path = directory / "withdrawn.txt"
    path.write_text(make_table(is_control))
    exit_code = cluster.run_command("withdraw", "--yes", "-S", path, check=False).returncode
    remaining_names = cluster.run_command("samples").stdout.split()
    return exit_code == 0 and remaining_names != ["S4"], f"{exit_code=} {remaining_names=}"


run_reproducer(check_promise)
