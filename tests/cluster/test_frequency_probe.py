"""A selective frequency filter runs on counts first, and returns the rows of the whole scan."""

import json
import math
import random
import re
from collections import Counter

import pytest

from harness import Cohort
from harness.literal_batches import write_literal_batch
from harness.masked_cohort import KEYS
from harness.scan_stats import disable_failover
from harness.split_cohort import trim_allele

COHORT = Cohort(samples_per_batch=2560, site_count=4000)
SAMPLE_COUNT = 128
CONTIG_LENGTH = 1500
BATCH_OPTIONS = {
    "first": ["--unlisted=reference"],
    "second": ["--unlisted=reference"],
    "fixed": ["--unlisted=missing"],
    "blocks": [],
}
# Each has its own ALT lists.
INDEPENDENT_BATCHES = ["independent0", "independent1", "independent2"]
BASES = "".join(random.Random(0).choices("ACGT", k=CONTIG_LENGTH + 400))


def list_samples(batch):
    return [f"{batch}-{index}" for index in range(SAMPLE_COUNT)]


def draw_alleles(generator, position):
    """Returns REF and ALT of SNPs, indels, complex alleles, or an allele that trimming moves."""
    length = generator.choices([1, 2, 4, 9, 250], [80, 8, 6, 3, 0.2])[0]
    reference = BASES[position : position + length]
    other_bases = sorted(set("ACGT") - {reference[0]})
    # Indels that end in another base are left-aligned.
    last_base = min(set("ACGT") - {reference[-1]})
    alternates = [other_bases[0] + reference[1:], reference + last_base]
    if length > 1:
        alternates += [other_bases[1] + "G" + last_base, reference[:-1] + last_base]
    if reference[0] != reference[-1]:
        alternates.append(reference[0])
    weights = [6, *[1] * (len(alternates) - 1)]
    drawn = generator.choices(alternates, weights, k=generator.choice([1, 1, 1, 2]))
    return reference, sorted(set(drawn))


def draw_cells(generator, alternate_count):
    weights = [0.02, 1, *generator.choices([0.005, 0.3], [24, 1], k=alternate_count)]
    return [
        "/".join(map(str, generator.choices([".", *range(alternate_count + 1)], weights, k=2)))
        + f":{generator.choice([9, 30, 30, 30])}:{generator.choice([19, 99, 99, 99])}"
        for _ in range(SAMPLE_COUNT)
    ]


def draw_site(generator, contig, position, sites_by_allele):
    """All batches list an allele in the same row, without which a bound of AC is undecided."""
    while True:
        reference, alternates = draw_alleles(generator, position)
        site = (position, reference, alternates)
        alleles = [(contig, *trim_allele(position, reference, alt)) for alt in alternates]
        known_sites = [sites_by_allele[allele] for allele in alleles if allele in sites_by_allele]
        if not known_sites:
            sites_by_allele.update(dict.fromkeys(alleles, site))
            return reference, alternates
        if known_sites[0][0] == position:
            return known_sites[0][1:]


