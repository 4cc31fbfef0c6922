"""SEL8, MAT12, CNT1: a sample's cell and an allele's AN do not depend on unselected batches.

CARRIER is homozygous for a deletion of chr1:1001-1003, so it is missing at the SNP chr1:1002. A
third batch, without a selected sample, lists that SNP inside a multiallelic record at the POS of
the deletion. With `--variants`, CARRIER is then 0/0. The control omits the third batch.
"""

from common import IS_CONTROL, run_reproducer
from connectors_helpers import write_records

BATCHES = {
    "deletion": (["CARRIER", "OTHER"], ["chr1 1000 . ACGT A . . . GT 1/1 0/0"]),
    "snp": (["SNP"], ["chr1 1002 . G C . . . GT 0/1"]),
    "unselected": (["UNSELECTED"], ["chr1 1000 . ACGT A,ACCT . . . GT 1/2"]),
}


def check_promise(cluster, directory):
    for name, (sample_names, records) in list(BATCHES.items())[: 2 if IS_CONTROL else 3]:
        path = write_records(directory / f"{name}.vcf", sample_names, records)
        cluster.run_command("ingest", "--batch", name, "--unlisted", "reference", path)

    def read_snp(*selection):
        options = ["-H", "-s", "CARRIER,OTHER,SNP", *selection]
        rows = [
            next(line.split("\t") for line in output.splitlines() if "\t1002\t" in line)
            for output in (
                cluster.run_command("view", "--split-alleles", *options).stdout,
                cluster.run_command("count", *options).stdout,
            )
        ]
        return {"CARRIER": rows[0][9], "AN": rows[1][5], "AF": rows[1][6]}

    by_region = read_snp("-r", "chr1:1002")
    by_variant = read_snp("--variants", "chr1:1002:G:C")
    return by_region != by_variant, f"{by_region=} {by_variant=}"


run_reproducer(check_promise)
