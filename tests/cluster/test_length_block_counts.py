"""Counts of samples inside their FORMAT/LEN blocks."""

import pytest

from harness import Cluster
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


@pytest.mark.shares_cluster
def test_block_samples_count_in_an(directory, cluster):
    """Regression test for W49. Samples inside their FORMAT/LEN blocks leave AN where another sample
    of the batch has a record.

    Batch b has 9 samples in a block over 100-199, and one whose A>T at 150 is the trigger. Batch a
    has A>G there. As VCF 4.5 specifies, the 9 samples have no value in the record at 150. In the
    control that record is at 151.
    """
    position = 151 if IS_CONTROL else 150
    records = [
        f"chr1 100 . A <*> . . . GT:LEN 0/0:{position - 100}" + " 0/0:100" * 9,
        f"chr1 {position} . A T,<*> . . . GT:LEN 0/1:." + " .:." * 9,
    ]
    names = [f"b{index}" for index in range(10)]
    header_lines = [define_key("FORMAT", "LEN", 1, "Integer")]
    path = write_vcf(directory / "b.vcf", names, records, header_lines)
    path.write_text(path.read_text().replace("VCFv4.2", "VCFv4.5"))
    cluster.ingest_batch("b", path)
    path = write_vcf(directory / "a.vcf", ["a0"], ["chr1 150 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", "--unlisted=reference", path)
    rows = [line.split("\t") for line in cluster.run_command("count", "-H").stdout.splitlines()]
    counts = {row[3]: dict(zip(("AC", "AN", "AF"), row[4:7], strict=True)) for row in rows}
    assert counts["G"]["AN"] == "22", f"expected AN=22 for A>G; counts by ALT: {counts}"


KEYS = [*COMMON_KEYS, "FORMAT LEN 1 Integer"]
FIRST_RECORDS = ["10 A <*> . . GT:LEN . 0/0:500 0/0:500 . ."]
SECOND_RECORDS = ["110 A <*> . . GT:LEN . . . 0/0:50 .", "120 A G . . GT 0/1 . . . ."]


def test_count_is_independent_of_file_order(directory):
    """Regression test for W62. `count` equals `view --split-alleles`, for any order of a batch's
    files.

    FORMAT/LEN blocks reach from one file into the next, which is given first, as a glob gives
    shard10 before shard9. In the control the files ascend and have one contig.
    """
    paths = [
        write_literal_batch(directory / f"shard{index}.vcf", list("ABCDE"), records, KEYS)
        for index, records in ((9, FIRST_RECORDS), (10, SECOND_RECORDS))
    ]
    if not IS_CONTROL:
        paths.sort()
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", "--threads=2", *paths)
        view = cluster.run_command("view", "-H", "--split-alleles").stdout.split("\t")[7]
        count = cluster.run_command("count", "-H", check=False)
    if count.returncode != 0:
        pytest.fail(f"count has exit_code={count.returncode} {count.stderr}")
    actual = "AC={};AN={};AF={};".format(*count.stdout.split("\t")[4:7])
    is_correct = actual == "AC=1;AN=8;AF=0.125;" and view.startswith(actual)
    assert is_correct, f"chr1:120 has {actual} in count, and {view} in view"


def test_no_call_is_independent_of_other_block(directory, cluster):
    """Regression test for W73. A stored no-call is 0/0 in a split row while another sample's
    FORMAT/LEN block reaches the row.

    The erasure of that other sample then changes the remaining sample's GT and the row's AN. The
    no-call lies in no block of its own, but in the REF of a deletion at which it is called. In the
    control, no block reaches the row.
    """
    keys = [define_key("FORMAT", "LEN", 1, "Integer")]
    records = [
        f"chr1 90 . C <*> . . . GT:LEN 0/0:{10 if IS_CONTROL else 50} 0/0:10 0/0:10",
        "chr1 100 . ACGTACGT A,<*> . . . GT ./. 0/0 0/1",
        "chr1 103 . T G,<*> . . . GT ./. ./. 0/1",
    ]
    names = ["withdrawn", "uncalled", "carrier"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", names, records, keys))

    def read_call():
        options = ["-rchr1:103", "--samples=uncalled"]
        genotype = cluster.view_records("--split-alleles", *options)[-1].split("\t")[9]
        return genotype, cluster.run_command("count", *options).stdout.splitlines()[-1].split()[5]

    first_call = read_call()
    cluster.run_command("withdraw", "--yes", "withdrawn")
    cluster.wait_for_chunks()
    last_call = read_call()
    summary = f"GT and AN of a stored ./. are {first_call}, and {last_call} after the erasure"
    assert {first_call, last_call} == {("./.", "0")}, summary


@pytest.mark.shares_cluster
def test_non_reference_block_has_own_length(directory, cluster):
    """Regression test for W79. A sample's block with a <*> call ends at the greatest FORMAT/LEN of
    all samples, not at its own.

    The sample is then missing inside its next reference block. In the control, both samples have
    the same LEN.
    """
    keys = [define_key("FORMAT", "LEN", 1, "Integer"), '##FILTER=<ID=Low,Description="Low">']
    records = [
        f"chr1 100 . A <*> . Low . GT:LEN 0/1:10 0/0:{10 if IS_CONTROL else 90} ./.:.",
        "chr1 105 . A G,<*> . PASS . GT ./. ./. 0/1",
        "chr1 110 . A <*> . PASS . GT:LEN 0/0:50 ./.:. ./.:.",
        "chr1 120 . A G,<*> . PASS . GT ./. ./. 0/1",
    ]
    names = ["selected", "other", "carrier"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", names, records, keys))
    records = [f"chr1 {position} . A G . PASS . GT 0/1" for position in (107, 130)]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b"], records))
    answers = []
    for filters in ([], ["-fPASS"]):
        options = ["-H", "--samples=selected,b", "--unlisted=missing", *filters]
        calls = [row.split()[9] for row in cluster.view_records("--split-alleles", *options)]
        rows = cluster.run_command("count", *options).stdout.splitlines()
        answers.append(calls + [int(row.split()[5]) for row in rows])
    expected = ["./.", "./.", "0/0", "0/0", 0, 2, 2, 4]
    assert answers == [expected] * 2, f"GT and AN, without and with a filter: {answers}"
