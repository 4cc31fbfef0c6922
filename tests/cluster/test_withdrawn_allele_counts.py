"""AC, AN and AF of a batch after a withdrawal."""

import re

import pytest

from harness import Cluster
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.raw_reader import SERVED, SITE_KIND, RawReader
from harness.servers import start_fast_erasure_cluster
from harness.vcf_text import (
    GENOTYPE_LINE,
    define_key,
    write_chr1_vcf,
    write_vcf,
    write_vcf_with_header,
)

pytestmark = pytest.mark.timeout(900)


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


def test_all_queries_keep_allele_counts(directory):
    """Regression test for W22. After one withdrawal, some queries of the whole batch lose AC, AN
    and AF permanently.

    docs/reference/withdrawal.md: a batch with a withdrawn sample returns "AC, AN, AF: Recomputed
    from the remaining samples", and maintenance "recomputes the stored AC, AN and AF".
    docs/reference/matrix.md: "A batch with LGT instead of GT is counted by LGT".

    After the erasure has completed, `view -G`, `view --fields DP`, and a plain `view` of a batch
    with LGT exit with 0, print no warning, and have none of these keys. In the control, the batches
    are ingested without the sample, and nothing is withdrawn.
    """
    info = EXPECTED_INFO if IS_CONTROL else "AC=3;AN=6;AF=0.5"
    genotypes = ["0/1", "0/0"] if IS_CONTROL else ["0/1", "0/0", "1/1"]
    violations = []
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        for batch, definitions, keys, suffix in (
            ("global", [GENOTYPE_LINE], "GT:DP", ":30"),
            ("local", LOCAL_DEFINITIONS, "LGT:LAA:DP", ":1:30"),
        ):
            names = [f"{batch}{index}" for index in range(len(genotypes))]
            cells = " ".join(genotype + suffix for genotype in genotypes)
            records = [f"chr1 10 . A C . . {info} {keys} {cells}"]
            cluster.ingest_batch(
                batch,
                write_vcf_with_header(directory / "a.vcf", HEADER + definitions, names, records),
            )
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "global2", "local2")
        cluster.wait_for_chunks(60)
        require_condition(
            cluster.get_status()["erasure"]["has_erased_cells"], "the erasure is pending"
        )
        for options in ("--batch global -G", "--batch global --fields DP", "--batch local"):
            result = cluster.run_command("view", "-H", *options.split())
            if (info := result.stdout.split()[7]) != EXPECTED_INFO:
                violations.append(
                    f"`view {options}` has {info=} expected={EXPECTED_INFO} "
                    f"stderr={result.stderr!r}"
                )
    assert not violations


SAMPLE_COUNT = 101


def read_frequency(cluster, *arguments):
    """Returns the AF of the last row, or None if it is undefined."""
    match = re.search(r"\bAF=(\d[\d.]*)", cluster.view_records(*arguments)[-1])
    return float(match[1]) if match else None


def test_recomputed_frequency_includes_length_blocks(directory, cluster):
    """Regression test for W63. A withdrawal gives a batch with FORMAT/LEN blocks a defined,
    inflated AF.

    The recomputed AN omits the samples inside their blocks, as it does in a view of a sample
    subset. docs/reference/matrix.md leaves the AF of such a stored row undefined.
    """
    keys = [
        define_key("FORMAT", "LEN", 1, "Integer"),
        define_key("INFO", "AC", "A", "Integer"),
        define_key("INFO", "AN", 1, "Integer"),
        define_key("INFO", "AF", "A", "Float"),
    ]
    records = [
        "chr1 90 . A <*> . . . GT:LEN 0/0:10" + " 0/0:50" * (SAMPLE_COUNT - 1),
        "chr1 100 . A G . . AC=1;AN=202;AF=0.005 GT 0/1" + " ." * (SAMPLE_COUNT - 1),
    ]
    names = [f"S{index}" for index in range(SAMPLE_COUNT)]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", names, records, keys))
    frequencies = {"whole batch": read_frequency(cluster)}
    if not IS_CONTROL:
        frequencies["-s ^S7"] = read_frequency(cluster, "-s", "^S7")
        cluster.run_command("withdraw", "--yes", "S7")
        frequencies["withdrawn"] = read_frequency(cluster)
        cluster.wait_for_chunks()
        frequencies["erased, -G"] = read_frequency(cluster, "-G")
    frequencies["split"] = read_frequency(cluster, "--split-alleles")
    has_bug = any(value and abs(value - 0.005) > 0.001 for value in frequencies.values())
    assert not has_bug, f"AF={frequencies}, expected 0.005 or undefined"


COUNT_TYPE = "Integer" if IS_CONTROL else "Float"
TEXT = f"""##fileformat=VCFv4.2
##contig=<ID=chr1>
##INFO=<ID=AC,Number=A,Type={COUNT_TYPE},Description="Allele count">
##INFO=<ID=AN,Number=1,Type={COUNT_TYPE},Description="Allele number">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB\tC
chr1\t100\t.\tA\tG\t.\t.\tAC=3;AN=6\tGT\t0/1\t1/1\t0/0
"""


def test_erasure_keeps_counts_of_other_type(directory):
    """Regression test for W23. A batch returns recomputed AC, AN and AF, and only a withdrawal
    changes a freeze.

    The batch declares AC and AN as Float. A freeze is scanned after a withdrawal, and again after
    the erasure. The control declares them as Integer.
    """
    with Cluster(directory / "cluster", 7) as cluster:
        (directory / "batch.vcf").write_text(TEXT)
        result = cluster.run_command(
            "ingest", "--batch", "batch", directory / "batch.vcf", check=False
        )
        if result.returncode != 0 and "AC" in result.stderr:
            return
        cluster.run_command("freeze", "create", "release")
        cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("withdraw", "--yes", "A")
        before = cluster.run_command("view", "-H", "--freeze", "release").stdout.split("\t")[7]
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks(timeout=60)
        after = cluster.run_command("view", "-H", "--freeze", "release").stdout.split("\t")[7]
    assert before == after, f"INFO is {before!r} before the erasure and {after!r} after it"


def test_nodes_hide_stored_site_columns(directory, cluster):
    """Regression test for S17. Until the erasure, a node sends any reader the site chunk with the
    stored AC.

    Only the client library hides it. In the control the erasure has rewritten that chunk.
    """
    header_lines = ['##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">']
    records = ["chr1 100 . A G . . AC=2 GT 1/1 0/0"]
    path = write_chr1_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, header_lines)
    cluster.ingest_batch("a", path, wait=True)
    reader = RawReader(cluster, "reader")
    site_chunk, grant = reader.plan_tile("kept", SITE_KIND)
    assert reader.read_page(site_chunk, grant) == SERVED
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if IS_CONTROL:
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
    error_code = reader.read_page(site_chunk, reader.plan_tile("kept", SITE_KIND)[1])
    assert error_code != SERVED, f"a read of the former site chunk has {error_code=}"
