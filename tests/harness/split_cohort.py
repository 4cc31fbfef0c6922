"""A random joint-called cohort, and the files that separate calls of its batches would give."""

import random
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

# Per sample, its allele indexes; None is a missing allele.
Call = tuple[int | None, ...]
# CHROM, POS, REF and ALT after trimming.
Allele = tuple[str, int, str, str]

CONTIG_LENGTHS = {"chr1": 248956422, "chrX": 156040895, "chrY": 57227415}
# Contig, first position and the ploidies of females and males. Two windows are pseudoautosomal.
WINDOWS = [
    ("chr1", 1_000_000, (2, 2)),
    ("chrX", 1_000_000, (2, 2)),
    ("chrX", 50_000_000, (2, 1)),
    ("chrX", 155_800_000, (2, 2)),
    ("chrY", 10_000_000, (0, 1)),
]
# Repeated, it is the reference of every window. Each variant is in one copy.
REFERENCE_UNIT = "GCATCGAT"
UNIT_COUNT = 60
ALLELE_LISTS = [
    ["C", "T"],
    ["C", "A", "G", "T"],
    ["C", "CGG", "CT"],
    ["CAT", "C", "CT"],
    ["CAT", "CGT", "C", "TAT"],
]


def trim_allele(position: int, reference: str, alternate: str) -> tuple[int, str, str]:
    while alternate.isalpha() and min(len(reference), len(alternate)) > 1:
        if reference[-1] == alternate[-1]:
            reference, alternate = reference[:-1], alternate[:-1]
        elif reference[0] == alternate[0]:
            position, reference, alternate = position + 1, reference[1:], alternate[1:]
        else:
            break
    return position, reference, alternate


@dataclass
class Site:
    contig: str
    position: int
    alleles: list[str]
    calls: list[Call]
    # Samples whose no-call neither their sex nor an overlapping allele explains.
    uncalled_samples: frozenset[int] = frozenset()

    def count_alleles(self) -> Iterator[tuple[Allele, tuple[int, int, list[int]]]]:
        """Yields each ALT allele with its AC, AN and carriers."""
        called = [allele for call in self.calls for allele in call if allele is not None]
        for index, alternate in enumerate(self.alleles[1:], start=1):
            carriers = [sample for sample, call in enumerate(self.calls) if index in call]
            allele = (self.contig, *trim_allele(self.position, self.alleles[0], alternate))
            yield allele, (called.count(index), len(called), carriers)


def format_call(call: Call) -> str:
    return "/".join("." if allele is None else str(allele) for allele in call) or "."


