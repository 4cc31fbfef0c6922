"""`fidelis view` against bcftools, on batches with different headers, sites and value widths."""

import gzip
import json
import re
import signal
import subprocess

import pytest

from harness import read_bcftools_records, run_program, split_records
from harness.expected_merge import add_derived_calls
from harness.ingest_checks import view_bcf_records
from harness.irregular_vcf import write_irregular_batch
from harness.scan_stats import disable_failover

SAMPLES = [[f"a{i}" for i in range(40)], ["b0"], [f"c{i}" for i in range(21)]]
BGZF_EOF_BLOCK = bytes.fromhex("1f8b08040000000000ff0600424302001b0003000000000000000000")
INFO_COLUMN = 7


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    return [
        write_irregular_batch(directory / f"{index}.vcf.gz", names, seed=index)
        for index, names in enumerate(SAMPLES)
    ]


@pytest.fixture(scope="module")
def store(start_module_cluster, paths):
    cluster = start_module_cluster()
    for index, path in enumerate(paths):
        cluster.ingest_batch(f"batch{index}", "--samples-per-tile=16", path)
    cluster.wait_for_chunks()
    return cluster


def run_bcftools(records_text, *arguments):
    return split_records(run_program("bcftools", *arguments, input=records_text).stdout)


def normalize_merged_rows(records):
    """Removes INFO, and two defects of bcftools merge: it repeats IDs and makes 0|. into 0/."""
    rows = [record.replace("|.", "/.").split("\t") for record in records]
    return [
        [*row[:2], set(row[2].split(";")), *row[3:INFO_COLUMN], *row[INFO_COLUMN + 1 :]]
        for row in rows
    ]


def index_rows(records):
    """Maps (CHROM, POS, REF, ALT) to the columns."""
    rows = [record.split("\t") for record in records[1:]]
    return {(*row[:2], *row[3:5]): row for row in rows}


def parse_info(row):
    return dict(pair.partition("=")[::2] for pair in row[INFO_COLUMN].split(";"))


def parse_cells(row, sample_count):
    """Returns a dictionary of the values that are not missing per sample."""
    if row is None:
        return [{}] * sample_count
    cells = [dict(zip(row[8].split(":"), cell.split(":"), strict=True)) for cell in row[9:]]
    return [{key: value for key, value in cell.items() if value.strip("./")} for cell in cells]


@pytest.mark.parametrize("layout", ["position", "sample"])
def test_whole_batch_is_unchanged(store, paths, layout):
    for index, path in enumerate(paths):
        records = store.view_records(f"--batch=batch{index}", f"--layout={layout}")
        assert records == read_bcftools_records(path)


def test_header_of_one_batch_is_unchanged(store, paths):
    expected = run_program("bcftools", "view", "-h", "--no-version", paths[2]).stdout
    assert store.run_command("view", "-h", "--batch=batch2").stdout == expected


@pytest.mark.parametrize("samples", ["a7", "a39,a0,a17,a16", "^a3,a20"])
def test_subset_has_recomputed_counts_and_requested_order(store, paths, samples):
    records = store.view_records("--batch=batch0", "-s", samples)
    assert records == read_bcftools_records("-s", samples, paths[0])


def test_subset_omits_counts_without_genotypes(store):
    for row in index_rows(store.view_records("-s", "a1", "--fields=DP")).values():
        assert {"AC", "AN", "AF", "DP"} & parse_info(row).keys() == {"DP"}
        assert row[8] in ("DP", ".")


def test_rows_across_batches_have_each_batch_cells(store, paths):
    batches = [index_rows(read_bcftools_records(path)) for path in paths]
    rows = index_rows(store.view_records())
    assert rows.keys() == set().union(*batches)
    for key, row in rows.items():
        expected = [
            cell
            for batch, names in zip(batches, SAMPLES, strict=True)
            for cell in parse_cells(batch.get(key), len(names))
        ]
        assert parse_cells(row, len(expected)) == expected, key


