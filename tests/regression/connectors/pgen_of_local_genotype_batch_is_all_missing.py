"""PGEN of samples from one LGT batch has only missing calls, with exit code 0 and no warning.

The control also selects a sample of another batch, which gives the same samples their calls.
"""

from common import GENOTYPE_LINE, define_key, run_reproducer, write_vcf

from harness import run_program


def check_promise(cluster, directory, is_control):
    header_lines = [
        define_key("FORMAT", "LGT", 1, "String"),
        define_key("FORMAT", "LAA", ".", "Integer"),
    ]
    records = ["chr1 100 . A G . . . LGT:LAA 0/1:1 1/1:1"]
    path = write_vcf(directory / "a.vcf", ["a1", "a2"], records, header_lines)
    path.write_text(path.read_text().replace(GENOTYPE_LINE + "\n", ""))
    cluster.ingest_batch("a", path)
    records = ["chr1 100 . A G . . . GT 0/1"]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b1"], records))
    names = "a1,a2,b1" if is_control else "a1,a2"
    result = cluster.run_command("view", "-s", names, "-o", directory / "out.pgen", check=False)
    if result.returncode != 0:
        return False, f"refused: {result.stderr.strip()}"
    run_program(
        *("plink2", "--threads", 1, "--memory", 700, "--pfile", directory / "out"),
        *("--export", "vcf", "--out", directory / "out"),
    )
    calls = (directory / "out.vcf").read_text().splitlines()[-1].split("\t")[9:11]
    return calls != ["0/1", "1/1"], f"0/1 and 1/1 are exported as {calls}; stderr={result.stderr!r}"


run_reproducer(check_promise)
