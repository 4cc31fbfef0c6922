"""WDR6: after one withdrawal, some queries of the whole batch lose AC, AN and AF permanently.

docs/withdrawal.md: a batch with a withdrawn sample returns "AC, AN, AF: Recomputed from the
remaining samples", and maintenance "recomputes the stored AC, AN and AF". docs/matrix.md: "A batch
with LGT instead of GT is counted by LGT".

After the erasure has completed, `view -G`, `view --fields DP`, and a plain `view` of a batch with
LGT exit with 0, print no warning, and have none of these keys. With --control, the batches are
ingested without the sample, and nothing is withdrawn.
"""

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

HEADER = [
    "##contig=<ID=chr1,length=1000>",
    '##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">',
    '##INFO=<ID=AN,Number=1,Type=Integer,Description="Allele number">',
    '##INFO=<ID=AF,Number=A,Type=Float,Description="Allele frequency">',
    '##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">',
]
LOCAL_DEFINITIONS = [
    '##FORMAT=<ID=LGT,Number=1,Type=String,Description="Local genotype">',
    '##FORMAT=<ID=LAA,Number=.,Type=Integer,Description="Local alleles">',
]
EXPECTED_INFO = "AC=1;AN=4;AF=0.25"


def check_promise(directory, is_control):
    info = EXPECTED_INFO if is_control else "AC=3;AN=6;AF=0.5"
    genotypes = ["0/1", "0/0"] if is_control else ["0/1", "0/0", "1/1"]
    violations = []
    with start_cluster(directory / "cluster") as cluster:
        for batch, definitions, keys, suffix in (
            ("global", [GENOTYPE_DEFINITION], "GT:DP", ":30"),
            ("local", LOCAL_DEFINITIONS, "LGT:LAA:DP", ":1:30"),
        ):
            names = [f"{batch}{index}" for index in range(len(genotypes))]
            cells = " ".join(genotype + suffix for genotype in genotypes)
            records = [f"chr1 10 . A C . . {info} {keys} {cells}"]
            cluster.ingest_batch(
                batch, write_vcf(directory / "a.vcf", HEADER + definitions, names, records)
            )
        if not is_control:
            cluster.run_command("withdraw", "--yes", "global2", "local2")
        cluster.wait_for_chunks(60)
        require_condition(cluster.get_status()["erasure"]["is_complete"], "the erasure is pending")
        for options in ("--batch global -G", "--batch global --fields DP", "--batch local"):
            result = cluster.run_command("view", "-H", *options.split())
            if (info := result.stdout.split()[7]) != EXPECTED_INFO:
                violations.append(
                    f"`view {options}` has {info=} expected={EXPECTED_INFO} "
                    f"stderr={result.stderr!r}"
                )
    return violations


run_reproducer(check_promise, "every query has AC, AN and AF of the remaining samples")
