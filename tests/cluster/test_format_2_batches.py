"""Batches that commit 727122b stored."""

import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from earlier_stores import reserve_fixed_ports, start_earlier_store

from harness import REPOSITORY_DIRECTORY, Cluster, run_program
from harness.batch_inputs import make_sample_names
from harness.deployment import end_servers, fetch_metrics
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.modes import IS_CONTROL
from harness.record_store import STORE_HEADER
from harness.small_vcf import write_small_vcf
from harness.stored_deployment import restore_deployment

pytestmark = pytest.mark.timeout(900)


def fill_aborted_store(store):
    cluster = store.cluster
    path = cluster.directory.parent / "batch.vcf"
    cluster.ingest_batch("kept", write_small_vcf(path, ["A", "B"]))
    cluster.ingest_batch("aborted", "--part=1/2", write_small_vcf(path, ["C", "D"]), wait=True)
    cluster.ingest_batch("aborted", "--abort")


def test_aborted_parts_allow_recovery(directory, exit_stack):
    """Regression test for D65. Parts that 727122b has aborted stop no later catalog recovery.

    After the upgrade, the disks of all 7 nodes are replaced, at most 3 between two `wait`s, and
    then etcd is lost. The control aborts with the present programs.
    """
    store = start_earlier_store(
        directory, exit_stack, "format-2/earlier_abort_stops_recovery", fill_aborted_store
    )
    cluster = store.cluster
    machines = cluster.get_machine_names()
    cluster.wait_for_chunks()
    expected_records = cluster.view_records()
    for first_index in range(0, len(machines), 3):
        names = machines[first_index : first_index + 3]
        end_servers(cluster, names, "node-*", signal.SIGTERM)
        for name in names:
            shutil.rmtree(cluster.get_machine_directory(name) / "chunks")
        cluster.start_cluster()
        cluster.wait_for_chunks()

    cluster.stop_cluster()
    for name in machines:
        shutil.rmtree(cluster.get_machine_directory(name) / "etcd")
    cluster.start_cluster("--no-wait")
    result = cluster.run_command("admin", "recover-catalog", "--timeout=60", check=False)
    if result.returncode != 0:
        assert 'batch "aborted"' in result.stderr, result.stderr
        pytest.fail(result.stderr.strip())
    assert cluster.view_records() == expected_records
    assert not cluster.get_status()["uncommitted_batches"]


def fill_erased_store(store):
    length_line = '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">\n'
    records = [
        "chr1 100 . A <*> . . . GT:LEN 0/0:900 0/0:20 0/0:20",
        "chr1 500 . A G . . . GT:DP 0/1:7 0/1:. 0/0:.",
    ]
    store.ingest_records("blocks", ["S0", "S1", "S2"], records, header=STORE_HEADER + length_line)
    store.cluster.run_command("withdraw", "--yes", "S0")


def test_earlier_erasure_loses_spans_and_keys(directory, exit_stack):
    """Regression test for S15. An erasure of 727122b left the span and the FORMAT keys of the
    withdrawn sample.

    The control ingests and erases with the present programs.
    """
    store = start_earlier_store(
        directory, exit_stack, "format-2/earlier_erasure_left_spans_and_keys", fill_erased_store
    )

    def list_rows():
        rows = store.read_rows("view", "-sS1", "-rchr1:500")
        return [f"{row['POS']} {row['FORMAT']}" for row in rows]

    first_rows = list_rows()
    store.cluster.wait_for_chunks()
    violations = [str(rows) for rows in (first_rows, list_rows()) if rows != ["500 GT"]]
    assert not violations


LINES = [
    '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">\n',
    '##INFO=<ID=AF,Number=A,Type=Float,Description="Allele frequency">\n',
]


