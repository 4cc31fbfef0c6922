"""P1, ANS23: `withdraw -S` erases no sample that the table does not list.

An uncompressed table with a header and 3 columns is cut inside the name S123. Its last row then has
1 cell and no newline, and is read as the sample S1. With --pipe, the table is stdin. In the control
the table is complete.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster
from harness.small_vcf import write_small_vcf

TABLE = "sample_id,date,reason\nS23,2026-01-05,consent\nS123,2026-01-06,consent\n"


def check_promise(directory):
    text = TABLE if "--control" in sys.argv else TABLE[: TABLE.index("S123") + len("S1")]
    table_path = directory / "withdrawn.csv"
    table_path.write_text(text)
    with Cluster(directory / "cluster") as cluster:
        batch_path = write_small_vcf(directory / "batch.vcf", ["S1", "S23", "S123"])
        cluster.ingest_batch("batch", batch_path)
        source = "-" if "--pipe" in sys.argv else table_path
        result = cluster.run_command("withdraw", "--yes", "-S", source, input=text, check=False)
        sample_names = cluster.run_command("samples").stdout.split()
    return "S1" not in sample_names, f"exit_code={result.returncode} remaining {sample_names=}"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
