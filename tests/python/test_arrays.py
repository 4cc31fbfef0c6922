"""The arrays of read() and scan(), against the text of `fidelis view` and `fidelis count`."""

import pickle

import numpy as np
import pytest

import fidelis
from harness import Cohort, read_bcftools_records, run_program
from harness.irregular_vcf import write_irregular_batch

FLOAT_SENTINELS = {0x7F800001: ".", 0x7F800002: ""}
INTEGER_SENTINELS = {-1: ".", -2: ""}


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    for index, sample_count in enumerate([70, 3]):
        names = [f"s{index}_{number}" for number in range(sample_count)]
        path = write_irregular_batch(tmp_path_factory.mktemp("input") / "x.vcf.gz", names, index)
        cluster.ingest_batch(f"batch{index}", "--samples-per-tile=16", path)
    return cluster


@pytest.fixture(scope="module")
def client(store):
    with fidelis.connect(store.config_path) as client:
        yield client


def format_values(values):
    """Returns the VCF texts of a cell's values, without the padding."""
    values = np.atleast_1d(values)
    if values.dtype == np.float32:
        pairs = zip(values, values.view(np.uint32), strict=True)
        texts = [FLOAT_SENTINELS.get(bits, f"{value:g}") for value, bits in pairs]
    else:
        texts = [INTEGER_SENTINELS.get(value, str(value)) for value in values.tolist()]
    return [text for text in texts if text]


def assert_values_equal(values, text):
    """`text` is None for an absent key, whose values may all be missing."""
    texts = format_values(values)
    assert set(texts) == {"."} if text in (None, ".") else texts == text.split(",")


def assert_site_equals(arrays, index, columns):
    contig, position, identifier, reference, alternates, quality, filters, info = columns
    assert arrays["contig_id"][arrays["variant_contig"][index]] == contig
    assert arrays["variant_position"][index] == int(position)
    assert arrays["variant_length"][index] == len(reference)
    assert arrays["variant_id"][index] == identifier
    assert arrays["variant_id_mask"][index] == (identifier == ".")
    assert_values_equal(arrays["variant_allele"][index], f"{reference},{alternates}")
    assert_values_equal(arrays["variant_quality"][index], quality)
    assert set(arrays["filter_id"][arrays["variant_filter"][index]]) == {*filters.split(";")} - {
        "."
    }
    pairs = dict(pair.partition("=")[::2] for pair in info.split(";"))
    assert arrays["variant_DB"][index] == ("DB" in pairs)
    for key in ("AC", "AN", "GENE"):
        assert_values_equal(arrays[f"variant_{key}"][index], pairs.get(key))


def assert_rows_equal(arrays, records):
    for index, record in zip(range(len(arrays["variant_position"])), records, strict=True):
        columns = record.split("\t")
        assert_site_equals(arrays, index, columns[:8])
        for sample, cell in enumerate(columns[9:]):
            values = dict(zip(columns[8].split(":"), cell.split(":"), strict=True))
            separator = "|" if arrays["call_genotype_phased"][index, sample] else "/"
            genotype = separator.join(format_values(arrays["call_genotype"][index, sample]))
            assert genotype == values["GT"]
            for key in ("AD", "DP", "PL", "DS", "FT"):
                assert_values_equal(arrays[f"call_{key}"][index, sample], values.get(key))
    assert np.array_equal(arrays["call_genotype_mask"], arrays["call_genotype"] < 0)


@pytest.mark.parametrize(
    ("options", "arguments"),
    [
        ({"regions": "chr1:1-600"}, ["-r", "chr1:1-600"]),
        ({"regions": ["chr2:1-400"], "merge_alleles": True}, ["-rchr2:1-400", "--merge-alleles"]),
        ({"samples": ["s1_2", "s0_69", "s0_1"]}, ["-s", "s1_2,s0_69,s0_1"]),
        ({"samples": "s0_5", "non_reference": True}, ["-s", "s0_5", "--non-reference"]),
        ({"samples": "s0_5"}, ["-s", "s0_5"]),
        ({"batches": "batch0", "regions": "chr1:1-600"}, ["--batch=batch0", "-rchr1:1-600"]),
        ({"batches": "batch1", "exclude_samples": ["s1_1"]}, ["--batch=batch1", "-s", "^s1_1"]),
    ],
)
def test_read_and_scan_equal_view(store, client, options, arguments):
    column_names, *records = store.view_records(*arguments)
    arrays = client.read(**options)
    assert list(arrays["sample_id"]) == column_names.split("\t")[9:]
    assert_rows_equal(arrays, records)
    for block in client.scan(**options):
        assert block.keys() == arrays.keys()
        row_count = len(block["variant_position"])
        assert_rows_equal(block, records[:row_count])
        del records[:row_count]
    assert not records


def test_dimensions_follow_vcf_zarr(client):
    dataset = client.read(batches=["batch1"]).to_xarray()
    assert dataset["call_genotype"].dims == ("variants", "samples", "ploidy")
    assert dataset["call_genotype"].dtype == np.int8
    assert dataset["call_genotype"].attrs["mixed_ploidy"]
    assert dataset["call_DP"].dims == ("variants", "samples")
    assert dataset["call_AD"].dims[2] == dataset["variant_allele"].dims[1] == "alleles"
    assert dataset["call_DS"].dims[2] == dataset["variant_AF"].dims[1] == "alt_alleles"
    assert dataset.sizes["genotypes"] == 6
    assert list(dataset["contig_length"]) == [5000] * 3


