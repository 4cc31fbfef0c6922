"""The batches of fidelis-generate, as bcftools reads them."""

import hashlib
from collections import defaultdict

import pytest

from harness import Cohort, get_program_path, read_bcftools_records, run_program, split_records

REALISTIC = Cohort(1000, 2000, is_realistic=True)


@pytest.mark.parametrize(
    ("profile", "expected_digest"),
    [
        ("all", "fa0f1a694143c2ce54ab9dd2d5a5864c2750a9969a4dd0e5ea8ad4b98a25a7a2"),
        ("gt", "b409b9e4a868c6e84aecaa2a5332b7b8cc26565f3d5b4b161c5d81eb875dce37"),
        ("dosage", "63ee389f881c668a420ef8daa5f31b112c37860acfd580e5956ed6aca7bac046"),
    ],
)
def test_default_cohort_is_that_of_the_published_measurements(profile, expected_digest):
    command = Cohort(50, 500, profile).get_generate_command(1)
    output = run_program(*command, "-Ou", text=False).stdout
    assert hashlib.sha256(output).hexdigest() == expected_digest


@pytest.fixture(scope="module")
def realistic_paths(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    return [REALISTIC.write_batch(directory, index, index=False) for index in range(3)]


def test_realistic_header_has_long_names_and_every_contig(realistic_paths):
    lines = run_program("bcftools", "view", "-h", realistic_paths[1]).stdout.splitlines()
    assert sum(line.startswith("##contig=") for line in lines) == 3366
    assert sum(line.startswith("##INFO=") for line in lines) == 15
    names = lines[-1].split("\t")[9:]
    assert names == REALISTIC.get_sample_names(1)
    assert {len(name) for name in names} == {64}


def test_realistic_batches_list_only_their_own_alleles(realistic_paths):
    alternate_lists = defaultdict(set)
    for path in realistic_paths:
        recounted = run_program("bcftools", "+fill-tags", path, "--", "-t", "AC").stdout
        rows = split_records(recounted)[1:]
        assert 0.2 < len(rows) / REALISTIC.site_count < 0.3
        counts = []
        for row in rows:
            columns = row.split("\t", 8)
            info = dict(entry.split("=") for entry in columns[7].split(";"))
            assert len(info) == 15
            assert info["AC"] == info["MLEAC"]
            counts += map(int, info["AC"].split(","))
            alternate_lists[columns[1]].add(columns[4])
        assert min(counts) == 1
        rare_count = sum(count < 0.01 * 2 * REALISTIC.samples_per_batch for count in counts)
        assert 0.8 < rare_count / len(counts) < 0.98
    assert sum(len(lists) > 1 for lists in alternate_lists.values()) > 20


def test_load_driver_checks_answers_on_realistic_batches(cluster, realistic_paths):
    for index, path in enumerate(realistic_paths):
        cluster.ingest_batch(f"batch-{index}", "--unlisted=reference", path)
    options = [f"--config={cluster.config_path}", "--classes=region/all,genome/all", "--batches=3"]
    options += ["--queries=6", "--seconds=1e6", "--threads=2", *REALISTIC.get_options()]
    # It exits with 1 after a wrong answer.
    output = run_program(get_program_path("fidelis-load"), *options).stdout
    assert "region/all" in output
    assert "genome/all" in output


@pytest.mark.parametrize(
    ("options", "bcftools_options"), [([], []), (["--non-reference"], ["--min-ac=1"])]
)
def test_view_of_one_sample_equals_that_of_bcftools(
    realistic_paths, tmp_path, options, bcftools_options
):
    path = tmp_path / "view.bcf"
    run_program(*REALISTIC.get_generate_command(1), "--view-sample=7", *options, "-o", path)
    sample = REALISTIC.get_sample_names(1)[7]
    expected = read_bcftools_records("-s", sample, *bcftools_options, realistic_paths[1])
    assert len(expected) > 1
    assert read_bcftools_records(path) == expected


def test_largest_cohort_stays_within_its_contigs():
    command = Cohort(2, 2_500_000_000, "gt", is_realistic=True).get_generate_command(0)
    output = run_program(*command, "--gene-index=12500", "-Ou", text=False).stdout
    text = run_program("bcftools", "view", input=output, text=False).stdout.decode()
    contig, position = text.splitlines()[-1].split("\t")[:2]
    assert contig == "chr22"
    assert 50_000_000 < int(position) < 50_818_468
