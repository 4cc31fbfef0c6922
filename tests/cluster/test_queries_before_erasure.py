"""Queries of the remaining samples between a withdrawal and its erasure."""

import re
import subprocess
import time
import urllib.request

import numpy
import numpy as np
import pytest

from harness import Cluster
from harness.command_results import run_query
from harness.modes import IS_CONTROL
from harness.record_store import RecordStore, ingest_block_cohort
from harness.servers import start_fast_erasure_cluster
from harness.vcf_text import GENOTYPE_LINE, write_chr1_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


def test_format_column_omits_withdrawn_keys(directory):
    """Regression test for S16. The FORMAT column keeps keys for which only the withdrawn sample had
    a value.

    docs/reference/withdrawal.md: "Vector lengths, integer widths and ploidies in the output are
    those of the remaining samples"; each record's field widths remain only "on the servers".

    A joint caller adds PGT and PID to a record only where a sample has a phased variant. Both sites
    below have a remaining carrier, so the site list reveals nothing. But after the erasure, one
    record still has the keys without any value, which marks the withdrawn sample's variant. In the
    control, the values belong to a remaining sample.
    """
    header = [
        "##contig=<ID=chr1,length=1000>",
        GENOTYPE_LINE,
        '##FORMAT=<ID=PGT,Number=1,Type=String,Description="Phased genotype">',
        '##FORMAT=<ID=PID,Number=1,Type=String,Description="Phase group">',
    ]
    cells = "0/1:.:. 0/1:0|1:20_A_C" if IS_CONTROL else "0/1:0|1:20_A_C 0/1:.:."
    records = ["chr1 10 . A C . . . GT 0/0 0/1", f"chr1 20 . A C . . . GT:PGT:PID {cells}"]
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch(
            "first", write_vcf_with_header(directory / "a.vcf", header, ["A1", "A2"], records)
        )
        cluster.run_command("withdraw", "--yes", "A1", "--keep-info", "none")
        cluster.wait_for_chunks(60)
        rows = [record.split("\t") for record in cluster.view_records()[1:]]
    violations = [
        f"position={row[1]} has FORMAT={row[8]} although the remaining cell is {row[9]}"
        for row in rows
        if "PGT" in row[8] and "|" not in row[9]
    ]
    assert not violations


def test_subset_omits_withdrawn_keys(directory, cluster):
    """Regression test for S16. Until the erasure, a sample subset has a FORMAT key that only a
    withdrawn sample had.

    In the control the erasure has marked that key.
    """
    header_lines = ['##FORMAT=<ID=PS,Number=1,Type=Integer,Description="Phase set">']
    records = ["chr1 100 . A C . . . GT:PS 0|1:100 0/1:. 0/0:."]
    path = write_chr1_vcf(
        directory / "a.vcf", ["withdrawn", "kept", "other"], records, header_lines
    )
    cluster.ingest_batch("a", path)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if IS_CONTROL:
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
    keys = cluster.view_records("-s", "kept")[1].split("\t")[8]
    assert keys == "GT", f"the subset has FORMAT={keys}"


SAMPLES = [f"S{index}" for index in range(256)]
SITE_COUNT, WIDE_ALLELE_COUNT = 64, 61
# Three times the client's retry timeout.
TIMEOUT_SECONDS = 90


