"""A data frame of variants, weights or samples has the rules of a file."""

import io

import pandas
import pytest

import fidelis
from harness.vcf_text import define_key, write_vcf

RECORDS = [
    "chr1 100 . A <DEL> . . END=200 GT 0/1 0/0",
    "chr1 100 . A <DEL> . . END=500 GT 1/1 1/1",
    "chr1 1000 . G C,T . . . GT 0/1 0/2",
    "chr1 2000 . G G. . . . GT 0/1 0/0",
    "chr1 3000 . R A . . . GT 0/1 0/0",
]


@pytest.fixture(scope="module")
def client(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    path = tmp_path_factory.mktemp("input") / "a.vcf"
    write_vcf(path, ["S1", "S2"], RECORDS, [define_key("INFO", "END", 1, "Integer")])
    cluster.ingest_batch("a", path)
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        yield client


def test_frame_selects_its_own_rows(client):
    """Regression test for W145."""
    counts = pandas.DataFrame(client.count(carriers=True))
    singletons = counts[counts["AC"] == 1]
    assert client.count(variants=singletons)["END"].tolist() == [200, 1000, 1000, 2000, 3000]
    assert client.count(variants=client.count(carriers=True))["AC"].tolist() == list(counts["AC"])
    frame = pandas.DataFrame({"#CHROM": ["chr1"], "POS": [1000.0], "REF": "G", "ALT": "C,T"})
    assert client.count(variants=frame)["ALT"].tolist() == ["C", "T"]
    with pytest.raises(fidelis.InvalidArgumentError, match='variants, row 1: position ""'):
        client.count(variants=frame.assign(POS=None))


def test_frame_of_weights_has_no_comments(client):
    """Regression test for W132."""
    columns = {"locus": ["a\nb", "#2"], "chr": 1, "pos": 1000, "A1": ["C", "T"], "beta": [0.5, 2]}
    assert client.score(pandas.DataFrame(columns))["SCORE_SUM"].tolist() == [0.5, 2]


def test_first_name_is_not_lost_as_a_header(client):
    """Regression test for L89."""
    frame = pandas.read_csv(io.StringIO("S1\nS2\n"))
    for samples in (
        frame,
        frame.iloc[:, 0],
        *(frame.set_axis([name], axis=1) for name in ("anna", 1001)),
    ):
        with pytest.raises(fidelis.InvalidArgumentError, match="header=None"):
            client.withdraw(samples, confirm=False)
    for samples in (frame, frame.iloc[:, 0]):
        with pytest.raises(fidelis.InvalidArgumentError, match="header=None"):
            client.count(exclude_samples=samples)
    for options in ({"header": None}, {"names": ["Sample ID"]}):
        frame = pandas.read_csv(io.StringIO("S1\n"), **options)
        assert client.withdraw(frame, confirm=False).sample_count == 1


def test_index_and_unused_columns_change_nothing(client):
    """Regression test for D94."""
    frame = pandas.DataFrame({"variant_id": ["1:1000:G:C", None], "END": [1, None], "end": None})
    for variants in (frame.set_index("variant_id", drop=False), frame.rename_axis("variants")):
        assert client.count(variants=variants)["ALT"].tolist() == ["C"]