def fill_frequency_store(store):
    records = [
        "chr1 90 . A <*> . . . GT:LEN 0/0:10 0/0:50 0/0:50",
        "chr1 100 . A G . . AF=0.167 GT 0/1 . .",
        "chr1 200 . A G . . AF=0.167 GT 0/1 0/0 0/0",
    ]
    store.ingest_records(
        "blocks", ["S0", "S1", "S2"], records, header=STORE_HEADER + "".join(LINES)
    )
    store.cluster.run_command("withdraw", "--yes", "S2")


def test_earlier_erasure_frequency_is_not_inflated(directory, exit_stack):
    """Regression test for W63. An erasure of 727122b stored an AF without the samples inside their
    LEN blocks.

    The control ingests and erases with the present programs.
    """
    store = start_earlier_store(
        directory,
        exit_stack,
        "format-2/earlier_erasure_stored_inflated_frequency",
        fill_frequency_store,
    )
    actual = [row["INFO"] for row in store.read_rows("view", "-G")][1:]
    assert actual == ["AF=.", "AF=0.25"], f"the variants have {actual}"


def list_ingest_options(store, position):
    path = store.cluster.directory / f"{position}.bcf"
    return ["ingest", "--batch=parts", f"--part={position + 1}/2", path]


def fill_part_store(store):
    for position in (0, 1):
        rows = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT S0\n"
        rows += f"chr1 {position} . A G . . . GT 0/1\n"
        options = list_ingest_options(store, position)
        text = STORE_HEADER + rows.replace(" ", "\t")
        run_program("bcftools", "view", "--no-version", "-Ob", "-o", options[-1], input=text)
        store.cluster.run_command(*options)
    store.cluster.ingest_batch("parts", "--commit")


def test_part_repeat_beside_position_zero_is_accepted(directory, exit_stack):
    """Regression test for D40. An identical repeat of a BCF part of 727122b from POS 1 is refused
    if another part has POS 0.

    The control ingests with the present programs.
    """
    store = start_earlier_store(
        directory,
        exit_stack,
        "format-2/part_repeat_beside_position_zero_is_refused",
        fill_part_store,
    )
    results = [store.run_query(*list_ingest_options(store, position)) for position in (0, 1)]
    violations = [result.stderr.strip() for result in results if result.returncode != 0]
    assert not violations


SITES_BY_BATCH = {
    "short_end": "ACGT A . . END=100",
    "several_ends": "A <DEL>,<DUP> . . END=150,180",
    "lower_case": "A <del> . . SVLEN=-80",
}


def fill_page_end_store(store):
    for name, site in SITES_BY_BATCH.items():
        store.ingest_records(name, [name], [f"chr1 100 . {site} GT 0/1"])


def test_page_end_hides_no_record(directory, exit_stack):
    """Regression test for W29. In a batch of 727122b, a region beyond a site page's stored end
    misses a record.

    That version stored too short a span for an END inside REF, for several ENDs under Number=1, and
    for a lower-case allele with only SVLEN. The control ingests the batches with the present
    programs.
    """
    store = start_earlier_store(
        directory, exit_stack, "format-2/stored_page_end_hides_record", fill_page_end_store
    )
    violations = [
        f"-r chr1:102 misses the record 100 {site}"
        for name, site in SITES_BY_BATCH.items()
        if not store.read_rows("view", "--batch", name, "-r", "chr1:102")
    ]
    assert not violations


def fill_unknown_ploidy_store(store):
    calls = ["0/1", "0/1", "./."] * 44_000 + ["1"] * 11_000
    records = [f"chr1 {1000 + index} . A G . . . GT {call}" for index, call in enumerate(calls)]
    store.ingest_records("mixed", ["M0"], records, "--unlisted=reference")
    store.ingest_records("other", ["S0"], ["chr1 500 . A G . . . GT 0/1"], "--unlisted=reference")


def test_unknown_ploidy_is_not_assumed(directory, exit_stack):
    """Regression test for W13. In a batch of 727122b, a sample of unknown ploidy is assumed to be
    0/0.

    11% of its calls are haploid, but they follow the 131,072 records that a query probes. That
    version counted its no-calls as diploid. The control ingests the batches with the present
    programs.
    """
    store = start_earlier_store(
        directory,
        exit_stack,
        "format-2/stored_ploidy_changes_after_probe",
        fill_unknown_ploidy_store,
    )
    (row,) = store.read_rows("view", "-r", "chr1:500")
    assert row["M0"] == "./.", "the sample is {M0}, with {INFO}".format(**row)


