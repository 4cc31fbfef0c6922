"""WDR7: header lines that name a withdrawn sample remain in the output of `view`.

docs/withdrawal.md: "Header lines that name a withdrawn sample, such as ##SAMPLE, ##PEDIGREE or a
command line, are hidden too."

Cases:
  other_batch  The line is in the header of another batch, as after `bcftools view -s` has split a
               joint call, or when a relative arrives in a later batch.
  definition   The name is in the Description of a FILTER line of the sample's own batch.
  delimiter    The name is in a SAMPLE line of its own batch, beside "/" or ".".
With --control, only the sample's own batch names it, in ##SAMPLE=<ID=NAME,...>.
"""

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

from harness import run_program

HEADER = ["##contig=<ID=chr1,length=1000>", GENOTYPE_DEFINITION]


def check_promise(directory, is_control):
    joint = write_vcf(
        directory / "joint.vcf",
        [
            *HEADER,
            '##SAMPLE=<ID=DONOR1,Sex=Male,Disease="Example disease">',
            "##PEDIGREE=<ID=DONOR3,Father=DONOR1,Mother=DONOR2>",
        ],
        ["DONOR1", "DONOR2", "DONOR3"],
        ["chr1 10 . A C . . . GT 0/1 0/0 0/1"],
    )
    own_lines = [
        "##FILTER=<ID=low_quality,Description=\"vc.getGenotype('DONOR4').getGQ() < 20\">",
        '##SAMPLE=<ID=NORMAL,File="/data/DONOR5.bam",Description="Blood of DONOR5.">',
    ]
    if is_control:
        own_lines = ["##SAMPLE=<ID=DONOR4,Sex=Male>", "##SAMPLE=<ID=DONOR5,Sex=Male>"]
    third = write_vcf(
        directory / "third.vcf",
        [*HEADER, *own_lines],
        ["DONOR4", "DONOR5", "DONOR6"],
        ["chr1 10 . A C . . . GT 0/1 0/0 0/1"],
    )
    sample_lists = ["DONOR1,DONOR2,DONOR3"] if is_control else ["DONOR1,DONOR2", "DONOR3"]
    cases = {"other_batch": "DONOR1", "definition": "DONOR4", "delimiter": "DONOR5"}
    with start_cluster(directory / "cluster") as cluster:
        for index, samples in enumerate(sample_lists):
            path = directory / f"split-{index}.bcf"
            run_program("bcftools", "view", "--no-version", "-s", samples, "-Ob", "-o", path, joint)
            cluster.ingest_batch(f"split-{index}", path)
        cluster.ingest_batch("third", third)
        cluster.run_command("withdraw", "--yes", "--keep-info", "none", *cases.values())
        cluster.wait_for_chunks(60)
        header = cluster.run_command("view", "-h").stdout.splitlines()
    require_condition(header[-1].endswith("DONOR2\tDONOR3\tDONOR6"), f"unexpected {header[-1]=}")
    return [
        f"case={case}: after the erasure of {name}, `view -h` has {line}"
        for case, name in cases.items()
        for line in header
        if name in line
    ]


run_reproducer(check_promise, "no header line names a withdrawn sample")
