"""Freezes and shards keep their output across later batches and withdrawals."""

import hashlib
import itertools
import random

import pytest

from harness import Cluster, run_program
from harness.batch_inputs import ingest_with_header_lines
from harness.command_results import get_last_line
from harness.errors import TriggerError
from harness.modes import IS_CONTROL
from harness.servers import start_fast_erasure_cluster
from harness.small_vcf import write_small_vcf
from harness.vcf_text import GENOTYPE_LINE, write_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


HEADER = ["##contig=<ID=chrX,length=156040895>", GENOTYPE_LINE]
RECORDS = ["chrX 630000 . A C . . . GT 0/1 1/1"]


def test_freeze_query_succeeds_after_later_batch(directory):
    """Regression test for D2. A query of a freeze that has succeeded fails once a later batch is
    committed.

    docs/reference/data-management.md: "A scan of a freeze gives the same bytes after later batches.
    Only a withdrawal changes it." The gene annotation does not change here.

    Cases:
    - --gene: The gene has copies on chrX and chrY, and only the later batch declares chrY.
    - -S: The table has no header, and its second column names a sample of the later batch.

    In the control, the later batch has neither that contig nor that sample.
    """
    genes, table = directory / "genes.gff3", directory / "children_and_mothers.tsv"
    lines = [
        f"{contig}\t.\tgene\t624344\t659411\t.\t+\t.\tID={contig}.1;gene_name=SHOX\n"
        for contig in ("chrX", "chrY")
    ]
    genes.write_text("##gff-version 3\n" + "".join(lines))
    table.write_text("A1\tB1\n")
    later_header = HEADER if IS_CONTROL else [*HEADER, "##contig=<ID=chrY,length=57227415>"]
    later_samples = ["C1", "C2"] if IS_CONTROL else ["B1", "B2"]
    queries = [[command, "--gene", "SHOX"] for command in ("view", "count", "calls")]
    queries.append(["view", "-S", table.name])
    with start_fast_erasure_cluster(directory / "cluster") as cluster:

        def run_queries(check):
            return [
                cluster.run_command(*query, "--freeze", "release", cwd=directory, check=check)
                for query in queries
            ]

        cluster.ingest_batch(
            "first", write_vcf_with_header(directory / "a.vcf", HEADER, ["A1", "A2"], RECORDS)
        )
        cluster.run_command("genes", "import", genes)
        cluster.run_command("freeze", "create", "release")
        expected_results = run_queries(check=True)
        later = write_vcf_with_header(directory / "b.vcf", later_header, later_samples, RECORDS)
        cluster.ingest_batch("later", later)
        results = run_queries(check=False)
    violations = [
        f"`{' '.join(query)} --freeze release` changed after a later batch: "
        f"exit_code={result.returncode} {result.stderr.strip()[:80]}"
        for query, expected, result in zip(queries, expected_results, results, strict=False)
        if result.returncode != 0 or result.stdout != expected.stdout
    ]
    assert not violations


def test_freeze_accepts_table_after_later_batch(directory):
    """Regression test for D19. A scan of a freeze gives the same bytes after later batches.

    The `-S` table has each sample and its father, who is in a later batch. In the control, the
    later batch has another sample.
    """
    (directory / "samples.tsv").write_text("child\tfather\n")
    arguments = ("view", "--freeze=release", "-S", directory / "samples.tsv")
    later_path = write_small_vcf(directory / "later.vcf", ["other" if IS_CONTROL else "father"])
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", write_small_vcf(directory / "first.vcf", ["child"]))
        cluster.run_command("freeze", "create", "release")
        expected = cluster.run_command(*arguments).stdout
        cluster.ingest_batch("later", later_path)
        result = cluster.run_command(*arguments, check=False)
    assert result.stdout == expected, get_last_line(result.stderr)


RUN_COUNT = 12


