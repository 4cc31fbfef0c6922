"""`withdraw -S` guesses nothing: it erases exactly the listed samples, or nobody."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.small_vcf import write_small_vcf

SAMPLES = [f"{prefix}{number}" for prefix in "PRT" for number in range(1, 8)]


@pytest.fixture(scope="module")
def store(shared_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "a.vcf"
    shared_cluster.ingest_batch("a", write_small_vcf(path, SAMPLES, site_count=1))
    return shared_cluster


def list_samples(store):
    return set(store.run_command("samples").stdout.split())


def assert_refusal(store, cause, source, **options):
    samples = list_samples(store)
    result = store.run_command("withdraw", "--yes", "-S", source, check=False, **options)
    assert list_samples(store) == samples
    assert result.returncode == 1
    assert cause in result.stderr


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("list.fam", "P1\tP1_mother\t0\t0\t2\t-9\n"),
        ("list.txt", "P2\tP2_mother\n"),
        ("list.csv", "P3,P3_mother\n"),
        ("list.txt", "0\tP4\nP4\tP4_mother\n"),
        ("list.txt", '"sample"\t"twin"\n"P5_twin"\t"P5"\t5\n'),
    ],
)
def test_unnamed_column_is_not_withdrawn(store, tmp_path, name, text):
    """Regression test for L68. The listed relative is not stored, and the other name is."""
    (tmp_path / name).write_text(text)
    assert_refusal(store, "the samples' column is ambiguous", tmp_path / name)


@pytest.mark.parametrize(
    "text",
    [
        "relatives,sample_id,comment\n,T1,by letter\nT2,T3,T4,\n",
        "relatives,sample_id,comment\nT2,T5,T4,\n",
        "relatives\tsample_id\tcomment\nT2\tT6\tT4\t\n",
        "relatives,sample_id\nT2,T7,\n",
        "sample_id,twin\nT2\n",
    ],
)
def test_shifted_row_withdraws_nobody(store, tmp_path, text):
    """Regression test for L69. A cell has an unquoted separator, or is missing."""
    (tmp_path / "list.csv").write_text(text)
    assert_refusal(store, "the row has", tmp_path / "list.csv")


def test_unterminated_list_withdraws_nobody(store, tmp_path):
    """Regression test for L70. The last name is cut from P72, which was never stored."""
    (tmp_path / "list.txt").write_text("P6\nP7")
    assert_refusal(store, "may be truncated", tmp_path / "list.txt")


def test_pipe_withdraws_nobody(store, tmp_path):
    """Regression test for S76. The producer fails after its first line. Stdin may be a file."""
    with subprocess.Popen(["sh", "-c", "echo R5; exit 1"], stdout=subprocess.PIPE) as producer:
        assert_refusal(store, "is a pipe", "-", stdin=producer.stdout)
    (tmp_path / "list.txt").write_text("R6\n")
    with (tmp_path / "list.txt").open() as file:
        store.run_command("withdraw", "--yes", "-S", "-", stdin=file)
    assert "R6" not in list_samples(store)


def test_plink_list_can_be_repeated(store, tmp_path):
    """Regression test for L71. The repetition succeeds, and keeps a later sample named 0."""
    texts = {"R1": "0\tR1\n", "R2": "R2 R2\n", "R3": "0 R3 0 0 1 -9\n", "R4": "R4\tR4\n"}
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
        store.run_command("withdraw", "--yes", "-S", tmp_path / name)
    store.ingest_batch("b", write_small_vcf(tmp_path / "b.vcf", ["0"], site_count=1))
    samples = list_samples(store)
    assert "0" in samples and samples.isdisjoint(texts)
    for name in texts:
        result = store.run_command("withdraw", "--yes", "-S", tmp_path / name)
        assert "Already withdrawn" in result.stderr
    assert list_samples(store) == samples


def test_guide_replaces_no_batch_by_its_carriers():
    """Regression test for L72. Such a filter also drops other samples' reference calls."""
    text = (Path(__file__).parents[2] / "docs/guide/freezes-and-withdrawal.md").read_text()
    assert not re.search(r"bcftools view[^`]* (-c|--min-ac)", text)
