"""scan_batches(), against the dense arrays of each batch and the text of bcftools."""

import functools
import gc
import pickle
import re
import sys
from collections import defaultdict

import numpy as np
import pytest

import fidelis
from harness import run_program
from harness.irregular_vcf import write_irregular_batch
from harness.literal_batches import COMMON_KEYS, LiteralBatches

# Odd counts leave rows unaligned. Those of the last two batches are copied.
SAMPLE_COUNTS = {"batch0": 71, "batch1": 65, "batch2": 3, "batch3": 1}
FLOAT_SENTINELS = {0x7F800001: ".", 0x7F800002: ""}
INTEGER_SENTINELS = {-1: ".", -2: ""}
LOW_LIMIT = {"memory_limit_bytes": 1 << 20}

pytestmark = pytest.mark.filterwarnings("ignore:the INFO keys", "ignore:a withdrawal has hidden")


def ingest_irregular_batches(cluster, directory):
    for index, (batch, sample_count) in enumerate(SAMPLE_COUNTS.items()):
        names = [f"s{index}_{number}" for number in range(sample_count)]
        path = write_irregular_batch(directory / f"{batch}.vcf.gz", names, index)
        cluster.ingest_batch(batch, "--samples-per-tile=16", "--unlisted=reference", path)


@pytest.fixture(scope="module")
def input_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("input")


@pytest.fixture(scope="module")
def store(start_module_cluster, input_directory):
    cluster = start_module_cluster()
    ingest_irregular_batches(cluster, input_directory)
    return cluster


@pytest.fixture
def client(store):
    with fidelis.connect(store.config_path, thread_count=2) as client:
        yield client


@pytest.fixture
def batches(store, tmp_path):
    batches = LiteralBatches(store, tmp_path)
    yield batches
    batches.withdraw_batches()


def format_values(values, separator=","):
    """Returns the VCF text of a cell."""
    values = np.atleast_1d(values)
    if values.dtype == np.float32:
        pairs = zip(values, values.view(np.uint32), strict=True)
        texts = [FLOAT_SENTINELS.get(bits, f"{value:g}") for value, bits in pairs]
    elif values.dtype.kind == "S":
        texts = [value.decode() for value in values]
    else:
        texts = [INTEGER_SENTINELS.get(value, str(value)) for value in values.tolist()]
    return separator.join(text for text in texts if text)


def format_site(arrays, row_index):
    """Omits missing values, of which the number depends on the block."""
    site = {
        name: re.sub(r"^[.,]+$", "", format_values(arrays[name][row_index]))
        for name in arrays
        if name.startswith("variant_")
    }
    site["variant_contig"] = arrays["contig_id"][arrays["variant_contig"][row_index]]
    return site


def assert_row_equals(row, dense_row, is_present):
    if row.dtype.kind == "S":
        assert [text.decode() for text in row] == dense_row.tolist()
        return
    padding = -2
    if row.dtype == np.float32:
        row, dense_row, padding = row.view(np.uint32), dense_row.view(np.uint32), 0x7F800002
    assert row.ndim == dense_row.ndim
    if row.ndim == 2 and is_present:
        assert (dense_row[:, row.shape[1] :] == padding).all()
        dense_row = dense_row[:, : row.shape[1]]
    assert (row == dense_row).all()


def get_site_key(site):
    return site["variant_contig"], site["variant_position"], site["variant_allele"].upper()


def list_site_keys(arrays):
    indexes = range(len(arrays["variant_position"]))
    return {get_site_key(format_site(arrays, index)) for index in indexes}


