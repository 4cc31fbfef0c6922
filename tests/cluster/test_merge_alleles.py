"""--merge-alleles against `bcftools merge`."""

import itertools

import pytest

from harness import SHARED_INPUT_DIRECTORY, Cohort, run_program, split_records
from harness.expected_merge import add_derived_calls

REAL_FILE_NAMES = [
    "hail_joint_100s_chr22",
    "vcflib_1kg_phase3_2504s_chr22",
]
# REF and ALT of each class that bcftools tells apart, and None for no record.
ALLELES = [None, "A .", "A C", "A G,C", "A G,<NON_REF>", "A AT", "AC A", "ACC A", "AC TT", "ACC TG"]
ALLELES += ["AC A,TC", "AC *,ACC"]
CONTAINED_ALLELES = {"AC TT": ["A T"], "ACC TG": ["A T", "A G", "AC TT", "AC A", "ACC A"]}


def write_half(path, sample_names, output_path):
    """Keeps the records and alleles that `sample_names` carry, as a separate joint call would."""
    options = ["-s", ",".join(sample_names), "--trim-alt-alleles", "--min-ac=1", "-o", output_path]
    run_program("bcftools", "view", *options, path)
    run_program("bcftools", "index", output_path)
    return output_path


@pytest.mark.parametrize("name", ["generated", *REAL_FILE_NAMES])
def test_halves_merge_as_with_bcftools(cluster, tmp_path, name):
    if name == "generated":
        path = Cohort(samples_per_batch=60, site_count=3000).write_batch(tmp_path)
    else:
        source_path = SHARED_INPUT_DIRECTORY / "public" / "real" / f"{name}.vcf.gz"
        if not source_path.exists():
            pytest.skip(f"{source_path} is absent")
        # bcftools takes the contigs that the header lacks from the index.
        path = tmp_path / "input.vcf.gz"
        run_program("bcftools", "view", "-o", path, source_path)
        run_program("bcftools", "index", path)
    names = run_program("bcftools", "query", "-l", path).stdout.split()
    halves = [write_half(path, names[index::2], tmp_path / f"{index}.bcf") for index in range(2)]
    for index, half in enumerate(halves):
        cluster.ingest_batch(f"half{index}", half)
    merged = run_program("bcftools", "merge", *halves).stdout
    expected = run_program(
        "bcftools", "annotate", "-x", "^INFO/END,INFO/SVLEN,INFO/SVTYPE", input=merged
    ).stdout
    records = cluster.view_records("--merge-alleles", "--no-info")
    assert records == add_derived_calls(split_records(expected), halves)
    assert len(records) < len(cluster.view_records("-G"))


def test_every_combination_of_classes_groups_as_with_bcftools(cluster, tmp_path):
    paths = [tmp_path / f"{index}.bcf" for index in range(3)]
    for index, path in enumerate(paths):
        lines = [
            "##fileformat=VCFv4.2",
            "##contig=<ID=1>",
            '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
            f"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT s{index}".replace(" ", "\t"),
        ]
        for number, combination in enumerate(itertools.product(ALLELES, repeat=3), start=1):
            if alleles := combination[index]:
                genotype = "0/0" if alleles.endswith(".") else "0/1"
                lines.append(f"1 {10 * number} . {alleles} . . . GT {genotype}".replace(" ", "\t"))
        run_program("bcftools", "view", "-o", path, input="\n".join(lines) + "\n")
        run_program("bcftools", "index", path)
        cluster.ingest_batch(f"batch{index}", path)
    expected = add_derived_calls(
        split_records(run_program("bcftools", "merge", *paths).stdout), paths, CONTAINED_ALLELES
    )
    assert cluster.view_records("--merge-alleles", "--no-info") == expected
