"""ANS23: spaces separate a sample table's columns under PLINK's `FID IID` header.

PLINK 1.9 aligns the columns of its reports, such as .imiss and .het, to the right, so the header
begins with spaces. Each whole line is then read as a sample's name. In the control the lines have
no leading spaces.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster
from harness.small_vcf import write_small_vcf

LINES = [
    " FID  IID MISS_PHENO   N_MISS   N_GENO   F_MISS",
    "  S1   S1          Y        0       10        0",
    "  S3   S3          Y        1       10      0.1",
]


def check_promise(directory):
    lines = map(str.lstrip, LINES) if "--control" in sys.argv else LINES
    table_path = directory / "plink.imiss"
    table_path.write_text("\n".join(lines) + "\n")
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("batch", write_small_vcf(directory / "batch.vcf", ["S1", "S2", "S3"]))
        result = cluster.run_command("view", "-h", "-S", table_path, check=False)
    sample_names = result.stdout.rstrip().rpartition("\n")[2].split("\t")[9:]
    return sample_names != ["S1", "S3"], f"{sample_names=} stderr={result.stderr!r}"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