def check_against_dense_arrays(client, blocks=None, has_private_records=False, **options):
    """Returns the names of the batches that have a row.

    A private record is not in read() of its batch, and needs a row of another batch.
    """

    def read_batch(batch):
        return client.read(**options | {"batches": [batch], "force_samples": "samples" in options})

    blocks_by_batch = defaultdict(list)
    for rows in blocks or client.scan_batches(**options):
        blocks_by_batch[rows.batch_name].append(rows)
    shown_keys = {
        batch: list_site_keys(read_batch(batch)) for batch in blocks_by_batch if has_private_records
    }
    for batch, batch_blocks in blocks_by_batch.items():
        dense = read_batch(batch)
        dense_index = 0
        for rows in batch_blocks:
            assert rows["sample_id"].tolist() == dense["sample_id"].tolist()
            assert rows["filter_id"].tolist() == dense["filter_id"].tolist()
            names = {name for name in dense if name.startswith("call_")} - {"call_genotype_mask"}
            assert {name for name in rows if name.startswith("call_")} == names
            for index in range(len(rows["variant_position"])):
                site = format_site(rows, index)
                if has_private_records and get_site_key(site) not in shown_keys[batch]:
                    assert any(get_site_key(site) in keys for keys in shown_keys.values())
                    assert (rows["call_genotype"][index] <= 0).all()
                    continue
                expected_site = format_site(dense, dense_index)
                # read() of one whole batch returns the stored counts.
                for key in ("AC", "AN", "AF"):
                    site[f"variant_{key}"] = expected_site[f"variant_{key}"] = ""
                assert site == expected_site
                for name in names:
                    is_present = rows[name].is_present[index]
                    assert_row_equals(rows[name][index], dense[name][dense_index], is_present)
                dense_index += 1
        assert dense_index == len(dense["variant_position"])
    return sorted(blocks_by_batch)


def list_sites(blocks):
    return sorted(
        (rows.batch_name, rows["contig_id"][contig], position, format_values(alleles))
        for rows in blocks
        for contig, position, alleles in zip(
            rows["variant_contig"], rows["variant_position"], rows["variant_allele"], strict=True
        )
    )


def test_records_equal_those_of_bcftools(client, input_directory):
    keys = ["AD", "DP", "PL", "DS", "FT"]
    lines = defaultdict(list)
    for rows in client.scan_batches("chr1"):
        for index in range(len(rows["variant_position"])):
            site = format_site(rows, index)
            columns = [site[f"variant_{name}"] for name in ("position", "allele", "AC", "AN", "DP")]
            cells = [rows[f"call_{key}"][index] for key in ["genotype", "genotype_phased", *keys]]
            for genotype, is_phased, *values in zip(*cells, strict=True):
                columns.append(format_values(genotype, "|" if is_phased else "/"))
                columns += map(format_values, values)
            lines[rows.batch_name].append(" ".join(columns))
    template = "%POS %REF,%ALT %AC %AN %INFO/DP[ %GT %AD %DP %PL %DS %FT]\n"
    for batch in SAMPLE_COUNTS:
        path = input_directory / f"{batch}.vcf.gz"
        # A sample list makes bcftools recompute AC and AN.
        samples = ",".join(client.list_samples(batch=batch))
        text = run_program("bcftools", "view", "-rchr1", "-s", samples, path).stdout
        expected = run_program("bcftools", "query", "-f", template, input=text).stdout
        assert lines[batch] == expected.splitlines()


@pytest.mark.parametrize(
    ("options", "batch_count"),
    [
        ({}, 4),
        ({"regions": "chr1:200-700,chr2:1001", "layout": "sample", **LOW_LIMIT}, 4),
        ({"batches": "batch0"}, 1),
        ({"batches": "batch0", "exclude_samples": "s0_3", "regions": "chr2"}, 1),
        ({"samples": ["s2_2", "s0_69", "s2_0", "s0_1"]}, 2),
        ({"samples": [f"s0_{70 - index}" for index in range(70)], "regions": "chr2"}, 1),
        ({"samples": "s0_5", "non_reference": True}, 1),
        ({"samples": "s0_5,s1_7", "non_reference": True, "fields": "PL"}, 2),
        ({"apply_filters": "q10", "fields": "GT,DS", "info": False}, 4),
        ({"fields": [], "info": ["GENE"]}, 4),
        ({"regions": "chr1:4000-4500"}, 0),
    ],
)
def test_rows_equal_the_dense_arrays_of_their_batch(client, options, batch_count):
    assert len(check_against_dense_arrays(client, **options)) == batch_count


def test_counts_without_genotypes_are_computed_only_if_named(client):
    with pytest.warns(UserWarning, match="AC,AF,AN are omitted") as warnings:
        assert "variant_AN" not in list(client.scan_batches("chr1", fields="DP"))[0]
    assert warnings[0].filename == __file__
    counts, expected = defaultdict(list), defaultdict(list)
    for rows in client.scan_batches("chr1", fields="DP", info="AN"):
        assert "call_genotype" not in rows
        counts[rows.batch_name] += rows["variant_AN"].tolist()
    for rows in client.scan_batches("chr1", fields="GT"):
        expected[rows.batch_name] += [(row >= 0).sum() for row in rows["call_genotype"]]
    assert counts == expected != {}