def draw_records(generator, has_blocks, sites_by_allele):
    records = []
    for contig in ("chr1", "chr2"):
        end = 0
        for position in sorted(generator.sample(range(1, CONTIG_LENGTH), CONTIG_LENGTH // 4)):
            if has_blocks and position > end + 1 and generator.random() < 0.9:
                cells = " ".join(draw_cells(generator, 0))
                block = f"{BASES[end + 1]} <*> . END={position - 1} GT:DP:GQ {cells}"
                records.append(f"{contig}:{end + 1} {block}")
            reference, alternates = draw_site(generator, contig, position, sites_by_allele)
            cells = " ".join(draw_cells(generator, len(alternates)))
            site = f"{reference} {','.join(alternates)} {generator.choice(['.'] * 9 + ['LowQual'])}"
            records.append(f"{contig}:{position} {site} . GT:DP:GQ {cells}")
            end = max(end, position + len(reference) - 1)
    return records


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    cluster = start_module_cluster()
    cluster.ingest_batch("cohort", COHORT.write_batch(directory))
    generator = random.Random(1)
    sites_by_allele = {}
    for batch, options in BATCH_OPTIONS.items():
        records = draw_records(generator, batch == "blocks", sites_by_allele)
        path = write_literal_batch(directory / f"{batch}.vcf", list_samples(batch), records, KEYS)
        cluster.ingest_batch(batch, path, "--samples-per-tile=64", *options)
    for batch in INDEPENDENT_BATCHES:
        records = draw_records(generator, False, {})
        path = write_literal_batch(directory / f"{batch}.vcf", list_samples(batch), records, KEYS)
        cluster.ingest_batch(batch, path, "--samples-per-tile=64", "--unlisted=reference")
    cluster.wait_for_chunks()
    return cluster


@pytest.fixture
def run_view(store, tmp_path):
    def run_view(*options):
        """Returns the lines and the statistics."""
        with disable_failover(store):
            result = store.run_command("view", "-H", "--stats", tmp_path / "stats.json", *options)
        return result.stdout.splitlines(), json.loads((tmp_path / "stats.json").read_text())

    return run_view


def read_counts(line):
    """Returns the sum of AC, and AN."""
    info = dict(pair.partition("=")[::2] for pair in line.split("\t", 8)[7].split(";"))
    return sum(int(count) for count in info.get("AC", "0").split(",")), int(info.get("AN", 0))


@pytest.mark.parametrize("seed", range(12))
def test_probed_rows_are_those_of_the_whole_scan(run_view, seed):
    generator = random.Random(seed)
    row_form = [[], ["--split-alleles"], ["--merge-alleles"]][seed % 3]
    batches = generator.sample(sorted(BATCH_OPTIONS), generator.randint(3, 4))
    options = [*row_form, f"--batch={','.join(batches)}"]
    for option in (
        ["--min-gq=20", "--min-dp=10"],
        ["--min-gq=21"],
        ["-f", "."],
        ["-r", "chr1:101-700,chr1:710-,chr2:1-1400"],
        ["-s", f"^{list_samples(batches[0])[5]}"],
        ["--fields=GT"],
    ):
        if generator.random() < 0.35 and option[0][:6] not in "".join(options):
            options += option
    all_lines, all_stats = run_view(*options)
    lines, stats = run_view(*options, "--min-ac=20")
    assert lines == [line for line in all_lines if read_counts(line)[0] >= 20]
    assert len(lines) > 20
    assert stats["cell_count"] < all_stats["cell_count"] / 2
    if row_form == ["--split-alleles"]:
        counted_lines = [(line, *read_counts(line)) for line in all_lines]
        passing_lines = [(line, ac) for line, ac, an in counted_lines if an > 0 and ac / an >= 0.06]
        # AN cannot exceed this, so the bound of AC drops each row that the other leaves undecided.
        min_count = math.ceil(0.06 * 2 * SAMPLE_COUNT * len(batches))
        expected = [line for line, ac in passing_lines if ac >= min_count]
        assert run_view(*options, "--min-af=0.06", f"--min-ac={min_count}")[0] == expected
        try:
            lines = run_view(*options, "--min-af=0.06")[0]
        except RuntimeError as error:
            locus = re.search(r"cannot decide (\w+):(\d+),", str(error)).expand(r"\1\t\2\t")
            assert any(line.startswith(locus) and ";AF=" not in line for line, _ in passing_lines)
        else:
            assert lines == [line for line, _ in passing_lines]


def list_undecided_positions(lines):
    """Returns CHROM and POS of the rows with AC < 20 that share an allele with another row."""
    rows = [line.split("\t", 5) for line in lines]
    row_alleles = [
        [(row[0], *trim_allele(int(row[1]), row[3], alt)) for alt in row[4].split(",")]
        for row in rows
    ]
    row_counts = Counter(allele for alleles in row_alleles for allele in alleles)
    return [
        row[:2]
        for line, row, alleles in zip(lines, rows, row_alleles, strict=True)
        if read_counts(line)[0] < 20 and any(row_counts[allele] > 1 for allele in alleles)
    ]


@pytest.mark.parametrize("row_form", [[], ["--split-alleles"], ["--merge-alleles"]])
def test_probe_of_batches_with_different_alternate_lists(run_view, tmp_path, row_form):
    options = [*row_form, f"--batch={','.join(INDEPENDENT_BATCHES)}"]
    if row_form != ["--split-alleles"]:
        positions = list_undecided_positions(run_view(*options)[0])
        with pytest.raises(RuntimeError, match="its calls in another row"):
            run_view(*options, "--min-ac=20")
        loci = {(name, index) for name in ("chr1", "chr2") for index in range(1, CONTIG_LENGTH)}
        for row in (line.split("\t", 4) for line in run_view("-G", options[-1])[0]):
            if row[:2] in positions:
                loci -= {(row[0], int(row[1]) + offset) for offset in range(len(row[3]))}
        regions_path = tmp_path / "regions.bed"
        regions_path.write_text(
            "".join(f"{name}\t{end - 1}\t{end}\n" for name, end in sorted(loci))
        )
        options += ["-R", regions_path]
    all_lines, all_stats = run_view(*options)
    lines, stats = run_view(*options, "--min-ac=20")
    assert lines == [line for line in all_lines if read_counts(line)[0] >= 20]
    assert len(lines) > 20
    assert stats["cell_count"] < all_stats["cell_count"] / 2


def test_rows_after_the_end_of_a_probe_are_read(run_view):
    options = ["--split-alleles", "--batch=first,second,blocks"]
    all_lines, all_stats = run_view(*options)
    # This limit has room for 40 candidates.
    lines, stats = run_view(*options, "--min-ac=20", "--memory-limit=64K")
    assert lines == [line for line in all_lines if read_counts(line)[0] >= 20]
    assert run_view(*options, "--min-ac=20")[1]["cell_count"] < stats["cell_count"]
    assert stats["cell_count"] < all_stats["cell_count"]


def test_undefined_frequency_is_refused(store):
    options = ["-H", "--batch=first,second,fixed", "--min-af=0.9"]
    result = store.run_command("view", *options, check=False)
    assert result.returncode != 0
    assert "give --split-alleles" in result.stderr


def test_few_rare_rows_take_few_bytes(run_view):
    all_lines, all_stats = run_view("--batch=cohort", "--fields=GT", "--min-ac=0")
    expected = [line for line in all_lines if 20 <= read_counts(line)[0] <= 30]
    assert len(expected) > len(all_lines) / 100

    def count_cell_bytes(stats):
        return stats["bytes_read"]["total"] - stats["bytes_read"]["site"]

    lines, stats = run_view("--batch=cohort", "--fields=GT", "--min-ac=20", "--max-ac=30")
    assert lines == expected
    assert count_cell_bytes(stats) < count_cell_bytes(all_stats) / 2


def test_filter_that_keeps_most_rows_reads_all_cells(run_view):
    options = ["--split-alleles", "--batch=first,second,blocks"]
    all_lines, all_stats = run_view(*options)
    lines, stats = run_view(*options, "--max-ac=20")
    assert lines == [line for line in all_lines if read_counts(line)[0] <= 20]
    assert stats["cell_count"] == all_stats["cell_count"]