def test_fields_and_info_limit_the_arrays(client):
    arrays = client.read(fields=["DP"], info=False)
    assert [name for name in arrays if name.startswith("call_")] == ["call_DP"]
    assert "variant_DB" not in arrays
    arrays = client.read(fields=["DP"], info=["DB"])
    assert "variant_AF" not in arrays and "variant_GENE" not in arrays
    assert (arrays["variant_DB"] == client.read(fields=["DP"])["variant_DB"]).all()
    assert client.read(fields=[]).stats["bytes_read"]["sample_major"] == 0


def test_empty_result_has_every_array(client):
    arrays = client.read("chr1:4000-5000")
    assert arrays.keys() == client.read("chr1").keys()
    assert arrays["call_DP"].shape == (0, 73)
    assert not list(client.scan("chr1:4000-5000"))
    assert client.count("chr1:4000-5000", carriers=True).to_xarray().sizes == {"alleles": 0}


def test_count_equals_the_command(store, client):
    lines = store.run_command("count", "-r", "chr1", "--carriers").stdout[1:].splitlines()
    names, *rows = (line.split("\t") for line in lines)
    expected = dict(zip(names, zip(*rows, strict=True), strict=True))
    table = client.count("chr1", carriers=True)
    assert list(table) == names
    assert tuple(",".join(names) or "." for names in table.pop("CARRIERS")) == expected["CARRIERS"]
    frequencies = [np.nan if text == "." else float(text) for text in expected["AF"]]
    np.testing.assert_allclose(table.pop("AF"), frequencies, rtol=1e-5)
    for name, values in table.items():
        assert tuple(map(str, values)) == expected[name]


def test_export_equals_view(store, client, tmp_path):
    client.export(tmp_path / "x.bcf", "chr2", fields="GT,DP")
    records = read_bcftools_records(tmp_path / "x.bcf", has_computed_frequency=True)
    assert records == store.view_records("-rchr2", "--fields=GT,DP")


def test_export_writes_the_pgen_of_view(store, client, tmp_path):
    options = {"half_call": "missing", "allow_ploidy_conflicts": True, "no_version": True}
    client.export(tmp_path / "actual.pgen", "chr2", **options)
    flags = ["--half-call=missing", "--allow-ploidy-conflicts"]
    store.run_command("view", "-rchr2", *flags, "-o", tmp_path / "expected.pgen")
    for suffix in ("pgen", "pvar", "psam"):
        expected = (tmp_path / f"expected.{suffix}").read_bytes()
        assert (tmp_path / f"actual.{suffix}").read_bytes() == expected
    with pytest.raises(fidelis.InvalidArgumentError, match="only the fields GT and DS"):
        client.export(tmp_path / "actual.pgen", fields="DP")


def test_values_after_the_end_of_a_vector_are_padding(cluster, tmp_path):
    # Trimming leaves such values in a PL that is ".".
    path = Cohort(samples_per_batch=60, site_count=3000).write_batch(tmp_path)
    samples = ",".join(Cohort().get_sample_names()[:30])
    run_program("bcftools", "view", "-s", samples, "-a", "-c1", "-o", tmp_path / "x.bcf", path)
    cluster.ingest_batch("batch", tmp_path / "x.bcf")
    likelihoods = fidelis.connect(cluster.config_path).read(fields="PL")["call_PL"]
    missing_cells = likelihoods[likelihoods[:, :, 0] == -1]
    assert len(missing_cells) > 0 and np.all(missing_cells[:, 1:] == -2)


@pytest.mark.parametrize(
    "get_ids",
    [
        lambda arrays: arrays.get("variant_id"),
        lambda arrays: arrays.pop("variant_id"),
        lambda arrays: arrays.setdefault("variant_id"),
        lambda arrays: dict(arrays.items())["variant_id"],
        lambda arrays: dict(zip(arrays, arrays.values(), strict=True))["variant_id"],
        lambda arrays: dict(arrays.popitem() for _ in range(len(arrays)))["variant_id"],
        lambda arrays: dict(arrays)["variant_id"],
        lambda arrays: dict(**arrays)["variant_id"],
        lambda arrays: arrays.copy()["variant_id"],
        lambda arrays: ({} | arrays)["variant_id"],
        lambda arrays: (arrays | {})["variant_id"],
        lambda arrays: pickle.loads(pickle.dumps(arrays))["variant_id"],
    ],
)
def test_every_way_to_use_the_dictionary_gives_an_array(client, get_ids):
    expected = client.read("chr1", "s1_0")
    assert expected["variant_id"] is expected["variant_id"]
    ids = get_ids(client.read("chr1", "s1_0"))
    assert isinstance(ids, np.ndarray)
    assert list(ids) == list(expected["variant_id"])
    assert "Deferred" not in repr(expected)