def fill_no_call_store(store):
    records = [f"chr1 {10 + i} . A G . . . GT {'./.' if i else '1'}" for i in range(20)]
    store.ingest_records("haploid", ["H0"], records, "--unlisted=reference")
    store.ingest_records("other", ["S0"], ["chr1 500 . A G . . . GT 0/1"], "--unlisted=reference")


def test_no_calls_do_not_decide_ploidy(directory, exit_stack):
    """Regression test for W13. In a batch of 727122b, a haploid sample whose no-calls are `./.` is
    assumed to be 0/0.

    That version counted the no-calls, and stored a ploidy of 2, which queries do not check. The
    control ingests the batches with the present programs.
    """
    store = start_earlier_store(
        directory, exit_stack, "format-2/stored_ploidy_of_no_calls_is_diploid", fill_no_call_store
    )
    (row,) = store.read_rows("view", "-r", "chr1:500")
    assert row["H0"] == "0", "the haploid sample is {H0}, with {INFO}".format(**row)


def fill_text_length_store(store):
    length_line = '##FORMAT=<ID=LEN,Number=1,Type=String,Description="Block length">\n'
    store.ingest_records("variants", ["carrier"], ["chr1 130 . A G . . . GT 0/1"])
    for name, info in (("length", "."), ("end", "END=149")):
        records = [f"chr1 100 . A <*> . . {info} GT:LEN 0/0:50 0/0:20"]
        store.ingest_records(
            name, [f"{name}0", f"{name}1"], records, header=STORE_HEADER + length_line
        )


def test_text_length_has_span_or_is_refused(directory, exit_stack):
    """Regression test for W78. 727122b stored no span for a FORMAT/LEN of Type String.

    A query that needs it gives the right answer, or names the batch and the remedy. The control
    ingests with the present programs.
    """
    store = start_earlier_store(
        directory, exit_stack, "format-2/stored_text_length_has_no_span", fill_text_length_store
    )
    violations = []
    for name in ("length", "end"):
        result = store.run_query("count", "-H", f"--batch=variants,{name}")
        is_refused = 'batch "length"' in result.stderr and "ingest it again" in result.stderr
        if not is_refused and result.stdout.split()[4:7] != ["1", "4", "0.25"]:
            violations.append(f"{name}: {result.stdout.split()[4:7]} {result.stderr}")
        if len(store.read_rows("view", f"--batch={name}")) != 1:
            violations.append(f"{name}: the export lacks its record")
    assert not violations


SAMPLE_NAMES = make_sample_names("A", 40)


def fill_unmeasured_store(store):
    # Random calls exceed the scan's read-ahead, and their period keeps the archive small.
    generator = random.Random(1)
    rows = [" ".join(generator.choices(["0/0", "0/1", "1/1"], k=39)) for _ in range(1024)]
    records = [
        f"chr1 {position} . A G . . . GT {'1' if position % 2 else '0/1'} {rows[position % 1024]}"
        for position in range(10, 200_000)
    ]
    store.ingest_records("a", SAMPLE_NAMES, records, "--unlisted=reference", "--extent-size=1")
    store.ingest_records("b", ["B"], ["chr1 5 . A G . . . GT 0/1"], "--unlisted=reference")
    store.cluster.wait_for_chunks()
    store.cluster.run_command("admin", "pause-maintenance")


