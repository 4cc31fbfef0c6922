"""A data frame of variants, weights or samples has the rules of a file."""

import io
import itertools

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


@pytest.mark.shares_cluster
@pytest.mark.parametrize("first_name", ["ID1", "iid_2", "V1", "alice"])
def test_first_name_that_resembles_a_header_is_not_lost(cluster, tmp_path, first_name):
    """Regression test for L89 and D99."""
    names = [first_name, "second"]
    path = tmp_path / "a.vcf"
    write_vcf(path, [*names, "third"], ["chr1 100 . A G . . . GT 0/1 0/0 1/1"])
    cluster.ingest_batch("a", "--allow-reused-names", path)
    frame = pandas.read_csv(io.StringIO("\n".join(names)))
    with fidelis.connect(cluster.config_path, thread_count=1) as client:
        calls = [
            lambda samples: client.withdraw(samples, confirm=True),
            lambda samples: client.read(samples=samples),
            lambda samples: client.count(exclude_samples=samples),
            lambda samples: client.count(groups={"cases": samples}),
            lambda samples: client.open_dataset(samples=samples),
        ]
        for call, samples in itertools.product(calls, [frame, frame.iloc[:, 0]]):
            with pytest.raises(fidelis.InvalidArgumentError, match="header=None"):
                call(samples)
        assert client.list_samples() == [*names, "third"]

        for header in ("ID2", "participant"):
            samples = pandas.Series(names, name=header)
            assert client.read(exclude_samples=samples)["sample_id"].tolist() == ["third"]
            with pytest.raises(fidelis.InvalidArgumentError, match="header=None"):
                client.withdraw(samples, confirm=False)
        for header in (None, 0, "", "column_0", "column_1", "IID"):
            assert (
                client.withdraw(pandas.Series(names, name=header), confirm=False).sample_count == 2
            )


def test_index_and_unused_columns_change_nothing(client):
    """Regression test for D94."""
    frame = pandas.DataFrame({"variant_id": ["1:1000:G:C", None], "END": [1, None], "end": None})
    for variants in (frame.set_index("variant_id", drop=False), frame.rename_axis("variants")):
        assert client.count(variants=variants)["ALT"].tolist() == ["C"]
