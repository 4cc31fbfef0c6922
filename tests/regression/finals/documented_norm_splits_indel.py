"""ANS16: after the normalization of docs/delivery.md, an indel has one row.

Two batches have one carrier each of the insertion 21 A>ACGC, spelled as freebayes does. In one, the
record also has a SNP. `bcftools norm` without -m- removes that record's padding base, which leaves
the insertion as 22 C>CGCC. With --variants-only the batches have no reference blocks, and are
ingested with `--unlisted reference`. In the control the record has no SNP.
"""

import re
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster

PAGE_PATH = Path(__file__).resolve().parents[3] / "docs" / "delivery.md"
REFERENCE = "GATTACAGGTCATTGACTGTACGCTAGGATCCATGTTAGC"
HEADER = f"""##fileformat=VCFv4.2
##contig=<ID=chr1,length={len(REFERENCE)}>
##INFO=<ID=END,Number=1,Type=Integer,Description="End">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT"""


def write_normalized_batch(directory, name, alternates, has_blocks):
    second_call = "0/2" if "," in alternates else "0/0"
    records = [f"chr1\t21\t.\tACGCT\t{alternates}\t.\t.\t.\tGT\t0/1\t{second_call}"]
    if has_blocks:
        records.insert(0, "chr1\t1\t.\tG\t<*>\t.\t.\tEND=20\tGT\t0/0\t0/0")
        records.append("chr1\t26\t.\tA\t<*>\t.\t.\tEND=40\tGT\t0/0\t0/0")
    text = "\n".join([f"{HEADER}\t{name}1\t{name}2", *records]) + "\n"
    path = directory / f"{name}.vcf"
    # The page's last command is the one that applies to such records.
    documented_command = re.findall(r"`(bcftools norm .*?) REFERENCE`", PAGE_PATH.read_text())[-1]
    command = [*documented_command.split(), directory / "reference.fa", "-o", path]
    subprocess.run(command, input=text, text=True, check=True, capture_output=True)
    return path


def check_promise(directory):
    (directory / "reference.fa").write_text(f">chr1\n{REFERENCE}\n")
    has_blocks = "--variants-only" not in sys.argv
    options = [] if has_blocks else ["--unlisted", "reference"]
    batches = {"a": "ACGCCGCT", "b": "ACGCCGCT" if "--control" in sys.argv else "ACGCCGCT,AAGCT"}
    with Cluster(directory / "cluster") as cluster:
        for name, alternates in batches.items():
            path = write_normalized_batch(directory, name, alternates, has_blocks)
            result = cluster.run_command("ingest", "--batch", name, *options, path, check=False)
            if "not left-aligned" in result.stderr:
                return True, f"the normalized file is refused: {result.stderr.strip()}"
            result.check_returncode()
        rows = [line.split("\t") for line in cluster.run_command("count", "-H").stdout.splitlines()]
    insertions = [row[1:7] for row in rows if len(row[3]) > len(row[2])]
    expected = [["21", "A", "ACGC", "2", "8", "0.25"]]
    return insertions != expected, f"POS, REF, ALT, AC, AN and AF: {insertions=} {expected=}"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