def test_unmeasured_batch_allows_unrelated_query(directory, exit_stack):
    """Regression test for H72. Until the ploidies of a batch of 727122b are measured, a withdrawal
    fails other queries.

    Maintenance is paused across the upgrade. A query names A0, whose ploidy is unknown, while other
    samples of its batch are withdrawn. The control ingests the batches with the present programs.
    """
    store = start_earlier_store(
        directory,
        exit_stack,
        "format-2/unmeasured_batch_fails_unrelated_query",
        fill_unmeasured_store,
    )

    def withdraw_samples():
        for name in SAMPLE_NAMES[10:]:
            store.cluster.run_command("withdraw", "--yes", name)

    arguments = ["view", "-H", "--no-info", "-rchr1:5", "-sA0,B", "--memory-limit=128KiB"]
    expected = store.cluster.run_command(*arguments).stdout
    results = []
    with ThreadPoolExecutor(1) as executor:
        withdrawals = executor.submit(withdraw_samples)
        while not withdrawals.done():
            results.append(store.run_query(*arguments))
        withdrawals.result()
    errors = [result.stderr for result in results if result.returncode or result.stdout != expected]
    assert not errors, f"failure_count={len(errors)} query_count={len(results)} {errors[0]}"


def fill_withdrawal_store(store):
    for name, records in (
        ("a", ["100 A G . . GT 0/1 0/0"]),
        ("b", ["200 A G . . GT 0/1 0/0", "5000 C . . END=5060;RU=CGG GT 0/0 0/0"]),
    ):
        path = store.cluster.directory.with_name("input.vcf")
        keys = [*COMMON_KEYS, "INFO RU 1 String"]
        write_literal_batch(path, [f"{name}0", f"{name}1"], records, keys)
        store.cluster.ingest_batch(name, "--unlisted=reference", path)


def test_withdrawal_keeps_repeat_locus(directory, exit_stack):
    """Regression test for W72. A withdrawal cancels `--unlisted reference` for a batch of 727122b
    with a repeat.

    It hides INFO/RU, so the monomorphic locus counts as a reference block again. The control
    ingests the batches with the present programs.
    """
    store = start_earlier_store(
        directory, exit_stack, "format-2/withdrawal_hides_repeat_locus_key", fill_withdrawal_store
    )
    store.cluster.run_command("withdraw", "--yes", "b1")
    allele_count = store.cluster.run_command("count", "-H").stdout.split()[5]
    assert allele_count == "6", f"the first row has AN={allele_count}, expected 6"


ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/sparse_batch.tar.xz"
MAX_BYTE_RATIO = 3
TIMEOUT_SECONDS = 90


def count_sent_bytes(cluster):
    return sum(
        value
        for machine in cluster.get_machine_names()
        for name, value in fetch_metrics(cluster, machine, "node-0").items()
        if name.startswith("fidelis_node_sent_bytes_total")
    )


def measure_query_bytes(cluster, policy):
    start_bytes = count_sent_bytes(cluster)
    cluster.run_command("count", "-rchr1:2000000-2002000", f"--unlisted={policy}")
    return count_sent_bytes(cluster) - start_bytes


def compare_query_bytes(cluster, policy):
    """Repeats the queries, because maintenance reads the batch once after the upgrade."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        baseline = min(measure_query_bytes(cluster, "missing") for _ in range(3))
        actual = measure_query_bytes(cluster, policy)
        has_bug = not 0 < actual <= MAX_BYTE_RATIO * baseline
        if not has_bug or time.monotonic() > deadline:
            return has_bug, f"sent_bytes={actual:.0f} with {policy=}, and {baseline=:.0f}"
        time.sleep(1)


def test_gene_count_reads_only_its_region(directory, exit_stack):
    """Regression test for H70. Each `count` of 2 kb reads GT on the whole contig of an earlier
    batch with mostly no-calls.

    tests/fixtures/write_stored_sparse_batch.py wrote the store. The control assumes no genotypes.
    """
    exit_stack.enter_context(reserve_fixed_ports())
    restore_deployment(ARCHIVE_PATH, directory)
    with Cluster(directory) as cluster:
        is_violated, description = compare_query_bytes(
            cluster, "missing" if IS_CONTROL else "reference"
        )
        assert not is_violated, description