def test_info_across_batches(store, paths):
    batches = [index_rows(read_bcftools_records(path)) for path in paths]
    text = store.run_command("view").stdout
    stripped = run_program("bcftools", "annotate", "-x", "INFO", input=text).stdout
    recounted = index_rows(run_bcftools(stripped, "+fill-tags", "-", "--", "-t", "AC,AN,AF"))
    for key, row in index_rows(split_records(text)).items():
        first, *others = [parse_info(batch[key]) for batch in batches if key in batch]
        expected = {
            name: first[name]
            for name in first.keys() & {"DB", "DP", "GENE"}
            if all(other.get(name) == first[name] for other in others)
        }
        unlisted = [len(SAMPLES[index]) for index, batch in enumerate(batches) if key not in batch]
        expected |= parse_info(recounted[key]) | {"N_UNLISTED": str(sum(unlisted))}
        if unlisted:
            del expected["AF"]
        assert parse_info(row) == expected, key


def test_merge_alleles_equals_bcftools_merge(store, paths):
    expected = add_derived_calls(
        split_records(run_program("bcftools", "merge", *paths).stdout), paths
    )
    assert len(expected) < len(store.view_records())
    records = store.view_records("--merge-alleles")
    assert normalize_merged_rows(records) == normalize_merged_rows(expected)


def test_samples_interleave_across_batches(store):
    samples = "c20,a3,b0,c0,a39"
    text = store.run_command("view", "--no-info").stdout
    expected = run_bcftools(text, "view", "--no-update", "-s", samples)
    assert store.view_records("--no-info", "-s", samples) == expected


@pytest.mark.parametrize("selection", [[], ["-s", "c3,a1"], ["--merge-alleles"], ["-G"]])
def test_every_output_type_has_the_same_records(store, tmp_path, selection):
    expected = store.view_records(*selection)
    for name, options, magic in [
        ("x.vcf.gz", [], b"##fileformat"),
        ("x.bcf", [], b"BCF"),
        ("z.out", ["-Oz1"], b"##fileformat"),
        ("u.out", ["-Ou"], None),
    ]:
        path = tmp_path / name
        store.run_command("view", "-o", path, *options, *selection)
        assert read_bcftools_records(path, has_computed_frequency=True) == expected
        content = path.read_bytes()
        if magic is None:
            assert content.startswith(b"BCF")
        else:
            assert content.endswith(BGZF_EOF_BLOCK) and gzip.decompress(content).startswith(magic)


@pytest.mark.parametrize(
    "selection",
    [
        ["--batch=batch0"],
        ["--batch=batch0", "-G"],
        ["--batch=batch0", "-s", "^a7"],
        ["-s", "a5"],
        ["-s", "a5", "--no-info"],
        ["-s", "a5,a6", "--fields=DP"],
        ["-s", "a5,a6", "--fields=DP", "--non-reference"],
    ],
)
def test_bcf_of_one_batch_has_the_records_of_its_vcf(store, tmp_path, selection):
    store.run_command("view", "-Ou", "-o", tmp_path / "output", *selection)
    records = read_bcftools_records(tmp_path / "output", has_computed_frequency="-s" in selection)
    assert records == store.view_records(*selection)


def test_layouts_give_identical_bytes_from_their_own_chunks(store, tmp_path):
    outputs = set()

    def run_scan(layout):
        stats_path = tmp_path / "stats.json"
        options = ["-Ou", f"--layout={layout}", "--stats", stats_path]
        outputs.add(store.run_command("view", *options, text=False).stdout)
        return json.loads(stats_path.read_text())

    for layout, other in (("position", "sample"), ("sample", "position")):
        with disable_failover(store):
            bytes_read = run_scan(layout)["bytes_read"]
        assert bytes_read[f"{layout}_major"] > 0 and bytes_read[f"{other}_major"] == 0
    assert len(outputs) == 1


