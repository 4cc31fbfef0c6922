"""WDR9: a query of a freeze that has succeeded fails once a later batch is committed.

docs/data-management.md: "A scan of a freeze gives the same bytes after later batches. Only a
withdrawal changes it." The gene annotation does not change here.

Cases:
  --gene  The gene has copies on chrX and chrY, and only the later batch declares chrY.
  -S      The table has no header, and its second column names a sample of the later batch.
With --control, the later batch has neither that contig nor that sample.
"""

from common import GENOTYPE_DEFINITION, run_reproducer, start_cluster, write_vcf

HEADER = ["##contig=<ID=chrX,length=156040895>", GENOTYPE_DEFINITION]
RECORDS = ["chrX 630000 . A C . . . GT 0/1 1/1"]


def check_promise(directory, is_control):
    genes, table = directory / "genes.gff3", directory / "children_and_mothers.tsv"
    lines = [
        f"{contig}\t.\tgene\t624344\t659411\t.\t+\t.\tID={contig}.1;gene_name=SHOX\n"
        for contig in ("chrX", "chrY")
    ]
    genes.write_text("##gff-version 3\n" + "".join(lines))
    table.write_text("A1\tB1\n")
    later_header = HEADER if is_control else [*HEADER, "##contig=<ID=chrY,length=57227415>"]
    later_samples = ["C1", "C2"] if is_control else ["B1", "B2"]
    queries = [[command, "--gene", "SHOX"] for command in ("view", "count", "calls")]
    queries.append(["view", "-S", table.name])
    with start_cluster(directory / "cluster") as cluster:

        def run_queries(check):
            return [
                cluster.run_command(*query, "--freeze", "release", cwd=directory, check=check)
                for query in queries
            ]

        cluster.ingest_batch("first", write_vcf(directory / "a.vcf", HEADER, ["A1", "A2"], RECORDS))
        cluster.run_command("genes", "import", genes)
        cluster.run_command("freeze", "create", "release")
        expected_results = run_queries(check=True)
        later = write_vcf(directory / "b.vcf", later_header, later_samples, RECORDS)
        cluster.ingest_batch("later", later)
        results = run_queries(check=False)
    return [
        f"`{' '.join(query)} --freeze release` changed after a later batch: "
        f"exit_code={result.returncode} {result.stderr.strip()[:80]}"
        for query, expected, result in zip(queries, expected_results, results, strict=False)
        if result.returncode != 0 or result.stdout != expected.stdout
    ]


run_reproducer(check_promise, "all queries of the freeze keep their bytes")
