"""ANS23, WDR1: a sample table is refused if its title holds a stored sample's name.

Two lists of withdrawn samples are concatenated, and only the second has a header. The first one's
rows are taken as a title, and are checked without being split at the header's separator. So
`withdraw -S` exits with 0 and leaves their samples readable, and `-S ^FILE` does not exclude them.
The table is CSV on stdin, or with --plink has PLINK's `FID IID` columns. With --one-column the
second list has only names. In the control the header comes first.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster
from harness.small_vcf import write_small_vcf

LISTED_NAMES = ["S1", "S2", "S3"]


def make_table():
    is_plink = "--plink" in sys.argv
    lines = [f"{name} {name}" if is_plink else f"{name},2026-01-05" for name in LISTED_NAMES]
    lines.insert(0 if "--control" in sys.argv else 2, "FID IID" if is_plink else "sample_id,date")
    if "--one-column" in sys.argv:
        lines[2:] = [line.partition(",")[0] for line in lines[2:]]
    return "\n".join(lines) + "\n"


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster:
        batch_path = write_small_vcf(directory / "batch.vcf", [*LISTED_NAMES, "S4"])
        cluster.ingest_batch("batch", batch_path)
        options = {"input": make_table(), "check": False}
        view = cluster.run_command("view", "-h", "-S", "^-", **options)
        withdrawal = cluster.run_command("withdraw", "--yes", "-S", "-", **options)
        remaining_names = cluster.run_command("samples").stdout.split()
    selected_names = view.stdout.rstrip().rpartition("\n")[2].split("\t")[9:]
    is_violated = (view.returncode == 0 and selected_names != ["S4"]) or (
        withdrawal.returncode == 0 and remaining_names != ["S4"]
    )
    return is_violated, (
        f"view: exit_code={view.returncode} {selected_names=} stderr={view.stderr!r}; "
        f"withdraw: exit_code={withdrawal.returncode} {remaining_names=}"
    )


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
