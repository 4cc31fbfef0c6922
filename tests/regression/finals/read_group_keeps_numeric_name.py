"""WDR7: a short numeric name is hidden where it follows an attribute for an individual.

Another batch's header has the read group attribute `SM:4711`, which remains after the withdrawal of
the sample 4711. In the control it is written `SM=4711`.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    separator = "=" if "--control" in sys.argv else ":"
    other_path = write_small_vcf(directory / "other.vcf", ["5000"])
    added_lines = (
        f"##readGroup=@RG ID:lane1 SM{separator}4711 PL:ILLUMINA\n"
        f"##note=contaminated by sample{separator}4711\n"
    )
    if separator == ":":
        added_lines += "##command=bwa mem -R @RG\\tSM:4711\\tPL:ILLUMINA\n##trio=father: 4711\n"
    other_path.write_text(other_path.read_text().replace("#CHROM", f"{added_lines}#CHROM"))
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("own", write_small_vcf(directory / "own.vcf", ["4711", "4712"]))
        cluster.ingest_batch("other", other_path)
        cluster.run_command("withdraw", "--yes", "4711")
        header_lines = cluster.run_command("view", "-h").stdout.splitlines()
    naming_lines = [line for line in header_lines if "4711" in line]
    return bool(naming_lines), f"{naming_lines=}"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
