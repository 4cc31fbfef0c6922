"""A joint-called cohort, split into batches, gives the joint file's answers in every interface."""

import json
import math
import random

import numpy as np
import pytest

import fidelis
from harness.scan_stats import disable_failover
from harness.split_cohort import REFERENCE_UNIT, UNIT_COUNT, WINDOWS, Site, SplitCohort

COHORT = SplitCohort(seed=1)
JOINT_COUNTS = COHORT.count_alleles()
OMITTED_COUNTS = COHORT.count_omitted_alleles()
EXPECTED_COUNTS = {
    allele: (copy_count, total - OMITTED_COUNTS[allele], carriers)
    for allele, (copy_count, total, carriers) in JOINT_COUNTS.items()
}
ALLELES_WITHOUT_FREQUENCY = COHORT.list_alleles_without_frequency()
# Each kind of delivery is also the prefix of its batch and sample names.
KINDS = ["carriers", "blocks"]
# The second one makes every position a block of the scan.
EXECUTIONS = [["--layout=position"], ["--layout=sample", "--memory-limit=1"]]


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    directory = tmp_path_factory.mktemp("input")
    for kind in KINDS:
        declaration = ["--unlisted=reference"] if kind == "carriers" else []
        for index in range(COHORT.batch_count):
            path = directory / f"{kind}{index}.vcf"
            COHORT.write_batch(path, index, kind, has_blocks=kind == "blocks")
            cluster.ingest_batch(path.stem, "--samples-per-tile=4", *declaration, path)
    cluster.wait_for_chunks()
    return cluster


@pytest.fixture(params=KINDS)
def kind(request):
    return request.param


def list_batches(kind):
    return ",".join(f"{kind}{index}" for index in range(COHORT.batch_count))


def run_count(store, kind, *arguments):
    output = store.run_command("count", "--batch", list_batches(kind), "--carriers", *arguments)
    assert output.stderr == ""
    header, *lines = output.stdout.splitlines()
    counts = {}
    for line in lines:
        row = dict(zip(header[1:].split("\t"), line.split("\t"), strict=True))
        carriers = [int(name.removeprefix(kind)) for name in row["CARRIERS"].split(",")]
        allele = (row["CHROM"], int(row["POS"]), row["REF"], row["ALT"])
        counts[allele] = (int(row["AC"]), int(row["AN"]), carriers)
        if allele in ALLELES_WITHOUT_FREQUENCY:
            assert row["AF"] == "."
        else:
            assert float(row["AF"]) == pytest.approx(int(row["AC"]) / int(row["AN"]), rel=1e-5)
    assert len(counts) == len(lines)
    return counts


def run_view(store, kind, *arguments):
    """Returns each allele, the counts of its cells, and whether it has an AF. Checks INFO."""
    alleles = []
    for record in store.view_records("-H", "--batch", list_batches(kind), *arguments):
        contig, position, _, reference, alternates, _, _, text, _, *cells = record.split("\t")
        if alternates == ".":
            continue
        info = {key: value.split(",") for key, value in (p.split("=") for p in text.split(";"))}
        calls = [tuple(None if a == "." else int(a) for a in cell.split("/")) for cell in cells]
        site = Site(contig, int(position), [reference, *alternates.split(",")], calls)
        for index, (allele, counts) in enumerate(site.count_alleles()):
            assert (int(info["AC"][index]), int(info["AN"][0])) == counts[:2], record
            if "AF" in info:
                assert float(info["AF"][index]) == pytest.approx(counts[0] / counts[1], rel=1e-5)
            if allele[3] != "<NON_REF>":
                alleles.append((allele, counts, "AF" in info))
    return alleles


def test_count_equals_the_joint_file_and_runs_on_the_nodes(store, kind, tmp_path):
    assert len(EXPECTED_COUNTS) > 400
    with disable_failover(store):
        assert run_count(store, kind, "--stats", tmp_path / "stats.json") == EXPECTED_COUNTS
    assert json.loads((tmp_path / "stats.json").read_text())["fallback_tile_count"] == 0
    assert run_count(store, kind, "--memory-limit=1") == EXPECTED_COUNTS


@pytest.mark.parametrize("execution", EXECUTIONS)
def test_split_rows_are_those_of_count(store, kind, execution):
    expected = [
        (allele, EXPECTED_COUNTS[allele], allele not in ALLELES_WITHOUT_FREQUENCY)
        for allele in run_count(store, kind)
    ]
    assert run_view(store, kind, "--split-alleles", *execution) == expected


