"""open_dataset() returns what read() does."""

import numpy as np
import pytest
from earlier_stores import start_earlier_store

import fidelis
from harness import Cluster, run_program
from harness.literal_batches import write_literal_batch
from harness.modes import IS_CONTROL
from harness.vcf_text import GENOTYPE_LINE, define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


# The key definitions, the columns from INFO to the first cell, and whether alleles are split.
CASES = [
    (["FORMAT LAA . Integer", "FORMAT LAD . Integer"], ". GT:LAA:LAD 0/2:2:9,7", True),
    (["FORMAT PL G Integer"], ". GT:PL 0/1/2:9,8,7,6,5,0,3,2,1,4", True),
    (["INFO AC . Integer"], "AC=3,3 GT 1/2", False),
    (["INFO DP 1 Integer", "INFO DP_mask 1 Integer"], "DP=5;DP_mask=3 GT 1/2", False),
]
CONTROL_CASES = [
    (["FORMAT AD R Integer"], ". GT:AD 0/2:9,0,7", True),
    (["FORMAT PL G Integer"], ". GT:PL 1/2:9,8,7,6,0,5", True),
    (["INFO AC A Integer"], "AC=3,3 GT 1/2", False),
    (["INFO DP 1 Integer", "INFO DP_other 1 Integer"], "DP=5;DP_other=3 GT 1/2", False),
]


@pytest.mark.shares_cluster
def test_dataset_succeeds_where_read_does(directory, cluster):
    """Regression test for D4. open_dataset() returns what read().to_xarray() would.

    On an unchanged store, computing the dataset raises ConflictError where read() succeeds:
    1. Local alleles (DRAGEN's LAA and LAD) with split_alleles: a chunk reads LAD without LAA.

    2. A triploid PL with split_alleles: a chunk reads PL without GT.
    3. INFO/AC with Number=., as in VCF 4.0, for some of a batch's samples at a multi-allelic site.
    4. An INFO key that is renamed because another key's mask has its name.

    The control uses AD, a diploid PL, Number=A and a name without a collision.
    """
    client = fidelis.connect(cluster.config_path, thread_count=2)
    failures = []
    for number, (keys, columns, is_split) in enumerate(CONTROL_CASES if IS_CONTROL else CASES, 1):
        samples = [f"S{number}_{index}" for index in range(3)]
        record = f"chr1 100 . A G,T . . {columns}" + 2 * f" {columns.split()[-1]}"
        header_lines = [define_key(*key.split()) for key in keys]
        path = write_vcf(directory / f"{number}.vcf", samples, [record], header_lines)
        cluster.ingest_batch(f"case-{number}", path)
        options = {"samples": samples[:2], "split_alleles": is_split}
        expected = client.read(**options).to_xarray()
        try:
            dataset = client.open_dataset(**options).compute()[list(expected)]
        except fidelis.FidelisError as error:
            failures.append(f"case {number}: {error!r}")
            continue
        unpadded = dataset.isel({name: slice(size) for name, size in expected.sizes.items()})
        if not unpadded.equals(expected):
            failures.append(f"case {number}: other values")
    assert not failures, "; ".join(failures) or "all datasets equal read()"


def fill_store(store):
    records = ["chr1 1000 . A G . . . GT 0/0/1", "chr1 1001 . A G . . . GT ."]
    store.ingest_records("triploid", ["T0"], records, "--unlisted=reference")
    store.ingest_records("other", ["S0"], ["chr1 500 . A G . . . GT 0/1"], "--unlisted=reference")


@pytest.mark.own_process
def test_stored_triploid_fits_dataset(directory, exit_stack):
    """Regression test for W13. A dataset's GT is too narrow for the assumed call of a triploid in a
    batch of 727122b.

    That version counted its no-calls as haploid, and so stored an unknown ploidy. The control
    ingests the batches with the present programs.
    """
    store = start_earlier_store(
        directory, exit_stack, "format-2/stored_ploidy_narrows_dataset", fill_store
    )
    with fidelis.connect(store.cluster.config_path) as client:
        try:
            call = client.open_dataset(regions="chr1:500")["call_genotype"].values[0, 0].tolist()
        except fidelis.ConflictError as error:
            pytest.fail(str(error))
    assert call == [0, 0, 0], f"the triploid sample has {call=}"


MAX_INFERRED_VALUE_COUNT = 1 << 16


