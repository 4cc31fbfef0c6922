"""ANS8: "Shards concatenate to the whole result", also after a withdrawal.

Two batches of a freeze declare their contigs in different orders, and the first is withdrawn.
With --control, it is not withdrawn.
"""

import itertools

from common import IS_CONTROL, run_reproducer

from harness import Cluster


def ingest_contigs(cluster, path, contigs):
    lines = ["##fileformat=VCFv4.2", *(f"##contig=<ID={contig}>" for contig in contigs)]
    lines.append('##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">')
    lines.append(f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{path.stem}")
    for contig in contigs:
        lines += [f"{contig}\t{index}00\t.\tA\tG\t.\t.\t.\tGT\t0/1" for index in range(1, 101)]
    path.write_text("\n".join(lines) + "\n")
    cluster.ingest_batch(path.stem, "--threads=2", path)


def list_contig_runs(rows):
    return [contig for contig, _ in itertools.groupby(row.split("\t")[0] for row in rows)]


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster:
        ingest_contigs(cluster, directory / "first.vcf", ["chr1", "chr10", "chr2"])
        ingest_contigs(cluster, directory / "second.vcf", ["chr1", "chr2", "chr10"])
        cluster.run_command("freeze", "create", "release")
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "--batch=first")
        expected = cluster.view_records("-H", "--freeze=release")
        rows = []
        for shard in ("1/2", "2/2"):
            rows += cluster.view_records("-H", "--freeze=release", f"--shard={shard}")
    if rows == expected:
        return []
    return [f"the shards have {list_contig_runs(rows)}, expected {list_contig_runs(expected)}"]


run_reproducer(check_promise)
