"""Two FILTER names that both need an encoding get the same name in BCF (ANS21).

bcftools then stops at the first record of the second one. The control's encodings differ.
"""

from common import run_reproducer, write_vcf

from harness import run_program


def check_promise(cluster, directory, is_control):
    names = ["5<DP<9", "6%3CDP<9" if is_control else "5%3CDP<9"]
    records = [f"chr1 {index} . A G . {name} . GT 0/1" for index, name in enumerate(names, start=1)]
    lines = [f'##FILTER=<ID={name},Description="Low">' for name in names]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S"], records, lines))
    cluster.run_command("view", "-o", directory / "output.bcf")
    result = run_program("bcftools", "view", "-H", directory / "output.bcf", check=False)
    record_count = len(result.stdout.splitlines())
    return record_count != len(records), f"bcftools: {record_count=} of 2 {result.stderr!r}"


run_reproducer(check_promise)
