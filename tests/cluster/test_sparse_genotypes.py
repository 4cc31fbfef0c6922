"""Counts chunks and the GT sections of sparse chunks give the answers of the tiles."""

import json
import random

import pytest

from harness import Cohort, get_program_path, run_program
from harness.chunk_files import list_chunks
from harness.literal_batches import COMMON_KEYS, LiteralBatches
from harness.scan_stats import disable_failover

KEYS = [*COMMON_KEYS, "FORMAT DS A Float"]
KEYS += [f"FORMAT {name} 1 Integer" for name in ("GQ", "DP", "MIN_DP")]
SEQUENCE = "ACGT" * 50
USUAL_MASK = ["--min-gq=20", "--min-dp=10"]
MASKS = [[], USUAL_MASK, ["--min-gq=20"], ["--min-dp=10"], ["--min-gq=30", "--min-dp=8"]]
# A forced layout reads no sparse chunk.
TILES = "--layout=position"


def make_cell(generator, allele_count, field_count):
    def draw_allele():
        return generator.choices(["0", ".", str(generator.randrange(allele_count))], [30, 1, 6])[0]

    alleles = [draw_allele() for _ in range(generator.choices([1, 2, 3], [2, 97, 1])[0])]
    values = generator.choices(
        [".", "0", "9", "19", "25", "40"], [1, 1, 1, 1, 9, 30], k=field_count
    )
    return ":".join([generator.choice("/|").join(alleles), *values])


def make_records(generator, sample_count, has_blocks):
    """Deletions overlap the following records."""
    records, position = [], 1
    while (position := position + generator.choice([1, 1, 2, 5])) < 150:
        if has_blocks and generator.random() < 0.6:
            start, position = position, position + generator.randrange(6)
            site, fields, alternates = (
                f"{start} {SEQUENCE[start]} <*> . END={position}",
                "GT:GQ:MIN_DP",
                [],
            )
        else:
            reference = SEQUENCE[position : position + generator.choice([1, 1, 1, 3])]
            choices = [base + reference[1:] for base in "ACGT" if base != reference[0]]
            choices += [reference[0]] if len(reference) > 1 else []
            alternates = generator.sample(choices, generator.choice([1, 1, 2, 3]))
            site = f"{position} {reference} {','.join(alternates)} . ."
            fields = generator.choices(["GT:GQ:DP", "GT:DP"], [9, 1])[0]
        cells = (
            make_cell(generator, len(alternates) + 1, fields.count(":"))
            for _ in range(sample_count)
        )
        records.append(" ".join([site, fields, *cells]))
    return records


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    """The last batch has the full grid of masks."""
    batches = LiteralBatches(start_module_cluster(), tmp_path_factory.mktemp("batch"))
    generator = random.Random(1)
    for sample_count, has_blocks in [(130, False), (150, True), (2048, False)]:
        options = ["--samples-per-tile=48"]
        options += [] if has_blocks else ["--unlisted=reference"]
        batches.add_batch(make_records(generator, sample_count, has_blocks), *options, keys=KEYS)
    batches.cluster.wait_for_chunks()
    return batches


def run_query(cluster, directory, suffix, *arguments):
    """Returns the contents of the output files, and the statistics."""
    for path in directory.glob("output.*"):
        path.unlink()
    stats_path = directory / "stats.json"
    with disable_failover(cluster):
        cluster.run_command(*arguments, "-o", directory / f"output.{suffix}", "--stats", stats_path)
    outputs = [path.read_bytes() for path in sorted(directory.glob("output.*"))]
    return outputs, json.loads(stats_path.read_text())


def draw_selection(generator, store):
    start = generator.randrange(1, 100)
    names = generator.sample(store.names, generator.randint(1, 3))
    options = [f"-rchr1:{start}-{start + generator.randint(30, 150)}", "--batch", ",".join(names)]
    return names, [*options, *generator.choice([[], ["--unlisted=missing"]])]


@pytest.mark.parametrize("seed", range(20))
def test_counts_equal_those_of_tasks(store, tmp_path, seed):
    generator = random.Random(seed)
    names, options = draw_selection(generator, store)
    if mask := MASKS[seed % len(MASKS)]:
        options += [*mask, "--absent-mask-field", generator.choice(["keep", "mask"])]
    query = (store.cluster, tmp_path, "tsv", "count", *options)
    expected, tile_stats = run_query(*query, TILES)
    assert tile_stats["chunk_site_count"] == 0
    is_in_grid = mask != MASKS[-1] or store.names[-1] in names
    outputs, stats = run_query(*query)
    assert outputs == expected
    assert (stats["chunk_site_count"] > 0) == is_in_grid
    assert stats["tile_request_count"] == 0 or len(names) > 1 or not is_in_grid