def test_shards_partition_the_rows(client):
    client.create_freeze("all")
    shards = [
        rows for index in (1, 2, 3) for rows in client.scan_batches(shard=(index, 3), freeze="all")
    ]
    assert list_sites(shards) == list_sites(client.scan_batches())
    assert {rows.snapshot_digest for rows in shards} == {
        client.read(shard=(1, 3), freeze="all").snapshot_digest
    }


@pytest.mark.parametrize(
    ("options", "name"),
    [
        ({"unlisted": "missing"}, "unlisted"),
        ({"min_gq": 0}, "min_gq"),
        ({"min_dp": 10}, "min_dp"),
        ({"absent_mask_field": "keep"}, "absent_mask_field"),
        ({"max_af": 0.0}, "max_af"),
        ({"merge_alleles": True}, "merge_alleles"),
        ({"split_alleles": True}, "split_alleles"),
        ({"info": "N_UNLISTED"}, "N_UNLISTED"),
        ({"info": "UNKNOWN"}, "UNKNOWN"),
        ({"fields": "UNKNOWN"}, "UNKNOWN"),
        ({"apply_filters": "UNKNOWN"}, "UNKNOWN"),
    ],
)
def test_invalid_option_is_refused_by_name(client, options, name):
    with pytest.raises(fidelis.InvalidArgumentError, match=name):
        client.scan_batches(**options)


def test_rows_have_their_stored_shapes_and_share_a_buffer(client, batches):
    cells = ["0|1:1,2:a,bc", "2:300,.,4:.", "./1/0:70000,5:d"]
    batches.add_batch(
        [
            f"{2000 + index} A {alternates} . . GT:AD:XS " + " ".join([cell] * 65)
            for index, (alternates, cell) in enumerate(zip(["C", "C,G", "C"], cells, strict=True))
        ],
        keys=[*COMMON_KEYS, "FORMAT AD R Integer", "FORMAT XS . String"],
    )
    (rows,) = client.scan_batches(batches=batches.names)
    depths = rows["call_AD"]
    assert [row.dtype for row in depths] == [np.int8, np.int16, np.int32]
    assert [row[64].tolist() for row in depths] == [[1, 2], [300, -1, 4], [70000, 5]]
    assert [row[64].tolist() for row in rows["call_genotype"]] == [[0, 1], [2], [-1, 1, 0]]
    assert [row[64] for row in rows["call_XS"]] == [b"a,bc", b".", b"d"]
    assert np.shares_memory(depths[0].base, rows["call_genotype"][0].base)


@pytest.mark.parametrize("repeat_count", [1, 33])
def test_stored_negative_values_have_a_mask(client, batches, repeat_count):
    cells = ["GT:XI 0:.,300 0:4", "GT 0 0", "GT:XI 0:-1,. 0:-2", "GT:XI 0:. 0:70000"]
    records = []
    for index, (keys, *values) in enumerate(map(str.split, cells)):
        records.append(" ".join([f"{2000 + index} A C . .", keys, *values * repeat_count]))
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT XI . Integer"])
    (rows,) = client.scan_batches(batches=batches.names)
    values, masks = (
        [row[-2:].tolist() for row in rows[key]] for key in ("call_XI", "call_XI_mask")
    )
    assert values == [[[-1, 300], [4, -2]], [[-1], [-1]], [[-1, -1], [-2, -2]], [[-1], [70000]]]
    assert masks == [[[1, 0], [0, 1]], [[1], [1]], [[0, 1], [0, 1]], [[1], [0]]]
    assert rows["call_XI"].is_present.tolist() == [True, False, True, True]


