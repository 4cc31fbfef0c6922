"""plink2 imports other genotypes from a query's BCF than from its PGEN (ANS22).

One selected batch of VCF 4.4 sets the phase bit of every haploid call in the BCF, also in the other
batches. plink2 2.00a3.5 reads that bit as a part of the allele where a row has only haploid calls.
In the control, both batches are VCF 4.3 or earlier.
"""

from common import run_reproducer, write_vcf

from harness import run_program


def check_promise(cluster, directory, is_control):
    for name, version in (("a", "4.2"), ("b", "4.3" if is_control else "4.4")):
        records = ["chrY 100 . A C . . . GT 0 1", "chrY 200 . A C,G . . . GT 0 2"]
        path = write_vcf(directory / "input.vcf", [f"{name}0", f"{name}1"], records, [], ["chrY"])
        path.write_text(path.read_text().replace("VCFv4.2", f"VCFv{version}"))
        cluster.ingest_batch(name, path)

    def import_genotypes(suffix, *options):
        cluster.run_command("view", "-o", directory / f"query.{suffix}")
        prefix = directory / "imported"
        run_program("plink2", *options, "--memory", 640, "--export", "vcf", "--out", prefix)
        lines = prefix.with_suffix(".vcf").read_text().splitlines()
        return [line.split("\t")[9:] for line in lines if not line.startswith("#")]

    pgen = import_genotypes("pgen", "--pfile", directory / "query")
    bcf = import_genotypes("bcf", "--bcf", directory / "query.bcf", "--vcf-half-call", "missing")
    return pgen != bcf, f"plink2 has the genotypes {pgen=} and {bcf=}"


run_reproducer(check_promise)
