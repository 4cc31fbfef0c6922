"""A weight of REF has the score of the joint call, whatever the other batches list at its site."""

import pytest

from harness.vcf_text import define_key, write_vcf

# POS, ID, REF, ALT and the calls. Batch b has the alleles of the joint call in separate records.
RECORDS = {
    "a": [
        "100 rs1 A G 0/1:50 0/0:50",
        "200 rs2 A G 0/1:50 0/0:50",
        "300 rs3 A G 0/0:50 0/0:50",
        "400 rs4 A G,T 0/1:50 0/2:50",
        "500 rs5 A G 0/1:50 0/0:50",
    ],
    "b": [
        "100 . A T 0/1:50 0/1:50 1/1:50 0/1:5 1:50",
        "100 . A C 0/0:50 0/1:50 ./.:50 0/0:50 0:50",
        "200 rs20 A T 1/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "300 rs30 A T 1/1:50 1/1:50 1/1:50 0/0:50 0/0:50",
        "400 . A G 0/1:50 0/1:50 ./.:50 0/0:50 0/0:50",
        "400 . A T 0/0:50 0/1:50 0/1:50 0/0:50 1/1:50",
        "500 . A T 0/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "500 . A T 0/1:50 1/1:50 0/0:50 0/0:50 0/0:50",
        "600 twice A G 0/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "600 twice A T 0/0:50 0/1:50 0/0:50 0/0:50 0/0:50",
    ],
}


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    for name, records in RECORDS.items():
        rows = [record.split() for record in records]
        lines = [" ".join(["chr1", *row[:4], ". . . GT:GQ", *row[4:]]) for row in rows]
        samples = [f"{name}{index}" for index in range(len(rows[0]) - 4)]
        path = tmp_path_factory.mktemp("input") / "batch.vcf"
        write_vcf(path, samples, lines, [define_key("FORMAT", "GQ", 1, "Integer")])
        cluster.ingest_batch(name, "--unlisted=reference", "--samples-per-tile=2", path)
    return cluster


@pytest.fixture
def compute_scores(store, tmp_path):
    def compute(text, *options):
        """Returns "SCORE_SUM/ALLELE_CT" of each sample, and stderr."""
        (tmp_path / "weights.txt").write_text(text)
        result = store.run_command(
            "score", "-H", "--weights", tmp_path / "weights.txt", *options, check=False
        )
        rows = map(str.split, result.stdout.splitlines())
        return " ".join(f"{float(row[2]):g}/{row[1]}" for row in rows), result.stderr

    return compute


def test_separate_records_of_another_batch_count_together(compute_scores):
    """Regression test for W198. A sample that is missing in either record has no call."""
    assert compute_scores("rs1 A 1\n") == ("1/2 2/2 1/2 0/2 0/0 1/2 0/2", "")
    assert compute_scores("rs1 A 1\n", "--min-gq=20")[0] == "1/2 2/2 1/2 0/2 0/0 0/0 0/2"
    assert compute_scores("rs1 A 1\n", "-sb3,b1")[0] == "1/2 0/2"
    assert compute_scores("rs1 A 1\n", "--batch=a")[0] == "1/2 2/2"
    assert compute_scores("rs1 A 1\nrs1 G 10\n")[0] == "11/2 2/2 1/2 0/2 0/0 1/2 0/2"
    assert compute_scores("rs4 A 1\n")[0] == "1/2 1/2 1/2 0/2 0/0 2/2 0/2"


def test_repeated_record_of_another_batch_counts_once(compute_scores):
    """Regression test for W198."""
    assert compute_scores("rs5 A 1\n")[0] == "1/2 2/2 1/2 0/2 2/2 2/2 2/2"


def test_id_of_two_separate_records_is_ambiguous(compute_scores):
    assert "match several variants" in compute_scores("twice A 1\n")[1]


def test_frequency_filter_tests_the_row_of_the_weight(compute_scores):
    """Regression test for W198. AC is 1 for rs2, 2 for rs20, 0 for rs3 and 6 for rs30."""
    unfiltered = compute_scores("rs2 A 1\n")[0]
    assert unfiltered == "1/2 2/2 0/2 2/2 2/2 2/2 2/2"
    assert compute_scores("rs2 A 1\n", "--max-ac=1") == (unfiltered, "")
    scores, stderr = compute_scores("rs2 A 1\nrs20 T 10\nrs3 A 100\n", "--min-ac=1", "--max-ac=1")
    assert scores == unfiltered and "2 variants fail the frequency filter" in stderr
    scores = compute_scores("rs3 A 1\nrs30 T 10\n", "--min-ac=1")[0]
    assert scores == compute_scores("rs30 T 10\n")[0] == "0/2 0/2 20/2 20/2 20/2 0/2 0/2"
    assert compute_scores("rs1 A 1\n", "--max-ac=1") == compute_scores("rs1 A 1\n")