def test_compressed_freeze_export_is_reproducible(directory, cluster):
    """Regression test for D38. One command exports a freeze of two batches to another BCF file in
    each run.

    docs/reference/data-management.md promises the same bytes. Only the BGZF blocks differ, and the
    records are equal. The control writes uncompressed BCF.
    """
    generator = random.Random(1)
    for batch in ("a", "b"):
        records = (
            f"chr1 {position} . A C . . . GT " + " ".join(generator.choices(["0/0", "0/1"], k=50))
            for position in sorted(generator.sample(range(1, 500_000), 60_000))
        )
        names = [f"{batch}{index}" for index in range(50)]
        path = write_vcf(directory / f"{batch}.vcf", names, records)
        cluster.ingest_batch(batch, "--threads=2", "--unlisted=reference", path)
    cluster.wait_for_chunks()
    cluster.run_command("freeze", "create", "release")
    output_path = directory / "export"
    options = ["--freeze=release", "--threads=4", "-Ou" if IS_CONTROL else "-Ob"]
    digests = set()
    for _ in range(RUN_COUNT):
        cluster.run_command("view", *options, "-o", output_path)
        digests.add(hashlib.sha256(output_path.read_bytes()).digest())
    assert len(digests) <= 1, f"{RUN_COUNT} exports have digest_count={len(digests)}"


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


def test_shard_order_survives_withdrawal(directory):
    """Regression test for W50. "Shards concatenate to the whole result", also after a withdrawal.

    Two batches of a freeze declare their contigs in different orders, and the first is withdrawn.
    In the control, it is not withdrawn.
    """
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
        return
    pytest.fail(f"the shards have {list_contig_runs(rows)}, expected {list_contig_runs(expected)}")


SHARD_COUNT = 3


def test_shard_order_survives_withdrawal_of_first_batch(directory, cluster):
    """Regression test for W50. Shards with equal digests concatenate to unsorted output after the
    first batch is withdrawn.

    That batch's header listed the contigs in another order. In the control it has the same order.
    """
    study_contigs = ["chr2", "chr10"]
    pilot_contigs = study_contigs if IS_CONTROL else sorted(study_contigs)
    for name, contigs in (("pilot", pilot_contigs), ("study", study_contigs)):
        records = [
            f"{contig} {position} . A G . PASS . GT 0/1"
            for contig in contigs
            for position in range(100, 3100, 100)
        ]
        path = write_vcf(directory / f"{name}.vcf", [name], records, contig_names=contigs)
        cluster.ingest_batch(name, path)
    cluster.run_command("freeze", "create", "f")
    cluster.run_command("withdraw", "--batch", "pilot", "--yes")
    paths = [directory / f"{index + 1}.bcf" for index in range(SHARD_COUNT)]
    digests = set()
    for path in paths:
        cluster.run_command("view", "--freeze=f", f"--shard={path.stem}/{SHARD_COUNT}", "-o", path)
        lines = run_program("bcftools", "view", "-h", path).stdout.splitlines()
        digests.update(line for line in lines if "snapshot_digest" in line)
    if len(digests) != 1:
        raise TriggerError(f"the shards have digests={digests}")
    joined_path = directory / "joined.bcf"
    run_program("bcftools", "concat", "--naive", "-o", joined_path, *paths)
    joined = run_program("bcftools", "view", "-H", joined_path).stdout.splitlines()
    order = [name for name, _ in itertools.groupby(line.split("\t")[0] for line in joined)]
    exit_code = run_program("bcftools", "index", joined_path, check=False).returncode
    has_bug = joined != cluster.view_records("--freeze=f")[1:]
    assert not has_bug, (
        f"contigs of the concatenation: {order}; bcftools index exits with {exit_code}"
    )


def test_shard_digest_covers_hidden_header_lines(directory):
    """Regression test for S7. Shards with equal digests differ after a withdrawal from outside
    their freeze.

    The digest omits the hidden header lines, so nothing tells the user to run the shards again, and
    the first shard's header, which `bcftools concat` keeps, names the withdrawn sample. The control
    withdraws nothing.
    """
    query = ["view", "-h", "--freeze=v1", "--shard=1/2"]
    with Cluster(directory / "cluster") as cluster:
        ingest_with_header_lines(cluster, "week1", ["NA1"], ["##PEDIGREE=<ID=NA1,Father=NA2>"])
        cluster.run_command("freeze", "create", "v1")
        ingest_with_header_lines(cluster, "week2", ["NA2", "NA3"], [])
        earlier_lines = set(cluster.run_command(*query).stdout.splitlines())
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "NA2")
        changed_lines = earlier_lines - set(cluster.run_command(*query).stdout.splitlines())
    has_new_digest = any("fidelis_snapshot_digest" in line for line in changed_lines)
    assert not changed_lines or has_new_digest, f"{changed_lines=} {has_new_digest=}"