def make_record(position, generator):
    alternates = ",".join("A" + "CA" * count for count in range(1, WIDE_ALLELE_COUNT))
    likelihoods = generator.integers(
        0, 3000, (len(SAMPLES), WIDE_ALLELE_COUNT * (WIDE_ALLELE_COUNT + 1) // 2)
    )
    cells = " ".join("0/1:" + ",".join(map(str, values)) for values in likelihoods.tolist())
    return f"chr1 {position} . A {alternates} . . . GT:PL {cells}"


def test_wide_tile_is_readable(directory):
    """Regression test for H7. Until the erasure, a scan of the other samples hangs on a tile with
    wide records.

    docs/reference/guarantees.md: "P1 to P5 hold for every other sample while its cells are erased."

    A tile of 256 samples has 64 records with 61 alleles and PL. After one sample is withdrawn, only
    the nodes' tasks can read it, and one frame of their result exceeds the 32 MiB limit of a
    response. In the control, the query excludes that sample, which is not withdrawn.
    """
    header = [
        "##contig=<ID=chr1,length=100000>",
        GENOTYPE_LINE,
        '##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Likelihoods">',
    ]
    generator = numpy.random.default_rng(1)
    records = [make_record(1000 * (index + 1), generator) for index in range(SITE_COUNT)]
    path = write_vcf_with_header(directory / "input.vcf", header, SAMPLES, records)
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", "--samples-per-tile=256", "--threads=4", path, wait=True)
        cluster.run_command("admin", "pause-maintenance")
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", SAMPLES[0])
        start_time = time.monotonic()
        query = ("view", "-H", "--threads=4", "-s", f"^{SAMPLES[0]}")
        try:
            result = cluster.run_command(*query, check=False, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            pytest.fail(
                f"`view` still runs after {TIMEOUT_SECONDS} s: {error.stdout=} {error.stderr=}"[
                    :200
                ]
            )
        print(f"elapsed_seconds={time.monotonic() - start_time:.1f}")
    if result.returncode != 0 or result.stdout.count("\n") != SITE_COUNT:
        pytest.fail(f"`view` has exit_code={result.returncode}: {result.stderr[:200]!r}")


def test_count_request_fits_a_frame(directory, cluster):
    """Regression test for H8. `count` of other samples fails with "frame too large" while an
    erasure is pending.

    docs/reference/count.md: "So `count` succeeds whenever a scan does." 520 blocks overlap each of
    17,000 alleles, so one task exceeds the message limit of 64 MiB. Normally the client then
    decodes the pages, but a tile that holds a withdrawn sample is read only by tasks. Maintenance
    is paused to keep the erasure pending. The control withdraws nobody.
    """
    store = RecordStore(cluster, directory)
    ingest_block_cohort(store, has_staggered_blocks=True)
    store.cluster.run_command("admin", "pause-maintenance")
    if not IS_CONTROL:
        store.cluster.run_command("withdraw", "G1", "--yes")
    row_count = len(store.read_rows("view", "--split-alleles", "-s", "G0,V0", "--threads", 2))
    result = store.run_query("count", "-H", "-s", "G0,V0")
    if result.returncode == 0 and len(result.stdout.splitlines()) == row_count:
        return
    error_text = " ".join(result.stderr.split())[:220]
    pytest.fail(
        f"view returns {row_count} rows, but count exits with {result.returncode}: {error_text}"
    )


SAMPLE_COUNT = 256
BIALLELIC_SITE_COUNT = 24576
MULTIALLELIC_SITE_COUNT = 1500
QUERY = ("view", "--threads", 2, "-r", "chr6:1000000-2000000", "-s", "^S0", "--force-samples")


def write_input(path) -> None:
    allele_count = 12
    generator = np.random.default_rng(1)
    genotype_count = allele_count * (allele_count + 1) // 2
    long_cells = [
        f"0/{generator.integers(allele_count)}:" + ",".join(map(str, values))
        for values in generator.integers(2000, size=(20000, genotype_count)).tolist()
    ]
    short_cells = [f"0/0:0,{quality},{10 * quality}" for quality in range(30, 100)]
    alternates = ",".join("A" + "CA" * count for count in range(1, allele_count))
    with open(path, "w") as file:
        file.write(
            "##fileformat=VCFv4.2\n##contig=<ID=chr6>\n"
            '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
            '##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Likelihoods">\n'
            "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"
            + "\t".join(f"S{index}" for index in range(SAMPLE_COUNT))
            + "\n"
        )
        for first_position, site_count, alternate, cells in (
            (1, BIALLELIC_SITE_COUNT, "G", short_cells),
            (1_000_000, MULTIALLELIC_SITE_COUNT, alternates, long_cells),
        ):
            for index in range(site_count):
                row = "\t".join(
                    cells[choice]
                    for choice in generator.integers(len(cells), size=SAMPLE_COUNT).tolist()
                )
                file.write(
                    f"chr6\t{first_position + 30 * index}\t.\tA\t{alternate}"
                    f"\t.\t.\t.\tGT:PL\t{row}\n"
                )


def count_declined_tasks(cluster) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    task_count = 0
    for path in cluster.directory.glob("config/*/node-*.toml"):
        address = re.search(r"metrics_address = \W([\d.:]+)", path.read_text())[1]
        text = opener.open(f"http://{address}/metrics", timeout=10).read().decode()
        task_count += sum(
            map(int, re.findall(r'fidelis_node_tasks_total\{outcome="declined"\} (\d+)', text))
        )
    return task_count


def test_dense_region_is_readable(directory):
    """Regression test for H7. All other samples stay readable between a withdrawal and its erasure.

    A tile has many biallelic sites and one region of multiallelic sites with long PL vectors. After
    one sample is withdrawn, a scan of that region must return the other samples. No machine fails.
    The scan reads the sample-major chunk, because the batch has `--position-fields GT`. The control
    leaves out the withdrawal.
    """
    with Cluster(directory / "cluster", 7) as cluster:
        write_input(directory / "batch.vcf")
        # The default geometry of a large batch.
        options = ["--samples-per-tile", 256, "--extent-size", "1M"]
        options += ["--position-fields", "GT"]
        cluster.ingest_batch("batch", directory / "batch.vcf", "--threads", 3, *options, wait=True)
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        # The erasure also waits for a machine that is down, and for its turn among the stripes.
        cluster.run_command("admin", "pause-maintenance")
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "S0")
        result = run_query(cluster, *QUERY, timeout=60)
        declined_count = count_declined_tasks(cluster)
    assert (result.exit_code, result.digest) == (0, expected.digest), (
        f"exit_code={result.exit_code} after {result.seconds:.0f} s (before: "
        f"{expected.seconds:.1f} s) "
        f"declined_task_count={declined_count}"
    )
