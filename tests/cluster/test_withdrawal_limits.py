"""Withdrawals of many samples, and from large headers."""

import time

import pytest

from harness import Cluster
from harness.command_results import get_error, get_last_line, try_command
from harness.literal_batches import write_literal_batch
from harness.modes import IS_CONTROL
from harness.record_store import STORE_HEADER, RecordStore
from harness.servers import start_fast_erasure_cluster
from harness.vcf_text import GENOTYPE_LINE, write_short_contig_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


NAMES = [f"DONOR{index:07}" for index in range(20_000)]
# The same lookup takes under 1 s before the withdrawal.
MAX_LOOKUP_SECONDS = 10


def test_queries_succeed_after_large_withdrawal(directory):
    """Regression test for H9. After most samples of a batch are withdrawn, queries of the others
    time out.

    docs/reference/guarantees.md: "P1 to P5 hold for every other sample".

    The batch has 20,000 samples, each with a ##SAMPLE and a ##PEDIGREE line, and one record. Each
    coordinator searches every header line for every withdrawn name before it answers a query. In
    the control, 10 samples are withdrawn instead of 18,000.
    """
    header = ["##contig=<ID=chr1,length=1000>", GENOTYPE_LINE]
    for name in NAMES:
        header.append(
            f'##SAMPLE=<ID={name},Assay=WholeGenome,Disease=None,Description="DNA from blood">'
        )
        header.append(f"##PEDIGREE=<ID={name},Father={name}F,Mother={name}M>")
    path = write_vcf_with_header(
        directory / "a.vcf", header, NAMES, ["chr1 10 . A C . . . GT" + " 0/1" * len(NAMES)]
    )
    (directory / "withdrawn.txt").write_text(
        "\n".join(NAMES[: 10 if IS_CONTROL else 18_000]) + "\n"
    )
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", path, wait=True)
        cluster.run_command("withdraw", "--yes", "-S", directory / "withdrawn.txt")
        start_time = time.monotonic()
        result = cluster.run_command("view", "-H", "-s", NAMES[-1], check=False)
        elapsed_seconds = round(time.monotonic() - start_time, 1)
        cluster.kill_machines(cluster.get_machine_names())
    report = f"a lookup of one cell has exit_code={result.returncode} {elapsed_seconds=}"
    report += f" {result.stderr[:150]!r}"
    print(report)
    assert result.returncode == 0 and elapsed_seconds <= MAX_LOOKUP_SECONDS, report


def test_sample_of_annotated_batch_can_be_withdrawn(directory, cluster):
    """Regression test for S1. No sample of a batch that defines 3,000 INFO keys can be withdrawn.

    docs/reference/withdrawal.md lets an admin withdraw any sample, and docs/reference/input.md
    accepts a header of 256 MiB. `withdraw` exits with 1 and says "the request has succeeded", but
    the sample's cells are still returned. The control defines 100 keys.
    """
    store = RecordStore(cluster, directory)
    header = STORE_HEADER + "".join(
        f'##INFO=<ID=population_frequency_{index:04},Number=A,Type=Integer,Description="Annotation">\n'
        for index in range(100 if IS_CONTROL else 3000)
    )
    records = ["chr1 100 . A G . PASS . GT 0/1 0/1"]
    store.ingest_records("annotated", ["A0", "A1"], records, header=header)
    for _ in range(3):
        result = store.run_query("withdraw", "--yes", "A1")
    is_returned = "A1" in store.read_rows("view")[0]
    if result.returncode == 0 and not is_returned:
        return
    pytest.fail(
        f"the third `withdraw` exits with {result.returncode} and {result.stderr.strip()!r}; "
        f"view still returns the sample: {is_returned}"
    )


def test_batch_with_many_withdrawn_samples_can_be_withdrawn(directory, cluster):
    """Regression test for H33. A batch with 100,000 withdrawn samples can no longer be withdrawn.

    docs/internals/format/catalog.md allows about 250,000 withdrawn samples in a batch. `withdraw
    --batch` replaces each 3-byte index by an 8-byte hash, so its transaction exceeds etcd's 1.5 MiB
    from about 98,000 on. The control withdraws 90,000 samples first.
    """
    withdrawn_count = 90_000 if IS_CONTROL else 100_000
    names = [f"S{index:06}" for index in range(120_000)]
    record = "chr1 100 . A G . . . GT" + " 0/1" * len(names)
    cluster.ingest_batch("large", write_short_contig_vcf(directory / "large.vcf", names, [record]))
    list_path = directory / "withdrawn.txt"
    list_path.write_text("\n".join(names[:withdrawn_count]) + "\n")
    cluster.run_command("withdraw", "--yes", "-S", list_path)
    result = try_command(cluster, "withdraw", "--yes", "--batch", "large")
    sample_count = len(cluster.run_command("samples").stdout.split())
    assert result.returncode == 0 and sample_count == 0, (
        f"with withdrawn_count={withdrawn_count}, `withdraw --batch` had "
        f"exit_code={result.returncode}; visible sample_count={sample_count} {get_error(result)}"
    )


def test_sample_header_lines_do_not_time_out_scans(directory, cluster):
    """Regression test for H9. After a withdrawal from a batch with a ##SAMPLE line per sample, all
    scans time out.

    A coordinator compares every header line with every withdrawn name, inside the scan's request.
    With 150,000 samples of which 60,000 are withdrawn, that takes longer than the request's 30 s.
    Each coordinator repeats it after each withdrawal and restart. The control has no ##SAMPLE
    lines.
    """
    names = [f"S{index:06}" for index in range(150_000)]
    header_lines = [] if IS_CONTROL else [f"##SAMPLE=<ID={name},Assay=WGS>" for name in names]
    records = ["chr1 100 . A G . . . GT" + " 0/1" * len(names)]
    cluster.ingest_batch(
        "large", write_short_contig_vcf(directory / "large.vcf", names, records, header_lines)
    )
    query = ["view", "-H", "-s", names[-1]]
    expected = cluster.run_command(*query).stdout
    list_path = directory / "withdrawn.txt"
    list_path.write_text("\n".join(names[:60_000]) + "\n")
    cluster.run_command("withdraw", "--yes", "-S", list_path)
    start_time = time.monotonic()
    result = try_command(cluster, *query)
    elapsed_seconds = time.monotonic() - start_time
    cluster.kill_machines(cluster.get_machine_names())
    assert result.stdout == expected, (
        f"a scan of a remaining sample had exit_code={result.returncode} after "
        f"{elapsed_seconds:.0f} s {get_error(result)}"
    )


def test_repeated_withdrawal_fits_request_limit(directory, exit_stack):
    """Regression test for H89. Every sample of a batch that ingest accepts can be withdrawn.

    docs/internals/format/catalog.md limits a batch to 1,500,000 samples, "so that the withdrawal of
    all fits in etcd's 10 MiB per request". One sample is withdrawn after 1,200,000 others, or in
    the control together with them.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.run_command("admin", "pause-maintenance")
    names = [f"S{index}" for index in range(1_200_002)]
    records = ["100 A G . . GT" + " 0/1" * len(names)]
    cluster.ingest_batch("wide", write_literal_batch(directory / "wide.vcf", names, records))
    names_path = directory / "names.txt"
    names_path.write_text("\n".join(names[: -1 if IS_CONTROL else -2]) + "\n")
    cluster.run_command("withdraw", "--yes", "-S", names_path)
    result = cluster.run_command("withdraw", "--yes", names[-2], check=False)
    remaining_names = cluster.run_command("samples").stdout.split()
    assert remaining_names == names[-1:], f"{remaining_names=}: {get_last_line(result.stderr)}"