@pytest.mark.shares_cluster
def test_pl_of_unknown_number_is_not_padded(directory, cluster):
    """Regression test for M29. A dataset pads a PL of Number=. to billions of values for a site
    without PL.

    One sample has PL at a biallelic site, and only a tetraploid GT at a site with 1,000 alleles.
    The test compares the shapes, and computes no chunk. The control declares PL with Number=G.
    """
    alternates = ",".join("A" + "C" * count for count in range(1, 1000))
    records = [
        "chr1 1 . A C . . . GT:PL 0/1:1,0,2",
        f"chr1 20 . A {alternates} . . . GT 0/0/0/999",
    ]
    lines = [define_key("FORMAT", "PL", "G" if IS_CONTROL else ".", "Integer")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A"], records, lines))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    expected_shape = client.read()["call_PL"].shape
    shape = client.open_dataset()["call_PL"].shape
    is_violated = shape[-1] > MAX_INFERRED_VALUE_COUNT
    assert not is_violated, f"call_PL has {shape=} in the dataset, and {expected_shape} in read()"


@pytest.mark.shares_cluster
def test_split_polyploid_text(directory, cluster):
    """Regression test for D61. open_dataset(split_alleles=True) fails on a triploid's Number=G
    String, unlike read().

    The scan of the opening reads the key without GT, and so remaps it as diploid. The control
    declares the key with Type=Integer.
    """
    records = ["chr1 1 . A C,G . . . GT:XG 0/1/2:0,1,2,3,4,5,6,7,8,9"]
    lines = [define_key("FORMAT", "XG", "G", "Integer" if IS_CONTROL else "String")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A"], records, lines))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    expected = client.read(split_alleles=True)["call_XG"].tolist()
    try:
        values = client.open_dataset(split_alleles=True)["call_XG"].values.tolist()
    except fidelis.FidelisError as error:
        pytest.fail(f"read() returns {expected}, but the dataset raises {error!r}")
    assert values == expected, f"{values=} {expected=}"


@pytest.mark.shares_cluster
def test_split_vector_of_unknown_number(directory, cluster):
    """Regression test for D66. A split dataset raises ConflictError for a vector that read()
    returns.

    `bcftools norm -m-` copies an AD of Number=. into each biallelic record, which a split row
    returns unchanged. The opening infers 2 values. The control declares Number=R, so bcftools
    splits AD.
    """
    lines = [define_key("FORMAT", "AD", "R" if IS_CONTROL else ".", "Integer")]
    records = ["chr1 5 . A C,G . . . GT:AD 1/2:5,6,7"]
    source_path = write_vcf(directory / "source.vcf", ["S1"], records, lines)
    run_program("bcftools", "norm", "-m-", "-o", directory / "split.vcf", source_path)
    cluster.ingest_batch("batch", directory / "split.vcf")
    client = fidelis.connect(cluster.config_path)
    expected = client.read(split_alleles=True)["call_AD"].tolist()
    try:
        actual = client.open_dataset(split_alleles=True)["call_AD"].values.tolist()
    except fidelis.ConflictError as error:
        pytest.fail(f"{expected=} {error=}")
    assert actual == expected, f"{expected=} {actual=}"


GENOTYPE_KEYS = [
    "INFO AC A Integer",
    "INFO AF A Float",
    "FORMAT LGT 1 String",
    "FORMAT LA . Integer",
]


def test_local_genotype_counts(directory):
    """Regression test for D4. For one LGT batch, a dataset's AC and AF differ from those of read().

    read() has no GT there, and returns only the INFO keys that a record has. A chunk asks for GT,
    and so computes them for every record. The control's header defines GT too.
    """
    keys = [*GENOTYPE_KEYS, "FORMAT GT 1 String"] if IS_CONTROL else GENOTYPE_KEYS
    with (
        Cluster(directory / "cluster") as cluster,
        fidelis.connect(cluster.config_path, thread_count=2) as client,
    ):
        records = ["10 A G . AC=2 LGT:LA 0/1:0,1 0/1:0,1"]
        client.ingest("week1", write_literal_batch(directory / "in.vcf", ["a", "b"], records, keys))
        expected = client.read(samples="a")["variant_AF"].tolist()
        actual = client.open_dataset(samples="a")["variant_AF"].values.tolist()
    assert np.array_equal(actual, expected, equal_nan=True), f"AF={actual} {expected=}"


@pytest.mark.parametrize("is_local", [False, True])
def test_only_named_counts_are_completed(directory, cluster, is_local):
    """A record that lacks AC gets it only if the query names it (W100), in a dataset too."""
    keys = [key if is_local else key.replace("LGT", "GT") for key in GENOTYPE_KEYS]
    cells = "LGT:LA 0/1:0,1 1/1:0,1" if is_local else "GT 0/1 1/1"
    records = [f"10 A G . AC=3 {cells}", f"20 A G . . {cells}"]
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        client.ingest("week1", write_literal_batch(directory / "in.vcf", ["a", "b"], records, keys))
        assert client.read()["variant_AC"].ravel().tolist() == [3, -1]
        assert client.read(info="AC")["variant_AC"].ravel().tolist() == [3, 3]
        for samples in (None, "a"):
            for options in ({}, {"info": "AC"}, {"info": ["AC", "AF"]}):
                dataset = client.open_dataset(samples=samples, **options).compute()
                for name, expected in client.read(samples=samples, **options).items():
                    message = f"{name} {samples=} {options=}"
                    np.testing.assert_array_equal(dataset[name].values, expected, message)


def test_split_local_genotypes(directory):
    """Regression test for D4. With split_alleles, a dataset of LGT records cannot be computed,
    unlike read().

    call_LGT has two dimensions, so its chunks are read without LAA. The control does not split
    alleles.
    """
    keys = ["FORMAT LGT 1 String", "FORMAT LAA . Integer"]
    with (
        Cluster(directory / "cluster") as cluster,
        fidelis.connect(cluster.config_path, thread_count=2) as client,
    ):
        records = ["10 A G,T . . LGT:LAA 1/2:1,2 0/1:2"]
        client.ingest("week1", write_literal_batch(directory / "in.vcf", ["a", "b"], records, keys))
        options = {"split_alleles": not IS_CONTROL}
        expected = client.read(**options)["call_LGT"].tolist()
        try:
            actual = client.open_dataset(**options).compute()["call_LGT"].values.tolist()
        except fidelis.ConflictError as error:
            pytest.fail(repr(error))
    assert actual == expected, f"call_LGT={actual} expected={expected}"


def test_ploidy_beside_dosages(directory):
    """Regression test for D4. Where a batch has DS without GT, a dataset's missing calls have
    another ploidy.

    read() makes that row diploid. The chunks of call_genotype do not read DS, and make it haploid.
    The control's other sample is diploid.
    """
    keys = ["FORMAT GT 1 String", "FORMAT DS A Float"]
    with (
        Cluster(directory / "cluster") as cluster,
        fidelis.connect(cluster.config_path, thread_count=2) as client,
    ):
        for name, cell in [("a", "DS 1"), ("b", "GT 0/1" if IS_CONTROL else "GT 1")]:
            path = write_literal_batch(directory / "in.vcf", [name], [f"10 A G . . {cell}"], keys)
            client.ingest(name, path, unlisted="missing")
        expected = client.read()["call_genotype"].tolist()
        actual = client.open_dataset()["call_genotype"].values.tolist()
    assert actual == expected, f"call_genotype={actual} {expected=}"


@pytest.mark.shares_cluster
def test_masked_dosages(directory, cluster):
    """Regression test for D32. With `min_dp`, a dataset of a batch without GT raises ConflictError
    where read() succeeds.

    The control has no mask.
    """
    keys = [define_key("FORMAT", "DS", "A", "Float"), define_key("FORMAT", "DP", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", ["S"], ["chr1 100 . A G . . . DS:DP 1:30"], keys)
    path.write_text(path.read_text().replace(GENOTYPE_LINE + "\n", ""))
    cluster.ingest_batch("a", path)
    client = fidelis.connect(cluster.config_path)
    options = {} if IS_CONTROL else {"min_dp": 10}
    try:
        expected = client.read(**options)["call_DS"].tolist()
    except fidelis.InvalidArgumentError:
        return
    try:
        actual = client.open_dataset(**options)["call_DS"].values.tolist()
    except fidelis.ConflictError as error:
        pytest.fail(f"read() succeeds, but the dataset raises {error!r}")
    assert actual == expected, f"call_DS={actual}, expected {expected}"


@pytest.mark.shares_cluster
def test_locus_depth_is_independent_of_fields(directory, cluster):
    """Regression test for W77. The DP and GQ that rule 3 derives from a monomorphic locus are lost
    in a query without GT.

    `call_DP` and `call_GQ` of open_dataset() differ from those of read(), and `--fields DP` from
    `--fields GT,DP`. The control's record is an ordinary block.
    """
    key_name = "NS" if IS_CONTROL else "PERIOD"
    keys = [define_key("INFO", name, 1, "Integer") for name in ("END", key_name)]
    keys += [define_key("FORMAT", name, 1, "Integer") for name in ("DP", "GQ")]
    for name, record in (
        ("a", "chr1 205 . C T . PASS . GT:DP:GQ 0/1:20:50"),
        ("b", f"chr1 200 . C . . PASS END=220;{key_name}=3 GT:DP:GQ 0/0:30:60"),
    ):
        path = write_vcf(directory / f"{name}.vcf", [name], [record], keys)
        cluster.ingest_batch(name, "--unlisted=missing", path)
    client = fidelis.connect(cluster.config_path)
    arrays, dataset = client.read("chr1:205"), client.open_dataset("chr1:205")
    expected = [int(arrays[name][-1, 1]) for name in ("call_DP", "call_GQ")]
    actual = [int(dataset[name].values[-1, 1]) for name in ("call_DP", "call_GQ")]
    cells = [
        cluster.view_records(f"--fields={fields}")[-1].split("\t")[10] for fields in ("GT,DP", "DP")
    ]
    assert actual == expected and cells == ["0/0:30", "30"], (
        f"DP and GQ are {expected} in read() and {actual} in the dataset; "
        f"--fields GT,DP and DP give {cells}"
    )
