"""open_dataset() gives the arrays of read(), from any process, and reads only what is computed."""

import gzip
import importlib
import multiprocessing
import pickle
import re

import numpy as np
import pytest

import fidelis
from fidelis import _native
from harness import Cohort
from harness.irregular_vcf import write_irregular_batch
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.split_cohort import SplitCohort

COHORT = Cohort(samples_per_batch=30, site_count=300)
GENERATED = {"batches": ["generated0", "generated1"]}
IRREGULAR = {"batches": ["irregular0", "irregular1"]}
CARRIERS = {"batches": ["carriers0", "carriers1"]}
BLOCKS = {"batches": ["blocks0", "blocks1"]}
# Deletions and blocks start before these regions, and between them.
GAPPED_REGIONS = [f"chr1:{start}-{start + 1}" for start in range(1_000_003, 1_000_400, 8)]


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    directory = tmp_path_factory.mktemp("input")
    split_cohort = SplitCohort(seed=1, batch_count=2)
    with fidelis.connect(cluster.config_path) as client:
        for index in range(2):
            client.ingest(f"generated{index}", COHORT.write_batch(directory, index, index=False))
            path = directory / "batch.vcf"
            samples = [f"irregular{index}-{sample}" for sample in range(5)]
            irregular_path = write_irregular_batch(directory / f"{index}.vcf.gz", samples, index)
            # The other batches give chr1 another length.
            path.write_bytes(
                gzip.decompress(irregular_path.read_bytes()).replace(b",length=5000", b"")
            )
            client.ingest(f"irregular{index}", path)
            for kind, unlisted in (("carriers", "reference"), ("blocks", None)):
                split_cohort.write_batch(path, index, kind, has_blocks=kind == "blocks")
                client.ingest(f"{kind}{index}", path, unlisted=unlisted)
    return cluster


@pytest.fixture
def client(store):
    with fidelis.connect(store.config_path, thread_count=2) as client:
        yield client


def assert_equal_arrays(dataset, expected):
    """A dataset may have more masks, and wider arrays whose extra values are absent."""
    assert {name for name in dataset if name not in expected} <= {f"{n}_mask" for n in expected}
    for name, values in expected.items():
        actual = dataset[name].values
        assert list(dataset[name].dims) == expected.dimensions[name], name
        if values.dtype == np.float32:
            actual, values = actual.view(np.uint32), values.view(np.uint32)
        width = values.shape[-1] if values.ndim > 1 else None
        np.testing.assert_array_equal(actual[..., :width], values, name)
        if width is not None and values.dtype != bool:
            assert set(actual[..., width:].flat) <= {-1, -2, "", ".", 0x7F800001, 0x7F800002}, name


@pytest.mark.filterwarnings("ignore:.*unlisted")
@pytest.mark.parametrize(
    "options",
    [
        GENERATED,
        GENERATED | {"merge_alleles": True, "min_gq": 30, "samples": "S0000040,S0000003"},
        GENERATED | {"split_alleles": True, "max_af": 0.05, "unlisted": "missing", "info": False},
        GENERATED | {"fields": "DP", "non_reference": True, "exclude_samples": ["S0000001"]},
        {"batches": "generated0", "fields": [], "samples": ["S0000001"]},
        GENERATED | {"fields": "GT", "info": ["AN"]},
        {"batches": "irregular0"},
        IRREGULAR | {"merge_alleles": True},
        CARRIERS | {"split_alleles": True, "regions": GAPPED_REGIONS},
        CARRIERS | {"merge_alleles": True, "regions": "chrY,chrX:50000100-"},
        BLOCKS | {"regions": GAPPED_REGIONS},
        BLOCKS | {"split_alleles": True},
        BLOCKS | {"regions": "chr1:1-100"},
    ],
    ids=lambda options: str(options)[:120],
)
def test_chunks_concatenate_to_the_arrays_of_read(client, options):
    expected = client.read(**options)
    row_count = len(expected["variant_position"])
    size = row_count // 7 + 1
    dataset = client.open_dataset(chunk_row_count=size, **options)
    assert set(dataset.chunksizes.get("variants", [])[:-1]) == ({size} if row_count else set())
    assert_equal_arrays(dataset.compute(), expected)


def test_chunk_boundary_may_lie_between_the_rows_of_one_position(client):
    options = CARRIERS | {"regions": "chr1:1000000-1000060", "split_alleles": True}
    expected = client.read(**options)
    assert len(set(expected["variant_position"])) < len(expected["variant_position"])
    assert_equal_arrays(client.open_dataset(chunk_row_count=1, **options).compute(), expected)


def test_selection_reads_only_its_chunks_and_fields(client, monkeypatch):
    dataset = client.open_dataset(chunk_row_count=50, batches="generated0")
    reads = []
    make_query, read_row_chunk = fidelis.chunk_reader.make_query, _native.read_row_chunk

    def record_query(connection, regions, samples, fields, options):
        reads.append((fields, options["info"]))
        return make_query(connection, regions, samples, fields, options)

    def record_regions(connection, query, regions, *arguments):
        reads.append(regions)
        return read_row_chunk(connection, query, regions, *arguments)

    positions = dataset["variant_position"].values
    monkeypatch.setattr(fidelis.chunk_reader, "make_query", record_query)
    monkeypatch.setattr(_native, "read_row_chunk", record_regions)
    for names, query in [
        (["call_DP"], (["DP"], False)),
        (["call_genotype", "call_genotype_mask"], (["GT"], False)),
        (["variant_allele", "variant_position"], ([], False)),
        (["variant_AC"], ([], ["AC"])),
    ]:
        reads.clear()
        dataset[names].isel(variants=slice(60, 70)).compute()
        assert reads == [query, {"chr17": [(positions[50] - 1, positions[99])]}]