@pytest.mark.parametrize("seed", range(25))
def test_packed_pgen_equals_that_of_cells(store, tmp_path, seed):
    generator = random.Random(seed)
    names, options = draw_selection(generator, store)
    options += ["--half-call", generator.choice(["haploid", "missing", "reference"])]
    options += generator.choice([[], ["--split-alleles"], ["--split-alleles", "--max-af=0.05"]])
    if len(names) > 1 and "--split-alleles" not in options:
        # A stored row is refused if another batch has other alleles at its position.
        options.append("--split-alleles")
    if "--max-af=0.05" in options and "--unlisted=missing" not in options:
        # Some samples have no usual ploidy, so their assumption leaves AF undefined.
        options.append("--unlisted=missing")
    options += generator.choice([[], [f"-s^{names[0]}-3,{names[0]}-70"]])
    if mask := MASKS[seed % len(MASKS)]:
        options += [*mask, "--absent-mask-field", ("keep", "mask")[seed // len(MASKS) % 2]]
    query = (store.cluster, tmp_path, "pgen", "view", "--allow-ploidy-conflicts", *options)
    # No record has DS, but its selection keeps GT as cells.
    unbounded_query = [argument for argument in query if argument != "--max-af=0.05"]
    expected, _ = run_query(*unbounded_query, "--fields=GT,DS")
    if "--max-af=0.05" in options:
        # A bound excludes DS, so VCF output tells which rows the cells select.
        assert run_query(*unbounded_query)[0] == expected
        expected, _ = run_query(*query, TILES)
        variant_lines = (tmp_path / "output.pvar").read_text().splitlines()
        half_call_index = options.index("--half-call")
        view_options = options[:half_call_index] + options[half_call_index + 2 :]
        records = store.cluster.view_records("-H", "--fields=GT", *view_options)
        assert [line.split("\t")[:8] for line in variant_lines if line[0] != "#"] == [
            record.split("\t")[:8] for record in records
        ]
    needs_block_depths = store.names[1] in names and len(names) > 1
    reads_tiles = mask == MASKS[-1] or needs_block_depths
    outputs, stats = run_query(*query)
    assert outputs == expected
    assert (stats["bytes_read"]["position_major"] > 0) == reads_tiles
    assert run_query(*query, generator.choice([TILES, "--layout=sample"]))[0] == expected


def test_mask_of_an_absent_field_is_refused(store, tmp_path):
    export = ["view", "--split-alleles", "--half-call=missing", "-o", tmp_path / "output.pgen"]
    for command in (["count"], [*export, "--allow-ploidy-conflicts"]):
        result = store.cluster.run_command(*command, *USUAL_MASK, check=False)
        assert result.returncode == 1 and "--absent-mask-field" in result.stderr


def drop_caches(cluster):
    run_program(get_program_path("fidelis-node-stats"), "--drop-caches", env=cluster.environment)


def test_withdrawal_and_lost_chunks_change_no_answer(cluster, tmp_path):
    cohort = Cohort(192, 12000, is_realistic=True)
    for index in range(2):
        path = cohort.write_batch(tmp_path, index)
        cluster.ingest_batch(f"b{index}", "--unlisted=reference", "--samples-per-tile=64", path)
    cluster.wait_for_chunks()

    def compare_with_tiles():
        """Returns, for the count of one batch and for each view, whether it read no tile."""
        queries = [
            ["tsv", "count", "--batch=b0", *USUAL_MASK],
            ["tsv", "count"],
            ["pgen", "view", "--split-alleles", *USUAL_MASK],
            ["vcf", "view", "--fields=GT"],
        ]
        results = []
        for query in queries:
            actual, stats = run_query(cluster, tmp_path, *query)
            assert actual == run_query(cluster, tmp_path, *query, TILES)[0]
            if query[1] == "view":
                results.append(stats["bytes_read"]["position_major"] == 0)
            elif "--batch=b0" in query:
                results.append(stats["tile_request_count"] == 0)
        return results

    assert all(compare_with_tiles())
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", cohort.get_sample_names(0)[70])
    assert not any(compare_with_tiles())
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert all(compare_with_tiles())

    cluster.run_command("admin", "pause-maintenance")
    paths = [chunk.path for chunk in list_chunks(cluster) if chunk.is_sparse]
    # The indexes stay intact, so that the reads of pages fail.
    for path in paths:
        with path.open("r+b") as file:
            for offset in range(8200, path.stat().st_size - 4096, 4096):
                file.seek(offset)
                file.write(b"corrupt")
    drop_caches(cluster)
    assert not any(compare_with_tiles()[1:])
    for path in paths:
        path.write_bytes(b"")
    drop_caches(cluster)
    assert not any(compare_with_tiles())
