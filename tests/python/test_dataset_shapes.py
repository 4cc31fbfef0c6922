"""A dataset's shapes do not depend on the cells of a withdrawn sample."""

import pytest
import xarray

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch

KEYS = [*COMMON_KEYS, "FORMAT PL G Integer", "FORMAT XF . Float", "FORMAT XP 2 Integer"]
KEPT_CELL = "0/1:1,0,2:0.5,1.5:."
WITHDRAWN_CELLS = {"narrow": "0:0,1:.:.", "wide": "0/1/1:1,2,0,3:1,2,3,4:5,6"}


@pytest.fixture(scope="module")
def client(start_module_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "batch.vcf"
    with fidelis.connect(start_module_cluster().config_path, thread_count=2) as client:
        client.ingest("other", write_literal_batch(path, ["other"], ["9 A G . . GT 0/1"], KEYS))
        for name, cell in WITHDRAWN_CELLS.items():
            records = [f"9 A C . . GT:PL:XF:XP {KEPT_CELL} {cell}"]
            client.ingest(name, write_literal_batch(path, [f"kept-{name}", name], records, KEYS))
            client.withdraw(name, confirm=True)
        yield client


@pytest.mark.parametrize("other_batches", [[], ["other"]])
@pytest.mark.parametrize("options", [{}, {"fields": "PL"}, {"merge_alleles": True}], ids=str)
def test_shapes_are_those_of_the_remaining_samples(client, other_batches, options):
    narrow, wide = (
        client.open_dataset(batches=[*other_batches, name], unlisted="missing", **options).compute()
        for name in WITHDRAWN_CELLS
    )
    assert narrow.drop_vars("sample_id").identical(wide.drop_vars("sample_id"))


def test_chunk_fails_where_a_withdrawal_changes_the_ploidy_of_absent_cells(client, tmp_path):
    for index in (1, 2):
        records = [f"{index}0 A C . . GT 1 0/1", "30 A C . . GT 0/1 0/1"]
        path = write_literal_batch(tmp_path / "a.vcf", [f"male{index}", f"female{index}"], records)
        client.ingest(f"week{index}", path, unlisted="missing")
    genotypes = client.open_dataset(samples="male1,male2", chunk_row_count=1)["call_genotype"]
    expected = genotypes.values.tolist()
    client.withdraw("female1", confirm=True)
    assert genotypes[1:].values.tolist() == expected[1:]
    with pytest.raises(fidelis.ConflictError, match="ploidy"):
        genotypes[0].compute()


def test_chunk_without_absent_cells_outlives_an_unselected_withdrawal(client, tmp_path):
    for name in ("left", "right"):
        samples = [f"{name}-{index}" for index in range(3)]
        records = [
            "50 A C . . GT 1 0/1 0",
            f"60 A C {'.' if name == 'left' else 'LowQual'} . GT 1 0/1 0",
        ]
        client.ingest(name, write_literal_batch(tmp_path / "a.vcf", samples, records))
    genotypes, filtered = (
        client.open_dataset(samples="left-0,right-0", apply_filters=filters)["call_genotype"]
        for filters in (None, ".")
    )
    expected = genotypes.values.tolist()
    client.withdraw("left-2", confirm=True)
    assert genotypes.values.tolist() == expected
    with pytest.raises(fidelis.ConflictError, match="ploidy"):
        filtered.compute()


def test_erasure_keeps_the_width_of_missing_vectors(cluster, tmp_path):
    keys = [*KEYS, "FORMAT XA A Float", "FORMAT XR R Float"]
    records = ["9 A C,G . . GT:PL:XA:XR:XP 0/1:.:.:.:. 0/2:.:.:.:."]
    cluster.ingest_batch("a", write_literal_batch(tmp_path / "a.vcf", ["A", "B"], records, keys))
    cluster.run_command("admin", "pause-maintenance")
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        client.withdraw("A", confirm=True)
        all_options = [{}, {"split_alleles": True}, {"merge_alleles": True}]
        pending = [client.open_dataset(**options).compute() for options in all_options]
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
        for options, expected in zip(all_options, pending, strict=True):
            dataset = client.open_dataset(**options).compute()
            assert dict(dataset.sizes) == dict(expected.sizes)
            assert dataset.identical(expected)


@pytest.mark.parametrize("batch_count", [1, 2])
@pytest.mark.parametrize("merges_alleles", [False, True])
def test_site_without_a_key_does_not_inflate_it(client, tmp_path, batch_count, merges_alleles):
    alternates = ",".join("A" + "C" * count for count in range(1, 400))
    names = [f"inflated-{batch_count}-{merges_alleles}-{index}" for index in range(batch_count)]
    for name, alternate in zip(names, "CG", strict=False):
        records = [f"1 A {alternate} . . GT:PL 0/1:1,0,2", f"20 A {alternates} . . GT 0/399"]
        client.ingest(name, write_literal_batch(tmp_path / "a.vcf", [name], records, KEYS))
    options = {"batches": names, "unlisted": "missing", "merge_alleles": merges_alleles}
    expected = client.read(**options)
    dataset = client.open_dataset(chunk_row_count=1, **options)
    for name in ("call_PL", "call_genotype"):
        assert dataset[name].shape == expected[name].shape
        assert dataset[name].values.tolist() == expected[name].tolist()


@pytest.mark.parametrize("option", ["split_alleles", "merge_alleles"])
@pytest.mark.parametrize("definition", ["XG G", "GL .", "LGL LG", "DP_mask G"])
def test_string_vectors_of_a_triploid_match_read(client, tmp_path, option, definition):
    key = definition.split()[0]
    keys = [*KEYS, "FORMAT DP 1 Integer", "FORMAT LAA . Integer", f"FORMAT {definition} String"]
    names = [f"triploid-{option}-{key}-{index}" for index in range(2)]
    for name, alternates in zip(names, ["C,G", "G,T"], strict=True):
        records = [f"1 A {alternates} . . GT:LAA:{key} 0/1/2:1,2:0,1,2,3,4,5,6,7,8,9"]
        client.ingest(name, write_literal_batch(tmp_path / "a.vcf", [name], records, keys))
    options = {"batches": names, "unlisted": "missing", option: True}
    name = "call_FORMAT_DP_mask" if key == "DP_mask" else f"call_{key}"
    expected = client.read(**options)[name].tolist()
    assert client.open_dataset(**options)[name].values.tolist() == expected


@pytest.mark.parametrize("cells", ["0/1:1,0,2 1:1,0", "0/1/1:. 1:1,0", "0/1/1:1,2,0,3 0/1:1,0,2"])
def test_measured_width_of_a_merged_row_matches_read(client, tmp_path, cells):
    alternates = ",".join("A" + "C" * count for count in range(1, 40))
    records = [f"1 A {alternates} . . GT 0/0/0/39 0/1", f"1 A AC . . GT:PL {cells}"]
    names = [f"{tmp_path.name}-{index}" for index in range(2)]
    for name, record in zip(names, records, strict=True):
        samples = [f"{name}-a", f"{name}-b"]
        client.ingest(name, write_literal_batch(tmp_path / "a.vcf", samples, [record], KEYS))
    options = {"batches": names, "unlisted": "missing", "merge_alleles": True}
    expected = client.read(**options)["call_PL"].tolist()
    assert client.open_dataset(**options)["call_PL"].values.tolist() == expected


def test_key_with_a_path_separator_survives_zarr(client, tmp_path):
    keys = [*KEYS, *(f"INFO {name} 1 Integer" for name in ("A/B", "A%2FB", "C\\D"))]
    records = ["1 A C . A/B=1;A%2FB=2;C\\D=3 GT 0/1"]
    client.ingest("slash", write_literal_batch(tmp_path / "a.vcf", ["slash"], records, keys))
    datasets = [client.read(batches="slash").to_xarray(), client.open_dataset(batches="slash")]
    for index, dataset in enumerate(datasets):
        dataset.to_zarr(tmp_path / f"{index}.zarr", zarr_format=2)
        restored = xarray.open_zarr(tmp_path / f"{index}.zarr")
        assert set(restored.variables) == set(dataset.variables)
        names = ("variant_A%2FB_", "variant_A%2FB", "variant_C%5CD")
        assert [restored[name].values.tolist() for name in names] == [[1], [2], [3]]
