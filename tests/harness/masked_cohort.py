"""Random SNPs with GQ and DP in batches of each kind, and the answers that the manual defines."""

import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from harness.cluster import Cluster
from harness.frequency_text import format_frequency
from harness.literal_batches import COMMON_KEYS, write_literal_batch

KEYS = [
    *COMMON_KEYS,
    "FORMAT AD R Integer",
    *(f"FORMAT {name} 1 Integer" for name in ("DP", "GQ", "MIN_DP")),
]
# The first batch lists every site, and the others only the alleles that they carry.
BATCH_OPTIONS = {
    "joint": [],
    "reference": ["--unlisted=reference"],
    "missing": ["--unlisted=missing"],
    "blocks": [],
}
SAMPLES_PER_BATCH = 11
SAMPLES = [f"{batch}-{index}" for batch in BATCH_OPTIONS for index in range(SAMPLES_PER_BATCH)]
POSITIONS = range(10, 3000, 10)
ALTERNATES = "CGT"
# The DP of every block, which counts only where its MIN_DP is missing.
BLOCK_DEPTH = 50


@dataclass(frozen=True)
class Cell:
    # One character per allele: its base, or "." if it is not called. REF is A.
    bases: str
    depths: dict[str, int]
    depth: int | None
    quality: int | None


@dataclass(frozen=True)
class Filters:
    min_gq: int | None = None
    min_dp: int | None = None
    max_af: float | None = None

    def list_flags(self) -> list[str]:
        pairs = [(name, value) for name, value in vars(self).items() if value is not None]
        return [f"--{name.replace('_', '-')}={value}" for name, value in pairs]

    def mask_bases(self, cell: Cell) -> str:
        for minimum, value in ((self.min_gq, cell.quality), (self.min_dp, cell.depth)):
            if minimum is not None and (value is None or value < minimum):
                return "." * len(cell.bases)
        return cell.bases


def format_number(value: int | None) -> str:
    return "." if value is None else str(value)


def format_genotype(bases: str, alleles: str) -> str:
    return "/".join("." if base == "." else str(max(alleles.find(base), 0)) for base in bases)


def format_fields(cell: Cell, alleles: str) -> list[str]:
    """Returns GT, AD, DP and GQ."""
    depths = ",".join(str(cell.depths[base]) for base in alleles)
    numbers = map(format_number, (cell.depth, cell.quality))
    return [format_genotype(cell.bases, alleles), depths, *numbers]


def list_batch_samples(batch: str) -> list[str]:
    return [sample for sample in SAMPLES if sample.startswith(batch)]


