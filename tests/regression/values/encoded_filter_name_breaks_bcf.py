"""BCF is unreadable if one batch has the FILTER QD<2 and another QD%3C2 (ANS21).

The latter is the name that the store's own BCF has. The control's batches both have QD<2.
"""

from common import run_reproducer, write_vcf

from harness import run_program


def check_promise(cluster, directory, is_control):
    for index, name in enumerate(["QD<2", "QD<2" if is_control else "QD%3C2"], start=1):
        records = [f"chr1 {index} . A G . {name} . GT 0/1"]
        lines = [f'##FILTER=<ID={name},Description="Low">']
        path = write_vcf(directory / "a.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"batch{index}", path)
    cluster.run_command("view", "-o", directory / "output.bcf")
    result = run_program("bcftools", "view", "-H", directory / "output.bcf", check=False)
    return result.returncode != 0, f"bcftools: exit_code={result.returncode} {result.stderr!r}"


run_reproducer(check_promise)