def test_fields_and_no_info(store, paths):
    expected = run_program("bcftools", "annotate", "-x", "INFO,^FORMAT/GT,FORMAT/PL", paths[0])
    records = store.view_records("--batch=batch0", "--fields=PL,GT", "--no-info")
    assert records == split_records(expected.stdout)


@pytest.mark.parametrize(
    "selection",
    [["--batch=batch0"], ["-s", "a5"], ["-s", "a5", "-G"], [], ["--split-alleles", "-rchr1:1-900"]],
)
def test_info_keeps_only_the_listed_keys(store, selection):
    whole = [record.split("\t") for record in store.view_records(*selection)[1:]]
    present_keys = {key for row in whole for key in parse_info(row)}
    for keys in (["GENE", "DP"], ["DB", "AF"], ["DB", "N_UNLISTED", "AN"]):
        # Naming another one would compute it, which test_absent_info.py tests.
        keys = [key for key in keys if key in present_keys | {"GENE", "DP", "DB"}]
        text = store.run_command("view", *selection, f"--info={','.join(keys)}").stdout
        expected = []
        for row in whole:
            pairs = [pair for pair in row[INFO_COLUMN].split(";") if pair.split("=")[0] in keys]
            expected.append([*row[:INFO_COLUMN], ";".join(pairs) or ".", *row[INFO_COLUMN + 1 :]])
        assert [record.split("\t") for record in split_records(text)[1:]] == expected
        used_keys = {key for row in expected for key in parse_info(row)} - {"."}
        assert set(re.findall(r"^##INFO=<ID=(\w+)", text, re.MULTILINE)) == used_keys


def test_unknown_info_key_is_refused_by_name(store):
    result = store.run_command("view", "--info=DP,GEN", check=False)
    assert result.returncode != 0 and not result.stdout
    assert 'unknown INFO key "GEN"' in result.stderr and "GENE" in result.stderr


@pytest.mark.parametrize("samples", ["a5", "a5,a6", "a1,a5,a6,a20", "a1,a2,a5,a6,a20"])
def test_bcf_of_a_few_samples(store, paths, samples):
    expected = read_bcftools_records("-s", samples, paths[0])
    assert view_bcf_records(store, "-s", samples) == expected


def test_non_reference_reads_genotypes_that_it_does_not_return(store, paths):
    expected = read_bcftools_records("-s", "a5,a6", "-c1", paths[0])
    assert store.view_records("-s", "a5,a6", "--non-reference") == expected
    rows = index_rows(store.view_records("-s", "a5,a6", "--non-reference", "--fields=DP"))
    assert list(rows) == list(index_rows(expected))
    assert {row[8] for row in rows.values()} == {"DP", "."}


@pytest.mark.parametrize(
    ("regions", "expected_regions"),
    [
        ("chr1:1,001-1.2k, chr2:21", "chr2:21,chr1:1001-1200"),
        ("chr1:1400-,chr1:1450-1460", "chr1:1400-"),
    ],
)
def test_regions_as_typed(store, paths, regions, expected_regions):
    expected = read_bcftools_records("-r", expected_regions, paths[0])
    assert len(expected) > 3
    assert store.view_records("--batch=batch0", "-r", regions) == expected


def test_contig_name_with_colon(store):
    expected = [record for record in store.view_records("-H") if record.startswith("HLA")]
    assert store.view_records("-H", "-r", "HLA-A*01:01") == expected
    assert store.view_records("-H", "-r", "HLA-A*01:01:1-") == expected


def test_million_interval_bed_and_windows_sample_list(store, paths, tmp_path):
    bed_path, samples_path = tmp_path / "exons.bed.gz", tmp_path / "samples.txt"
    lines = [f"chr1\t{start}\t{start + 1}\r\n" for start in range(2_001_000, 1000, -2)]
    bed_path.write_bytes(gzip.compress("".join([*lines, "chr1\t99\t500"]).encode(), 1))
    samples_path.write_bytes(b"\xef\xbb\xbfa9 \r\n\r\na2\t\r\n")
    regions = ",".join(["chr1:100-500", *(f"chr1:{position}" for position in range(1003, 1500, 2))])
    expected = read_bcftools_records("-r", regions, "-s", "a9,a2", paths[0])
    assert store.view_records("-R", bed_path, "-S", samples_path) == expected


