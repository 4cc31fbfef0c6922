"""Calls and counts as Arrow record batches, and the options that they share with read()."""

import pyarrow as pa
import pytest

import fidelis
from harness.literal_batches import COMMON_KEYS, LiteralBatches
from harness.masked_cohort import BATCH_OPTIONS, SAMPLES, Filters, MaskedCohort

COHORT = MaskedCohort(seed=2)
FILTERS = Filters(min_gq=20, min_dp=10, max_af=0.05)
GROUPS = {"cases": SAMPLES[::2], "all": SAMPLES}


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    COHORT.ingest_batches(cluster, tmp_path_factory.mktemp("input"))
    return cluster


@pytest.fixture(scope="module")
def client(store):
    with fidelis.connect(store.config_path) as client:
        yield client


def format_value(value):
    if isinstance(value, list):
        return ",".join(map(format_value, value)) or "."
    return "." if value is None else str(value)


@pytest.mark.parametrize("filters", [Filters(), FILTERS])
def test_calls_equal_the_model(client, filters):
    reader = client.calls(fields="GT,AD,DP,GQ", batches=BATCH_OPTIONS, **vars(filters))
    rows = [list(map(format_value, row.values())) for row in reader.read_all().to_pylist()]
    assert sorted(rows) == COHORT.list_calls(SAMPLES, filters)


def test_counts_equal_the_model(client, tmp_path):
    path = tmp_path / "groups.csv"
    path.write_text("".join(f"{name},{group}\n" for group in GROUPS for name in GROUPS[group]))
    table = client.scan_counts(carriers=True, groups=path, **vars(FILTERS)).read_all()
    expected_rows = [
        COHORT.count_allele(*allele, samples, FILTERS) | {"GROUP": group}
        for allele in COHORT.list_alleles(SAMPLES, FILTERS)
        for group, samples in GROUPS.items()
    ]
    rows = sorted(table.to_pylist(), key=lambda row: (row["POS"], row["ALT"]))
    for row, expected in zip(rows, expected_rows, strict=True):
        assert row.pop("AF") == pytest.approx(float(expected.pop("AF")), rel=1e-5)
        assert {name: format_value(value) for name, value in row.items()} == expected
    arrays = client.count(carriers=True, groups=GROUPS, **vars(FILTERS))
    assert list(arrays) == table.column_names
    for name in ("AC", "AN", "GROUP"):
        assert arrays[name].tolist() == table[name].to_pylist()
    calls = client.read(samples=SAMPLES, split_alleles=True, **vars(FILTERS))["call_genotype"]
    assert (calls >= 0).sum(axis=(1, 2)).tolist() == arrays["AN"][1::2].tolist()


def test_empty_results_keep_their_schema(client):
    for method, options in ((client.calls, {}), (client.scan_counts, {"carriers": True})):
        table = method("chr1:1", SAMPLES, **options).read_all()
        assert table.num_rows == 0
        assert table.schema == method("chr1", SAMPLES, **options).read_next_batch().schema


def test_dropped_reader_leaves_the_client_usable(client):
    expected = client.calls(samples=SAMPLES).read_all()
    first_batch = client.calls(samples=SAMPLES, memory_limit_bytes=1).read_next_batch()
    assert 0 < first_batch.num_rows < 50
    assert client.calls(samples=SAMPLES, memory_limit_bytes=1 << 20).read_all() == expected


def test_types_hold_the_values_of_all_batches(store, client, tmp_path):
    batches = LiteralBatches(store, tmp_path)
    keys = [*COMMON_KEYS, "FORMAT X 1 Float", "FORMAT Y 1 String", "FORMAT POS 1 Integer"]
    batches.add_batch(["chr2:10 A G . . GT:X:Y:POS 0|1:3:-4:-1 1:.:.:."], keys=keys)
    keys = [*COMMON_KEYS, "FORMAT X . Float", "FORMAT Y 1 String"]
    batches.add_batch(["chr2:20 A G . . GT:X:Y ./1:.,0.5:text"], keys=keys)
    table = client.calls(batches=batches.names).read_all()
    assert table.schema.types[5:] == [pa.string(), pa.list_(pa.float32()), pa.string(), pa.int32()]
    assert table.select(range(5, 9)).to_pydict() == {
        "GT": ["0|1", "1", "./1"],
        "X": [[3], None, [None, 0.5]],
        "Y": ["-4", None, "text"],
        "FORMAT/POS": [-1, None, None],
    }
    with pytest.warns(UserWarning, match="no AF"):
        assert client.scan_counts(batches=batches.names).read_all()["AF"].null_count == 2
    with pytest.raises(fidelis.FidelisError, match="--unlisted"):
        client.calls(batches=batches.names, max_af=0.1).read_all()


@pytest.mark.parametrize(
    "options", [{"min_gq": -1}, {"max_af": 2}, {"groups": {"cases": []}}, {"groups": {}}]
)
def test_bad_options_are_refused(client, options):
    with pytest.raises(fidelis.InvalidArgumentError):
        client.scan_counts(**options)
