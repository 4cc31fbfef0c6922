"""A chrX dataset of males fails after a withdrawal that changes no row's ploidy (API5).

The withdrawn sample is haploid and not selected, and both batches list every row.
"""

from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    for batch in "ab":
        names = [f"{batch}_male", f"{batch}_female", f"{batch}_other_male"]
        records = ["chrX 5000000 . A G . . . GT 1 0/1 0"]
        path = write_vcf(directory / f"{batch}.vcf", names, records, contig_names=["chrX"])
        cluster.ingest_batch(batch, path)
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        samples = ["a_female" if is_control else "a_male", "b_male"]
        genotypes = client.open_dataset(samples=samples, info=False)["call_genotype"]
        expected = genotypes.values.tolist()
        client.withdraw(["a_other_male"], confirm=True)
        try:
            values = genotypes.values.tolist()
        except fidelis.ConflictError as error:
            return True, f"the dataset raises {error!r}"
    return values != expected, f"call_genotype={values}, expected {expected}"


run_reproducer(check_promise)