def test_local_genotypes_and_reference_blocks_are_returned_as_stored(client, batches):
    keys = [*COMMON_KEYS, "FORMAT LGT 1 String", "FORMAT LAA . Integer", "FORMAT LEN 1 Integer"]
    batches.add_batch(["2000 A <*> . . GT:LEN 0/0:50", "2100 A C,G . . LAA:LGT 2:0/1"], keys=keys)
    batches.add_batch(["2010 A C . . GT 0/1"])
    blocks = list(client.scan_batches(batches=batches.names))
    assert [site[2] for site in list_sites(blocks)] == [2000, 2100, 2010]
    rows = [rows for rows in blocks if rows.batch_name == batches.names[0]][-1]
    assert rows["call_LAA"][-1].tolist() == [[2]]
    assert rows["call_LGT"][-1].tolist() == [b"0/1"]
    with pytest.raises(fidelis.InvalidArgumentError, match="has LGT"):
        client.scan_batches(batches=batches.names, fields="GT")
    with pytest.raises(fidelis.InvalidArgumentError, match="does not define INFO key AF"):
        client.scan_batches(batches=batches.names, info="AF")


def test_selected_grouped_and_pickled_rows_equal_the_indexed_ones(client):
    def describe_rows(rows):
        return [(row.dtype, row.shape, row.tobytes()) for row in rows]

    for rows in client.scan_batches("chr1"):
        for array in (rows[name] for name in rows if name.startswith("call_")):
            expected = describe_rows(array[index] for index in range(len(array)))
            assert describe_rows(array) == expected
            assert describe_rows(array[::-2]) == expected[::-2]
            assert describe_rows(array[np.arange(len(array)) % 3 == 0]) == expected[::3]
            assert describe_rows(pickle.loads(pickle.dumps(array))) == expected
            grouped = {
                index: row
                for group in array.group_rows()
                for index, row in zip(*group, strict=True)
            }
            assert describe_rows(grouped[index] for index in range(len(array))) == expected
    copied_rows = pickle.loads(pickle.dumps(rows))
    assert list_sites([copied_rows]) == list_sites([rows])
    for index in (len(array), (0, 1)):
        with pytest.raises(IndexError):
            array[index]
    for convert_array in (np.asarray, lambda values: values == 1, lambda values: values != 1):
        with pytest.raises(TypeError, match="group_rows"):
            convert_array(array)


def test_arrays_outlive_their_scan_and_client(store, client):
    with fidelis.connect(store.config_path, thread_count=2) as other_client:
        blocks = list(other_client.scan_batches("chr2"))
    del other_client
    gc.collect()
    for rows in client.scan_batches():
        for row in rows["call_genotype"]:
            row[:] = 99
    assert check_against_dense_arrays(client, blocks, regions="chr2") == list(SAMPLE_COUNTS)


MEMORY_SCRIPT = """
import re, sys
import fidelis

def read_peak_mib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

client = fidelis.connect(thread_count=2)
start_mib = read_peak_mib()
blocks = client.scan_batches(batches=sys.argv[1], memory_limit_bytes=64 << 20)
print(sum(row.nbytes for rows in blocks for row in rows["call_XI"]), read_peak_mib() - start_mib)
"""


def test_scan_stays_within_its_memory_limit(store, batches):
    cells = " ".join(["0:" + ",".join(["70000"] * 100), *["0:1"] * 255])
    records = [f"{2000 + index} A C . . GT:XI {cells}" for index in range(2000)]
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT XI . Integer"])
    store.wait_for_chunks()
    result = run_program(sys.executable, "-c", MEMORY_SCRIPT, *batches.names, env=store.environment)
    size_bytes, growth_mib = map(int, result.stdout.split())
    assert size_bytes == 2000 * 256 * 400
    assert growth_mib <= 1.25 * 64


def test_withdrawal_ends_a_running_scan(store, client, batches):
    cells = " ".join(["0/1:70000", "0/0:5"] * 32)
    records = [f"{2000 + index} A C . . GT:XI {cells}" for index in range(40_000)]
    batches.add_batch(records, "--extent-size=1", keys=[*COMMON_KEYS, "FORMAT XI . Integer"])
    abandoned, blocks = (client.scan_batches(batches=batches.names, **LOW_LIMIT) for _ in range(2))
    first_rows = next(abandoned)
    abandoned.close()
    client.withdraw(f"{batches.names[0]}-3", confirm=True)
    store.wait_for_chunks()
    for _ in range(2):
        with pytest.raises(fidelis.ConflictError, match="withdrawn"):
            list(blocks)
    assert first_rows["call_XI"][-1][:2].tolist() == [[70000], [5]]