def sum_depths(pickled_dataset):
    return int(pickle.loads(pickled_dataset)["call_DP"].sum().compute(scheduler="synchronous"))


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_child_process_reads_a_pickled_dataset(client, start_method):
    expected = client.read(fields="DP", batches="generated0")["call_DP"].sum()
    dataset = client.open_dataset(chunk_row_count=100, batches=iter(["generated0"]))
    client.close()
    pickled_dataset = pickle.dumps(dataset)
    assert sum_depths(pickled_dataset) == expected
    with multiprocessing.get_context(start_method).Pool(1) as pool:
        assert pool.apply(sum_depths, [pickled_dataset]) == expected


def test_withdrawal_of_a_selected_sample_or_batch_ends_the_dataset(client, tmp_path):
    def ingest_batch(samples):
        path = write_literal_batch(tmp_path / "batch.vcf", samples, ["chr2:9 A C . . GT 0/1 1/1"])
        client.ingest("family", path)

    def assert_refused(dataset):
        with pytest.raises(fidelis.ConflictError, match="open the dataset again"):
            dataset["call_genotype"].compute()

    ingest_batch(["mother", "child"])
    whole = client.open_dataset(batches="family")
    mother, child = (client.open_dataset("chr2:9", [name]) for name in ("mother", "child"))
    client.withdraw("child", confirm=True)
    assert_refused(whole)
    assert_refused(child)
    assert mother["call_genotype"].values.tolist() == [[[0, 1]]]

    client.withdraw(batch="family", confirm=True)
    assert_refused(whole)
    ingest_batch(["father", "sister"])
    assert_refused(whole)


def test_dataset_keeps_its_values_until_a_withdrawal_changes_them(cluster, tmp_path):
    client = fidelis.connect(cluster.config_path, thread_count=2)
    records = ["chr1:5 A C . DP=7 GT 0/1 1/1", "chr2:3 A C . DP=8 GT 0/0 0/1"]
    for name in ("pilot", "first", "second"):
        samples, keys = [f"{name}0", f"{name}1"], [*COMMON_KEYS, "INFO DP 1 Integer"]
        path = write_literal_batch(tmp_path / "batch.vcf", samples, records, keys)
        if name == "pilot":
            path.write_text(re.sub("chr(.)", lambda m: f"chr{3 - int(m[1])}", path.read_text()))
        client.ingest(name, path)
    queries = [
        {"samples": ["first0", "second0"]},
        {"exclude_samples": ["pilot0", "pilot1", "second1"]},
    ]
    datasets = [
        (client.open_dataset(chunk_row_count=row_count, **query), client.read(**query))
        for query in queries
        for row_count in (1, 2)
    ]

    # This changes the store's contig order.
    client.withdraw(batch="pilot", confirm=True)
    for dataset, expected in datasets:
        assert_equal_arrays(dataset, expected)

    # This hides INFO/DP in one of the two selected batches.
    client.withdraw("second1", confirm=True)
    for dataset, expected in datasets:
        assert np.array_equal(dataset["call_genotype"].values, expected["call_genotype"])
        with pytest.raises(fidelis.ConflictError, match="INFO/DP; open the dataset again"):
            dataset["variant_DP"].compute()


@pytest.mark.parametrize("options", [{"chunk_row_count": 0}, {"shard": (1, 2)}], ids=str)
def test_invalid_option_is_refused(client, options):
    with pytest.raises(fidelis.InvalidArgumentError):
        client.open_dataset(**options)


@pytest.fixture
def dask_client():
    import distributed

    options = {"n_workers": 2, "threads_per_worker": 1, "dashboard_address": None}
    with distributed.Client(host="127.0.0.1", **options) as dask_client:
        # sgkit's kernels take seconds to compile, so all three processes do it at once.
        for worker in dask_client.nthreads():
            distributed.fire_and_forget(
                dask_client.submit(compile_kernels, workers=worker, pure=False)
            )
        yield dask_client


def compile_kernels():
    importlib.import_module("sgkit.stats.aggregation_numba_fns")


def count_connections():
    return len(importlib.import_module("fidelis.chunk_reader")._connections)


def test_sgkit_counts_alleles_on_dask_workers_during_an_ingest_and_a_failure(
    store, client, dask_client, tmp_path
):
    import sgkit

    options = {"regions": "chr17", "fields": "GT", "unlisted": "missing", "merge_alleles": True}
    genotypes = client.read(**options)["call_genotype"]
    dataset = client.open_dataset(chunk_row_count=20, **options)
    counts = sgkit.count_variant_alleles(dataset, merge=False)["variant_allele_count"].data
    expected = [(genotypes == allele).sum(axis=(1, 2)) for allele in range(counts.shape[1])]
    new_batch = COHORT.write_batch(tmp_path, 2, index=False)

    before, during, after = np.array_split(np.arange(counts.numblocks[0]), 3)
    # Each worker connects before the failure.
    first_results = [
        dask_client.compute(counts.blocks[part], workers=worker).result()
        for part, worker in zip(np.array_split(before, 2), dask_client.nthreads(), strict=True)
    ]
    assert list(dask_client.run(count_connections).values()) == [1, 1]
    running = dask_client.compute(counts.blocks[during])
    client.ingest("generated2", new_batch)
    store.kill_machines(["machine-05"])
    results = [*first_results, running.result(), dask_client.compute(counts.blocks[after]).result()]
    store.start_cluster()

    np.testing.assert_array_equal(np.concatenate(results).T, expected)
    assert client.read(**options)["call_genotype"].shape[1] > genotypes.shape[1]
