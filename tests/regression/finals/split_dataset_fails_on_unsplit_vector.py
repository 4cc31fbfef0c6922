"""API4: a split dataset raises ConflictError for a vector that read() returns.

`bcftools norm -m-` copies an AD of Number=. into each biallelic record, which a split row returns
unchanged. The opening infers 2 values. The control declares Number=R, so bcftools splits AD.
"""

from regression.interfaces.common import define_key, run_reproducer, write_vcf

import fidelis
from harness import run_program


def check_promise(cluster, directory, is_control):
    lines = [define_key("FORMAT", "AD", "R" if is_control else ".", "Integer")]
    records = ["chr1 5 . A C,G . . . GT:AD 1/2:5,6,7"]
    source_path = write_vcf(directory / "source.vcf", ["S1"], records, lines)
    run_program("bcftools", "norm", "-m-", "-o", directory / "split.vcf", source_path)
    cluster.ingest_batch("batch", directory / "split.vcf")
    client = fidelis.connect(cluster.config_path)
    expected = client.read(split_alleles=True)["call_AD"].tolist()
    try:
        actual = client.open_dataset(split_alleles=True)["call_AD"].values.tolist()
    except fidelis.ConflictError as error:
        return True, f"{expected=} {error=}"
    return actual != expected, f"{expected=} {actual=}"


run_reproducer(check_promise)