class SplitCohort:
    """Odd samples are male."""

    def __init__(self, seed: int, batch_count: int = 4, samples_per_batch: int = 6) -> None:
        self.generator = random.Random(seed)
        self.batch_count = batch_count
        self.samples_per_batch = samples_per_batch
        self.sample_count = batch_count * samples_per_batch
        self.sites_by_window = [list(self.make_sites(*window)) for window in WINDOWS]

    def count_alleles(self) -> dict[Allele, tuple[int, int, list[int]]]:
        """Returns AC, AN and the carriers of each allele that has a carrier."""
        sites = [site for sites in self.sites_by_window for site in sites]
        return {key: value for site in sites for key, value in site.count_alleles() if value[0]}

    def count_omitted_alleles(self) -> Counter[Allele]:
        """Returns what AN loses of the SNP in CAT>CGT,C: its deletion's carriers are called in the
        joint file, but missing in a batch that lacks the SNP."""
        counts: Counter[Allele] = Counter()
        for site in chain.from_iterable(self.sites_by_window):
            if site.alleles[:3] != ["CAT", "CGT", "C"]:
                continue
            allele = (site.contig, *trim_allele(site.position, "CAT", "CGT"))
            for start in range(0, self.sample_count, self.samples_per_batch):
                calls = site.calls[start : start + self.samples_per_batch]
                if all(1 not in call for call in calls):
                    counts[allele] += sum(len(call) for call in calls if 2 in call)
        return +counts

    def list_alleles_without_frequency(self) -> set[Allele]:
        """Returns the SNPs that a batch lacks, although it has a carrier of their deletion."""
        return set(self.count_omitted_alleles()) | {
            allele
            for sites in self.sites_by_window
            for site in sites
            for start in range(0, self.sample_count, self.samples_per_batch)
            for calls in [site.calls[start : start + self.samples_per_batch]]
            if site.alleles == ["T", "A"] and {None} <= set().union(*calls) <= {None, 0}
            for allele, _ in site.count_alleles()
        }

    def make_sites(self, contig: str, start: int, ploidies: tuple[int, int]) -> Iterator[Site]:
        for unit_index in range(UNIT_COUNT):
            position = start + unit_index * len(REFERENCE_UNIT) + 1
            if self.generator.random() < 0.75:
                alleles = self.generator.choice(ALLELE_LISTS)
                site = Site(contig, position, alleles, self.make_calls(len(alleles), ploidies))
                if self.generator.random() < 0.2:
                    sample = self.generator.randrange(self.sample_count)
                    site.calls[sample] = (None,) * len(site.calls[sample])
                    site.uncalled_samples = frozenset([sample])
                yield site
                continue
            # A carrier of the deletion has no call at the SNP.
            deletion = Site(contig, position, ["CATCG", "C"], self.make_calls(2, ploidies))
            snp = Site(contig, position + 2, ["T", "A"], self.make_calls(2, ploidies))
            for sample, call in enumerate(deletion.calls):
                if 1 in call:
                    snp.calls[sample] = (None,) * len(call)
            yield from (deletion, snp)

    def make_calls(self, allele_count: int, ploidies: tuple[int, int]) -> list[Call]:
        weights = [1.0, *self.generator.choices([0.02, 0.04, 0.3], k=allele_count - 1)]
        return [
            tuple(self.generator.choices(range(allele_count), weights, k=ploidies[sample % 2]))
            for sample in range(self.sample_count)
        ]

    def select_record(self, site: Site, samples: Sequence[int]) -> Site | None:
        """Returns the record of a batch, with only its own alleles and in its own order."""
        calls = [site.calls[sample] for sample in samples]
        carried = sorted({allele for call in calls for allele in call if allele})
        has_no_call = not site.uncalled_samples.isdisjoint(samples)
        if not carried and not has_no_call:
            return None
        indexes = [0, *self.generator.sample(carried, len(carried))]
        alleles = [site.alleles[index] for index in indexes]
        while not has_no_call and all(len(a) > 1 and a[-1] == alleles[0][-1] for a in alleles):
            alleles = [allele[:-1] for allele in alleles]
        calls = [tuple(a if a is None else indexes.index(a) for a in call) for call in calls]
        return Site(site.contig, site.position, alleles, calls)

    def format_blocks(self, window_index: int, samples: range, positions: range) -> Iterator[str]:
        contig, start, ploidies = WINDOWS[window_index]
        calls = " ".join(format_call((0,) * ploidies[sample % 2]) for sample in samples)
        while positions:
            length = self.generator.choice([1, 2, 3, 30])
            block, positions = positions[:length], positions[length:]
            base = REFERENCE_UNIT[(block[0] - start) % len(REFERENCE_UNIT)]
            yield f"{contig} {block[0]} . {base} <NON_REF> . . END={block[-1]} GT {calls}"

    def format_window(self, window_index: int, samples: range, has_blocks: bool) -> Iterator[str]:
        next_position = WINDOWS[window_index][1]
        end = next_position + UNIT_COUNT * len(REFERENCE_UNIT)
        for site in self.sites_by_window[window_index]:
            if (record := self.select_record(site, samples)) is None:
                continue
            reference, *alternates = record.alleles
            if has_blocks:
                gap = range(next_position, site.position)
                yield from self.format_blocks(window_index, samples, gap)
                next_position = max(next_position, site.position + len(reference))
                alternates.append("<NON_REF>")
            calls = " ".join(map(format_call, record.calls))
            alleles = f"{reference} {','.join(alternates) or '.'}"
            yield f"{site.contig} {site.position} . {alleles} . . . GT {calls}"
        if has_blocks:
            yield from self.format_blocks(window_index, samples, range(next_position, end))

    def write_batch(self, path: Path, batch_index: int, prefix: str, *, has_blocks: bool) -> Path:
        """A sample's name is `prefix` and its index."""
        first_sample = batch_index * self.samples_per_batch
        samples = range(first_sample, first_sample + self.samples_per_batch)
        names = " ".join(f"{prefix}{sample}" for sample in samples)
        lines = [
            "##fileformat=VCFv4.2",
            *(f"##contig=<ID={name},length={length}>" for name, length in CONTIG_LENGTHS.items()),
            '##INFO=<ID=END,Number=1,Type=Integer,Description="End">',
            '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
            f"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {names}",
        ]
        for window_index in range(len(WINDOWS)):
            lines += self.format_window(window_index, samples, has_blocks)
        path.write_text("\n".join(lines).replace(" ", "\t") + "\n")
        return path
