"""The tables with a row per sample equal those of the commands."""

import numpy as np
import pandas
import pytest

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.sample_sums import parse_sample_table


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    directory = tmp_path_factory.mktemp("batches")
    records = ["10 A G . . GT:DP 0/1:10 1/1:3", "20 C CT . . GT:DP 0/1:20 ./.:."]
    keys = [*COMMON_KEYS, "FORMAT DP 1 Integer"]
    cluster.ingest_batch("a", write_literal_batch(directory / "a.vcf", ["a1", "a2"], records, keys))
    cluster.ingest_batch("b", write_literal_batch(directory / "b.vcf", ["b1"], ["10 A G . . GT 1"]))
    return cluster


@pytest.fixture
def client(store):
    with fidelis.connect(store.config_path, thread_count=2) as client:
        yield client


def convert_table(arrays):
    return pandas.DataFrame(arrays).fillna(0).set_index("SAMPLE").to_dict("index")


def test_count_samples(store, client):
    table = client.count_samples(samples=["b1", "a1", "a2"], unlisted="reference")
    arguments = ["--per-sample", "-s", "b1,a1,a2", "--unlisted=reference"]
    assert convert_table(table) == parse_sample_table(store.run_command("count", *arguments).stdout)
    assert table["SAMPLE"].tolist() == ["b1", "a1", "a2"]
    assert table["MEAN_DP"].tolist() == [None, 15, 3]
    assert table["N_HET"].dtype == np.int64
    assert table.to_xarray().sizes == {"samples": 3}


def test_count_samples_warns_and_refuses(client):
    with pytest.warns(UserWarning, match="--unlisted reference"):
        assert client.count_samples()["N_MISSING"].tolist() == [0, 1, 1]
    assert client.count_samples("chr2")["N_CALLED"].tolist() == [0, 0, 0]
    with pytest.raises(TypeError, match="carriers"):
        client.count_samples(carriers=True)


def test_score(store, client, tmp_path):
    columns = {"id": ["1:10:A:G", "1:20:C:CT"], "effect_allele": ["A", "CT"], "beta": [0.1, 1e-5]}
    frame = pandas.DataFrame(columns)
    frame.to_csv(tmp_path / "weights.csv", index=False)
    arguments = ["--weights", tmp_path / "weights.csv", "--unlisted=reference"]
    expected = parse_sample_table(store.run_command("score", *arguments).stdout)
    assert expected["a1"] == {"ALLELE_CT": 4, "SCORE_SUM": 0.10001}
    for weights in (tmp_path / "weights.csv", frame, frame.set_index("id")):
        table = client.score(weights, unlisted="reference")
        assert convert_table(table) == expected
        assert table.stats["scored_weight_count"] == 2


def test_score_refuses(client):
    frame = pandas.DataFrame({"id": ["1:10:A:G", "rs1"], "a1": ["G", "T"], "weight": [1, 2]})
    with pytest.raises(fidelis.NotFoundError, match="rs1"):
        client.score(frame)
    table = client.score(frame, samples="a2", force_variants=True)
    assert (table["SCORE_SUM"].tolist(), table.stats["scored_weight_count"]) == ([2], 1)
    with pytest.raises(fidelis.InvalidArgumentError, match="dict"):
        client.score({"rs1": 1})
    with pytest.raises(TypeError, match="variants"):
        client.score(frame, variants="rs1")
