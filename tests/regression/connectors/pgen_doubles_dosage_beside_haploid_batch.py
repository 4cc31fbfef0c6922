"""PGEN doubles the diploid DS of a batch without GT if the other selected batch is haploid there.

In the control the other batch's call is diploid.
"""

from common import define_key, run_reproducer, write_vcf

from harness import run_program


def check_promise(cluster, directory, is_control):
    header_lines = [define_key("FORMAT", "DS", "A", "Float")]
    for name, cells in (("a", "DS 1"), ("b", "GT:DS 0/0:0" if is_control else "GT:DS 0:0")):
        records = [f"chr1 100 . A G . . . {cells}"]
        cluster.ingest_batch(name, write_vcf(directory / "in.vcf", [name], records, header_lines))
    dosages = []
    for names in ("a", "a,b"):
        cluster.run_command("view", "-s", names, "--fields=GT,DS", "-o", directory / "out.pgen")
        run_program(
            *("plink2", "--threads", 1, "--memory", 700, "--pfile", directory / "out"),
            *("--export", "vcf", "vcf-dosage=DS-force", "--out", directory / "out"),
        )
        dosages.append((directory / "out.vcf").read_text().splitlines()[-1].split("\t")[9])
    return dosages[0] != dosages[1], f"sample a is {dosages[0]} alone, and {dosages[1]} beside b"


run_reproducer(check_promise)
