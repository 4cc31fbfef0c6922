"""WDR6, WDR9: a batch returns recomputed AC, AN and AF, and only a withdrawal changes a freeze.

The batch declares AC and AN as Float. A freeze is scanned after a withdrawal, and again after the
erasure. The control declares them as Integer.
"""

from common import IS_CONTROL, create_work_directory, run_main

from harness import Cluster

COUNT_TYPE = "Integer" if IS_CONTROL else "Float"
TEXT = f"""##fileformat=VCFv4.2
##contig=<ID=chr1>
##INFO=<ID=AC,Number=A,Type={COUNT_TYPE},Description="Allele count">
##INFO=<ID=AN,Number=1,Type={COUNT_TYPE},Description="Allele number">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB\tC
chr1\t100\t.\tA\tG\t.\t.\tAC=3;AN=6\tGT\t0/1\t1/1\t0/0
"""


def main() -> tuple[bool, str]:
    with create_work_directory() as directory, Cluster(directory / "cluster", 7) as cluster:
        (directory / "batch.vcf").write_text(TEXT)
        result = cluster.run_command(
            "ingest", "--batch", "batch", directory / "batch.vcf", check=False
        )
        if result.returncode != 0 and "AC" in result.stderr:
            return False, f"the input is refused: {result.stderr.strip()}"
        cluster.run_command("freeze", "create", "release")
        cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("withdraw", "--yes", "A")
        before = cluster.run_command("view", "-H", "--freeze", "release").stdout.split("\t")[7]
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks(timeout=60)
        after = cluster.run_command("view", "-H", "--freeze", "release").stdout.split("\t")[7]
    return before != after, f"INFO is {before!r} before the erasure and {after!r} after it"


run_main(main)