@pytest.mark.parametrize("execution", EXECUTIONS)
@pytest.mark.parametrize(("form", "min_share"), [([], 0.3), (["--merge-alleles"], 0.8)])
def test_other_rows_have_the_joint_frequency_or_none(store, kind, form, min_share, execution):
    rows = run_view(store, kind, *form, *execution)
    carriers = {allele: [] for allele in EXPECTED_COUNTS}
    for allele, counts, has_frequency in rows:
        carriers[allele] = sorted(carriers[allele] + counts[2])
        if has_frequency:
            assert counts == JOINT_COUNTS[allele], allele
    assert carriers == {allele: counts[2] for allele, counts in EXPECTED_COUNTS.items()}
    assert sum(has_frequency for *_, has_frequency in rows) > min_share * len(EXPECTED_COUNTS)


@pytest.mark.parametrize("seed", range(3))
def test_answers_do_not_depend_on_the_regions(store, kind, seed):
    offsets = random.Random(seed).sample(range(UNIT_COUNT * len(REFERENCE_UNIT)), 80)
    points = {(contig, start + offset) for contig, start, _ in WINDOWS for offset in offsets}
    regions = ",".join(f"{contig}:{position}" for contig, position in sorted(points))
    expected = {
        (contig, position, reference, alternate): counts
        for (contig, position, reference, alternate), counts in EXPECTED_COUNTS.items()
        if any((contig, position + offset) in points for offset in range(len(reference)))
    }
    assert run_count(store, kind, "-r", regions) == expected
    rows = run_view(store, kind, "--split-alleles", "-r", regions)
    assert {allele: counts for allele, counts, _ in rows} == expected
    for form in ([], ["--merge-alleles"]):
        selection = ["-H", "--batch", list_batches(kind), *form]
        records = set(store.view_records(*selection, "-r", regions))
        assert records and records < set(store.view_records(*selection))


@pytest.mark.parametrize("layout", ["position", "sample"])
def test_python_equals_the_joint_file(store, kind, layout):
    with fidelis.connect(store.config_path) as client:
        table = client.count(batches=list_batches(kind), carriers=True)
        arrays = client.read(batches=list_batches(kind), split_alleles=True, layout=layout)
    alleles = list(zip(*(table[name] for name in ("CHROM", "POS", "REF", "ALT")), strict=True))
    assert sorted(alleles) == sorted(EXPECTED_COUNTS)
    copies, totals, carriers = map(list, zip(*map(EXPECTED_COUNTS.get, alleles), strict=True))
    calls = arrays["call_genotype"]
    assert table["AC"].tolist() == arrays["variant_AC"][:, 0].tolist() == copies
    assert table["AN"].tolist() == arrays["variant_AN"].tolist() == totals
    assert (calls >= 0).sum(axis=(1, 2)).tolist() == totals
    frequencies = [
        math.nan if allele in ALLELES_WITHOUT_FREQUENCY else copy_count / total
        for allele, copy_count, total in zip(alleles, copies, totals, strict=True)
    ]
    assert table["AF"].filled(math.nan).tolist() == pytest.approx(frequencies, nan_ok=True)
    np.testing.assert_array_equal(table["AF"].filled(math.nan), arrays["variant_AF"][:, 0])
    names = [[f"{kind}{sample}" for sample in samples] for samples in carriers]
    assert [row.tolist() for row in table["CARRIERS"]] == names
    assert [arrays["sample_id"][row].tolist() for row in (calls == 1).any(axis=2)] == names


@pytest.mark.parametrize("form", [[], ["--split-alleles"], ["--merge-alleles"]], ids=str)
def test_all_sites_gives_a_sample_its_calls_among_all_samples(store, kind, form):
    def list_calls(column_index, *arguments):
        records = store.view_records("-H", "--fields=GT", *form, *arguments)
        # A missing call has the ploidy of the selected calls.
        rows = (record.replace("./.", ".").split("\t") for record in records)
        return [(*row[:5], row[column_index]) for row in rows]

    first_index = 9 + KINDS.index(kind) * COHORT.sample_count
    for sample in (0, 7):
        expected = list_calls(first_index + sample)
        assert list_calls(9, "--all-sites", "-s", f"{kind}{sample}") == expected