def test_genes_are_imported_and_replaced(store, tmp_path):
    path = tmp_path / "genes.gff3"
    feature = "{}\ttest\tgene\t{}\t{}\t.\t+\t.\tID=gene:{};Name={}\n"
    path.write_text(feature.format(1, 100, 300, 1, "BRCA1") + feature.format(9, 1, 5, 2, "FAR"))
    store.run_command("genes", "import", path)
    assert store.view_records("--gene=BRCA1") == store.view_records("-r", "chr1:100-300")
    assert 'mean "BRCA1"' in store.run_command("view", "--gene=brca1", check=False).stderr
    assert 'contig "9"' in store.run_command("view", "--gene=BRCA1,FAR", check=False).stderr
    for _ in range(2):
        store.run_command("genes", "import", "-", input="chr2\t499\t700\tBRCA1\n")
        assert store.view_records("--gene=BRCA1") == store.view_records("-r", "chr2:500-700")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["-r", "1:5"], '"chr1"'),
        (["-s", "A17"], '"a17"'),
        (["--fields", "dp"], '"DP"'),
        (["-r", "chr1:9-3"], "end=3"),
        (["-s", "a1,a1"], "twice"),
        (["-r", "chr1", "--gene", "X"], "exclude each other"),
        (["-Ox"], '"x"'),
        (["-R", "/dev/null"], "no non-empty region"),
        *(([option, ""], "empty") for option in ["-r", "-s", "--gene", "--batch", "--freeze"]),
        (["--fields", ""], "empty"),
        (["-S", "/dev/null"], "empty"),
        (["-S", "^/dev/null"], "empty"),
    ],
)
def test_invalid_selection_is_refused_before_the_output_is_opened(
    store, tmp_path, arguments, message
):
    path = tmp_path / "output"
    result = store.run_command("view", "-o", path, *arguments, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert not path.exists()


@pytest.mark.parametrize("inherits_ignored_signal", [False, True])
def test_closed_pipe_ends_quietly(store, inherits_ignored_signal):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with store.start_command("view", restore_signals=not inherits_ignored_signal, **pipes) as view:
        view.stdout.close()
        assert view.stderr.read() == b""
    assert view.returncode == -signal.SIGPIPE


def test_full_disk_is_an_error(store):
    result = store.run_command("view", "-o", "/dev/full", check=False)
    assert result.returncode == 1 and "No space left" in result.stderr


def test_failed_scan_output_is_detectably_incomplete(cluster, paths, tmp_path):
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("batch", paths[0])
    for output_type in "zbu":
        path = tmp_path / output_type
        options = ["--layout=position", "-O", output_type, "-o", path]
        assert cluster.run_command("view", *options, check=False).returncode == 1
        assert not path.read_bytes().endswith(BGZF_EOF_BLOCK)
        assert run_program("bcftools", "view", path, check=False).returncode != 0


def test_withdrawn_sample_is_not_in_stored_counts(cluster, paths):
    cluster.ingest_batch("batch", paths[0])
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "a0")
    subset = run_program("bcftools", "view", "-s", "^a0", paths[0]).stdout
    kept_keys = "^INFO/AC,INFO/AN,INFO/AF"
    subset = run_program("bcftools", "annotate", "-x", kept_keys, input=subset).stdout
    assert cluster.view_records() == run_bcftools(subset, "+fill-tags", "-", "--", "-t", "AF")
    # Without GT the nodes recount them, with the same result.
    with_genotypes, without_genotypes = (
        [parse_info(row) for row in index_rows(cluster.view_records(*options)).values()]
        for options in ([], ["--fields=DP"])
    )
    assert without_genotypes == with_genotypes