def test_pending_erasure_and_lost_machines(cluster, tmp_path):
    ingest_irregular_batches(cluster, tmp_path)
    batches = LiteralBatches(cluster, tmp_path)
    cells = " ".join(["0/1/1:70000:secret", *["0/1:5:."] * 65])
    keys = [*COMMON_KEYS, "INFO AC A Integer", "FORMAT DP 1 Integer", "FORMAT XS 1 String"]
    batches.add_batch([f"2000 A C . AC=67 GT:DP:XS {cells}"], keys=keys)
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        client.withdraw(["s0_3", "s2_1", f"{batches.names[0]}-0"], confirm=True)
        for options in ({}, {"batches": batches.names}, {"samples": f"{batches.names[0]}-1"}):
            (rows,) = client.scan_batches("chr1:2000", **options)
            sample_count = 1 if "samples" in options else 65
            assert f"{batches.names[0]}-0" not in rows["sample_id"]
            assert rows["variant_AC"].tolist() == [[sample_count]]
            assert rows["call_genotype"][0].tolist() == [[0, 1]] * sample_count
            assert rows["call_DP"][0].dtype == np.int8
            assert not rows["call_XS"].is_present[0]
        check_arrays = functools.partial(check_against_dense_arrays, has_private_records=True)
        assert len(check_arrays(client, regions="chr1")) == 5
        cluster.kill_machines(cluster.get_machine_names()[-3:])
        assert len(check_arrays(client, regions="chr2")) == 4


@pytest.mark.parametrize("options", [{}, {"fields": [], "info": ["AC", "AN"]}])
def test_counts_of_a_batch_do_not_depend_on_the_other_batches(store, batches, options):
    """Regression test for W189. The stored counts are those of a larger joint call."""
    keys = [*COMMON_KEYS, "INFO AC A Integer", "INFO AN 1 Integer"]
    for _ in range(3):
        batches.add_batch(["2000 A C . AC=9;AN=100 GT 0/1 0/0 1/1"], keys=keys)
    store.run_command("withdraw", "--yes", f"{batches.names[2]}-2")

    def list_counts(names):
        return [
            (rows["variant_AC"].item(), rows["variant_AN"].item())
            for rows in client.scan_batches(batches=names, **options)
        ]

    with fidelis.connect(store.config_path) as client:
        separate_counts = [list_counts([name])[0] for name in batches.names]
        assert separate_counts == list_counts(batches.names) == [(3, 6), (3, 6), (1, 4)]


def test_batch_without_genotypes_keeps_its_stored_frequency(store, batches):
    """Regression test for W189."""
    keys = ["INFO AF A Float", "FORMAT DS A Float"]
    for _ in range(2):
        batches.add_batch(["2000 A C . AF=0.25 DS 1 0"], keys=keys)
    with fidelis.connect(store.config_path) as client:
        for names in (batches.names[:1], batches.names):
            for options in ({}, {"fields": "DS", "info": ["AF"]}):
                blocks = client.scan_batches(batches=names, **options)
                assert [rows["variant_AF"].item() for rows in blocks] == [0.25] * len(names)
        with pytest.raises(fidelis.InvalidArgumentError, match="AF is computed from GT"):
            list(client.scan_batches(samples=f"{batches.names[0]}-0", info=["AF"]))


def test_record_without_genotypes_has_no_frequency_in_any_selection(store, batches):
    """Regression test for W189. The batch defines GT, so its AF is computed."""
    keys = ["INFO AF A Float", "FORMAT GT 1 String", "FORMAT DS A Float"]
    for _ in range(2):
        batches.add_batch(["2000 A C . AF=0.9 DS 1 0", "2001 A C . AF=0.9 GT 0/1 0/0"], keys=keys)
    with fidelis.connect(store.config_path) as client:
        for names in (batches.names[:1], batches.names):
            blocks = client.scan_batches(batches=names, info=["AF"])
            frequencies = np.concatenate([rows["variant_AF"].ravel() for rows in blocks])
            assert np.count_nonzero(np.isnan(frequencies)) == len(names)
            assert frequencies[~np.isnan(frequencies)].tolist() == [0.25] * len(names)
