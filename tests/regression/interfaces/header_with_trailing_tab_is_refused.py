"""A table whose header ends with a tab is refused, although 727122b read it (ANS23).

The panel files of 1000 Genomes have such a header. Every named column has its cell, so the table
has one reading. The control has no trailing tab.
"""

from common import run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    records = ["chr1 100 . A C . . . GT 0/1 1/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1", "S2"], records))
    suffix = "" if is_control else "\t"
    path = directory / "table.tsv"
    failures = []
    for option, header, row in (
        ("-S", "FID\tIID\tage", "F1\tS1\t40"),
        ("--groups", "sample\tpop\tgroup", "S1\tGBR\tEUR"),
        ("-R", "SNP\tCHR\tBP", "rs1\tchr1\t100"),
    ):
        path.write_text(f"{header}{suffix}\n{row}\n")
        result = cluster.run_command("count", option, path, check=False)
        if result.returncode != 0:
            failures.append(f"{option}: {result.stderr.strip()}")
    return bool(failures), f"failure_count={len(failures)} {failures[:1]}"


run_reproducer(check_promise)