class MaskedCohort:
    def __init__(self, seed: int) -> None:
        self.generator = random.Random(seed)
        self.cells: dict[tuple[int, str], Cell] = {}
        self.alternates: dict[tuple[int, str], str] = {}
        for position in POSITIONS:
            weights = [1, 0.02, *self.generator.choices([0.002, 0.015, 0.2], [5, 3, 1], k=3)]
            for batch in BATCH_OPTIONS:
                cells = {sample: self.make_cell(weights) for sample in list_batch_samples(batch)}
                self.cells |= {(position, sample): cell for sample, cell in cells.items()}
                carried = "".join(cell.bases for cell in cells.values())
                listed = [base for base in ALTERNATES if base in carried or batch == "joint"]
                self.generator.shuffle(listed)
                self.alternates[position, batch] = "".join(listed)

    def make_cell(self, weights: Sequence[float]) -> Cell:
        ploidy = self.generator.choices([1, 2, 3], [2, 97, 1])[0]
        return Cell(
            "".join(self.generator.choices("A." + ALTERNATES, weights, k=ploidy)),
            {base: self.generator.randrange(130) for base in "A" + ALTERNATES},
            self.generator.choices([None, 9, 10, 30, 300, 40000], [2, 4, 8, 30, 2, 1])[0],
            self.generator.choices([None, 0, 19, 20, 99], [1, 1, 2, 4, 12])[0],
        )

    def format_record(self, position: int, batch: str) -> str | None:
        cells = [self.cells[position, sample] for sample in list_batch_samples(batch)]
        if alternates := self.alternates[position, batch]:
            texts = [":".join(format_fields(cell, "A" + alternates)) for cell in cells]
            return f"{position} A {','.join(alternates)} . . GT:AD:DP:GQ {' '.join(texts)}"
        if batch != "blocks":
            return None
        fields = [format_fields(cell, "A") for cell in cells]
        texts = [f"{call}:{BLOCK_DEPTH}:{quality}:{depth}" for call, _, depth, quality in fields]
        return f"{position - 2} A <*> . END={position + 2} GT:DP:GQ:MIN_DP {' '.join(texts)}"

    def ingest_batches(self, cluster: Cluster, directory: Path) -> None:
        for batch, options in BATCH_OPTIONS.items():
            records = [self.format_record(position, batch) for position in POSITIONS]
            path = directory / f"{batch}.vcf"
            write_literal_batch(path, list_batch_samples(batch), list(filter(None, records)), KEYS)
            cluster.ingest_batch(batch, "--samples-per-tile=4", *options, path)

    def resolve_call(
        self, position: int, alternate: str, sample: str, filters: Filters
    ) -> tuple[str, str]:
        """Returns where the call comes from, and its bases."""
        batch = sample.partition("-")[0]
        alternates = self.alternates[position, batch]
        if batch == "missing" and alternate not in alternates:
            return "unlisted", ""
        if batch == "reference" and not alternates:
            return "assumed", "AA"
        cell = self.cells[position, sample]
        if not alternates and cell.depth is None:
            cell = replace(cell, depth=BLOCK_DEPTH)
        bases = filters.mask_bases(cell)
        if not alternates and "." in bases:
            # A block covers only the samples that are fully called.
            bases = ""
        return "listed" if alternate in alternates else "derived", bases

    def count_allele(
        self, position: int, alternate: str, samples: Sequence[str], filters: Filters
    ) -> dict[str, str]:
        """Returns the row of `count --carriers`."""
        names = "AC AN N_HET N_HOM N_HEMI N_NONCARRIER N_MISSING N_UNLISTED N_DERIVED N_ASSUMED"
        counts = dict.fromkeys(names.split(), 0)
        carriers = []
        for sample in samples:
            origin, bases = self.resolve_call(position, alternate, sample, filters)
            called = bases.replace(".", "")
            counts["AC"] += called.count(alternate)
            counts["AN"] += len(called)
            if not called:
                counts["N_UNLISTED" if origin == "unlisted" else "N_MISSING"] += 1
            elif alternate not in called:
                counts["N_NONCARRIER"] += 1
                counts["N_DERIVED"] += origin == "derived"
                counts["N_ASSUMED"] += origin == "assumed"
            else:
                carriers.append(sample)
                zygosity = "N_HOM" if set(called) == {alternate} else "N_HET"
                counts["N_HEMI" if len(called) == 1 else zygosity] += 1
        return {name: str(value) for name, value in counts.items()} | {
            "CHROM": "chr1",
            "POS": str(position),
            "END": str(position),
            "REF": "A",
            "ALT": alternate,
            "AF": format_frequency(counts["AC"] / counts["AN"]) if counts["AN"] else ".",
            "CARRIERS": ",".join(carriers) or ".",
        }

    def list_alleles(self, samples: Sequence[str], filters: Filters) -> Iterator[tuple[int, str]]:
        """`samples` includes one of the joint batch."""
        for position in POSITIONS:
            for alternate in ALTERNATES:
                row = self.count_allele(position, alternate, samples, filters)
                copy_count, total = int(row["AC"]), int(row["AN"])
                if filters.max_af is None or (total > 0 and copy_count / total <= filters.max_af):
                    yield position, alternate

    def list_calls(self, samples: Sequence[str], filters: Filters) -> list[list[str]]:
        """Returns the sorted rows of `calls --fields GT,AD,DP,GQ`."""
        return sorted(
            ["chr1", str(position), "A", alternate, sample]
            + format_fields(self.cells[position, sample], "A" + alternate)
            for position, alternate in self.list_alleles(samples, filters)
            for sample in samples
            if alternate in self.resolve_call(position, alternate, sample, filters)[1]
        )
