"""ANS23, WDR1: `withdraw -S` exits with 0 and leaves listed samples readable.

A PLINK list `FID IID` with spaces and no header precedes a table with the header `#IID SEX`, which
plink2 writes for samples without FID. The first list's rows are taken as a title, of which only FID
is looked up. In the control the first list has tabs.
"""

from regression.interfaces.common import run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(cluster, directory, is_control):
    sample_names = ["S1", "S2", "S3", "S4"]
    cluster.ingest_batch("batch", write_small_vcf(directory / "batch.vcf", sample_names))
    path = directory / "withdrawn.txt"
    path.write_text(("0\tS1\n0\tS2\n" if is_control else "0 S1\n0 S2\n") + "#IID\tSEX\nS3\t1\n")
    exit_code = cluster.run_command("withdraw", "--yes", "-S", path, check=False).returncode
    remaining_names = cluster.view_records()[0].split("\t")[9:]
    return exit_code == 0 and remaining_names != ["S4"], f"{exit_code=} {remaining_names=}"


run_reproducer(check_promise)
