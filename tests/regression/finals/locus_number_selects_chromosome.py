"""ANS23: a regions table with two readings is refused.

An association table numbers its rows in the column "Locus", and has the column "Chr". Its position
column has an unknown name, so "Locus" is read as the region, and loci 1 and 2 select all of
chromosomes 1 and 2. In the control the position column has a known name.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    column_name = "Position" if "--control" in sys.argv else "Position (hg19)"
    table_path = directory / "loci.csv"
    table_path.write_text(f"Locus,SNP,Chr,{column_name}\n1,rs1,2,100\n2,rs2,17,200\n")
    batch_paths = [
        write_small_vcf(directory / f"{contig}.vcf", ["S1"], site_count=2, contig=contig)
        for contig in ("1", "2", "17")
    ]
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("batch", *batch_paths)
        result = cluster.run_command("view", "-H", "-R", table_path, check=False)
    if result.returncode != 0:
        assert table_path.name in result.stderr, result.stderr
        return False, result.stderr.strip()
    sites = [":".join(line.split("\t")[:2]) for line in result.stdout.splitlines()]
    expected = ["2:100", "17:200"]
    return sites != expected, f"{sites=} {expected=}"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
