"""A random joint call keeps its frequencies in batches that each spell it in their own way."""

import random
import re
from dataclasses import dataclass

import pytest

from harness.frequency_text import format_frequency
from harness.literal_batches import COMMON_KEYS

BATCH_KINDS = ["carriers", "local", "length_blocks", "end_blocks"]
BATCH_SAMPLE_COUNT = 3
SITE_DISTANCE = 1000
MAX_FREQUENCY = 0.1


@dataclass
class Site:
    position: int
    reference: str
    alternates: list[str]
    # The bases after POS.
    length: int
    # By sample; empty for a no-call.
    calls: list[list[int]]


def draw_site(generator, position, sample_count):
    length = generator.choice([3, 60, 150, 400])
    reference, alternates, length = generator.choice(
        [
            ("A", ["G", "T"], 0),
            ("A" + "C" * length, ["A"], length),
            ("A", ["A" + "C" * length, "AG"], 0),
            ("A", ["A]chr2:500]"], 0),
            *(("A", [allele], length) for allele in ("<DEL>", "<DUP>", "<INV>")),
        ]
    )
    weights = [8] + [1] * len(alternates)
    no_call_rate = generator.choice([0, 0.1, 0.7])
    calls = [
        generator.choices(range(len(weights)), weights, k=2 * (generator.random() >= no_call_rate))
        for _ in range(sample_count)
    ]
    return Site(position, reference, alternates, length, calls)


def spell_site(generator, site, alternates):
    """Returns REF, ALT, FILTER and INFO."""
    reference, info = site.reference, "."
    if site.alternates[0].startswith("<"):
        reference = generator.choice("AaN")
        end = f"END={site.position + site.length}"
        difference = {"<DEL>": -site.length, "<DUP>": site.length, "<INV>": 0}[site.alternates[0]]
        info = generator.choice([end, f"SVLEN={site.length}", f"{end};SVLEN={difference}"])
        info += f";SVTYPE={site.alternates[0][1:-1]}"
    elif "]" in site.alternates[0]:
        reference, info = generator.choice("AaN"), "SVTYPE=BND"
        alternates = [allele.replace("A", reference) for allele in alternates]
    return f"{reference} {','.join(alternates) or '.'} . {info}"


def format_local_cell(generator, call):
    if not call:
        return ".:."
    alleles = sorted({0, *call})
    genotype = generator.choice(["", "|"]) + "|".join(str(alleles.index(index)) for index in call)
    return f"{genotype}:{','.join(map(str, alleles[1:])) or '.'}"


def list_site_records(generator, kind, site, calls):
    alleles = sorted({0}.union(*calls))
    alternates = [site.alternates[index - 1] for index in alleles[1:]]
    calls = [[alleles.index(index) for index in call] for call in calls]
    cells = ["/".join(map(str, call)) or "." for call in calls]
    is_reference = set(cells) == {"0/0"}
    records = []
    if kind == "length_blocks":
        lengths = [generator.randint(500, 900) if cell == "0/0" else 50 for cell in cells]
        blocks = " ".join(f"0/0:{length}" for length in lengths)
        records.append(f"{site.position - 50} N <*> . . GT:LEN {blocks}")
        cells = ["." if cell == "0/0" else cell for cell in cells]
    elif kind == "end_blocks" and is_reference:
        step = generator.choice([100, 900])
        for start in range(site.position - 50, site.position + 500, step):
            records.append(f"{start} N <NON_REF> . END={start + step - 1} GT {' '.join(cells)}")
    if is_reference:
        return records
    if kind == "local":
        cells = [format_local_cell(generator, call) for call in calls]
    columns = [spell_site(generator, site, alternates), "LGT:LAA" if kind == "local" else "GT"]
    return [*records, " ".join([str(site.position), *columns, *cells])]


def get_allele_key(position, alternate):
    return int(position), alternate[1:] if "]" in alternate else alternate


@pytest.mark.parametrize("seed", range(12))
def test_frequencies_equal_those_of_the_joint_call(batches, seed):
    generator = random.Random(seed)
    kinds = generator.choices(BATCH_KINDS, k=4)
    sites = [
        draw_site(generator, index * SITE_DISTANCE, len(kinds) * BATCH_SAMPLE_COUNT)
        for index in range(1, 81)
    ]
    for index, kind in enumerate(kinds):
        samples = slice(index * BATCH_SAMPLE_COUNT, (index + 1) * BATCH_SAMPLE_COUNT)
        records = [
            record
            for site in sites
            for record in list_site_records(generator, kind, site, site.calls[samples])
        ]
        batches.add_batch(records, "--unlisted=reference", keys=COMMON_KEYS)

    expected_counts = {}
    for site in sites:
        called_alleles = [index for call in site.calls for index in call]
        for index in set(called_alleles) - {0}:
            key = get_allele_key(site.position, site.alternates[index - 1])
            expected_counts[key] = (called_alleles.count(index), len(called_alleles))
    rows, _ = batches.run_query("count")
    keys = [get_allele_key(row[1], row[3]) for row in rows]
    assert sorted(keys) == sorted(expected_counts)
    undefined_positions = {int(row[1]) for row in rows if row[6] == "."}
    assert undefined_positions <= {site.position for site in sites if site.length >= 200}
    for key, row, info in zip(keys, rows, batches.view_info("--split-alleles"), strict=True):
        copy_count, allele_number = expected_counts[key]
        assert int(row[4]) == copy_count, row
        assert f"AC={row[4]};AN={row[5]};{'N_' if row[6] == '.' else 'AF='}" in info
        if row[6] != ".":
            frequency = format_frequency(copy_count / allele_number)
            assert row[5:7] == [str(allele_number), frequency], row

    positions = {site.position for site in sites} - undefined_positions
    regions = ",".join(f"chr1:{position}" for position in positions)
    rare_keys = {
        key
        for key, (copy_count, allele_number) in expected_counts.items()
        if key[0] in positions and copy_count / allele_number <= MAX_FREQUENCY
    }
    assert rare_keys
    assert "length_blocks" in kinds or not undefined_positions
    for command, column in (("count", 3), ("calls", 3), ("view --split-alleles", 4)):
        arguments = [*command.split(), f"--max-af={MAX_FREQUENCY}"]
        rows, _ = batches.run_query(*arguments, "-r", regions)
        assert {get_allele_key(row[1], row[column]) for row in rows} == rare_keys
        try:
            all_rows, _ = batches.run_query(*arguments)
        except RuntimeError as error:
            position = re.search(r"cannot decide chr1:(\d+), .* FORMAT/LEN", str(error))[1]
            assert int(position) in undefined_positions
            continue
        assert [row for row in all_rows if int(row[1]) in positions] == rows
        assert {get_allele_key(row[1], row[column]) for row in all_rows} == {
            key for key, (count, total) in expected_counts.items() if count / total <= MAX_FREQUENCY
        }
