"""Draws queries, each with the checksum of its right answer."""

import bisect
import itertools
import math
import random
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from main_benchmark.store import Store

DENSE_MIX = {
    f"{kind}/{fields}": weight
    for kind, weight in {
        "region": 10,
        "genome": 3,
        "variant": 10,
        "exons": 5,
        "region-subset": 5,
        "genome-subset": 1,
    }.items()
    for fields in ("all", "gt")
}
SPARSE_COMMANDS = {
    "calls": ["calls", "-H"],
    "count": ["count", "-H"],
    "pgen": ["view", "--split-alleles"],
}
# As in bench/answers/site_answers.h.
FILTER_OPTIONS = {
    "plain": [],
    "masked": ["--min-gq=20", "--min-dp=10"],
    "rare": ["--max-af=0.01"],
    "masked-rare": ["--min-gq=20", "--min-dp=10", "--max-af=0.01"],
}
SPARSE_CLASSES = [f"{kind}/{name}" for kind in SPARSE_COMMANDS for name in FILTER_OPTIONS]
MIXES: dict[str, Mapping[str, float]] = {
    "dense": DENSE_MIX,
    "full": {
        **DENSE_MIX,
        **dict.fromkeys(SPARSE_CLASSES, sum(DENSE_MIX.values()) / len(SPARSE_CLASSES)),
    },
}
KINDS_BY_POOL = {
    "genes": ("region", "region-subset"),
    "genomes": ("genome", "genome-subset"),
    "lookups": ("variant", "exons"),
    "sparse": tuple(SPARSE_COMMANDS),
}
EXON_GENE_COUNT = 10
SITES_PER_EXON = 30
REGION_SUBSET_SAMPLE_COUNT = 100
GENOME_SUBSET_SAMPLE_COUNT = 10
MAX_RECORD_LENGTH = 10
CHECKSUM_MODULUS = 2**64

Gene = Mapping[str, Any]


@dataclass(frozen=True)
class Query:
    query_class: str
    # For bench/client/.
    request: Mapping[str, Any]
    expected_checksum: int
    regions: Sequence[str] = ()
    sample_indexes: Sequence[int] = ()


def format_region(contig: str, start: int, end: int) -> str:
    return f"{contig}:{start + 1}-{end}"


def get_gene_range(gene: Gene) -> tuple[str, int, int]:
    return gene["contig"], gene["start"], gene["end"]


class EvenSampler:
    """Draws indexes by weight, so that even a few draws have nearly the expected shares."""

    def __init__(self, weights: Sequence[float], irrational_step: float, offset: float) -> None:
        self.cumulative_weights = list(itertools.accumulate(weights))
        self.points = itertools.count(offset, irrational_step)

    def draw_index(self) -> int:
        return bisect.bisect(
            self.cumulative_weights, next(self.points) % 1 * self.cumulative_weights[-1]
        )


class QueryFactory:
    def __init__(self, store: Store) -> None:
        answers = store.load_gene_answers(store.shape.batches)
        self.genes: list[Gene] = answers["genes"]
        self.sample_stride: int = answers["sample_stride"]
        self.genome_answers = store.load_genome_answers()
        self.batches = store.shape.list_gene_batches()
        self.sample_names = [
            name for batch in self.batches for name in batch.cohort.get_sample_names(batch.index)
        ]
        self.genome_batch = store.shape.make_genome_batch()
        self.genome_names = self.genome_batch.cohort.get_sample_names(self.genome_batch.index)

    def draw_queries(
        self, mix: Mapping[str, float], count: int, seed: str, zipf_exponent: float = 1
    ) -> list[Query]:
        generator = random.Random(seed)
        # Every trace has the same popular genes, which are in different site groups.
        genes = random.Random(0).sample(self.genes, len(self.genes))
        weights = [rank**-zipf_exponent for rank in range(1, len(genes) + 1)]
        class_sampler = EvenSampler(list(mix.values()), (math.sqrt(5) - 1) / 2, generator.random())
        gene_samplers = {
            name: EvenSampler(weights, math.sqrt(2), generator.random()) for name in mix
        }
        queries = []
        for _ in range(count):
            name = list(mix)[class_sampler.draw_index()]
            gene_count = EXON_GENE_COUNT if name.startswith("exons") else 1
            ranks = sorted({gene_samplers[name].draw_index() for _ in range(gene_count)})
            queries.append(self.make_query(name, [genes[rank] for rank in ranks], generator))
        return queries

    def make_query(self, name: str, genes: Sequence[Gene], generator: random.Random) -> Query:
        kind = name.partition("/")[0]
        if kind in SPARSE_COMMANDS:
            return self.make_command(name, genes[0])
        if kind in KINDS_BY_POOL["genomes"]:
            return self.make_genome_scan(name, generator)
        if kind in KINDS_BY_POOL["lookups"]:
            return self.make_lookup(name, genes, generator)
        if kind == "region-subset":
            return self.make_subset_scan(name, genes[0], generator)
        if kind == "job":
            return self.make_batch_scan(name, genes[0], generator)
        checksum = genes[0]["forms"][name.partition("/")[2]]
        return self.make_scan(name, [get_gene_range(genes[0])], checksum)

    def make_scan(
        self, name: str, ranges: Sequence[tuple[str, int, int]], checksum: int, **selection: object
    ) -> Query:
        request = {
            "fields": name.partition("/")[2],
            "regions": ranges,
            "batches": {batch.name: [batch.index] for batch in self.batches},
            **selection,
        }
        regions = list(itertools.starmap(format_region, ranges))
        return Query(name, request, checksum % CHECKSUM_MODULUS, regions)

    def make_command(self, name: str, gene: Gene) -> Query:
        kind, filter_name = name.split("/")
        region = format_region(*get_gene_range(gene))
        command = [*SPARSE_COMMANDS[kind], *FILTER_OPTIONS[filter_name], "-r", region]
        command.append("--batch=" + ",".join(batch.name for batch in self.batches))
        return Query(name, {"command": command}, gene["forms"].get(name, 0), [region])

    def make_lookup(self, name: str, genes: Sequence[Gene], generator: random.Random) -> Query:
        kind, fields = name.split("/")
        ranges = []
        checksum = 0
        for gene in genes:
            sites = gene["sites"]
            site_count = min(len(sites), SITES_PER_EXON if kind == "exons" else 1)
            first = generator.randint(0, len(sites) - site_count)
            candidates = sites[max(0, first - MAX_RECORD_LENGTH) : first + site_count]
            start = sites[first]["start"]
            ranges.append((gene["contig"], start, candidates[-1]["start"] + 1))
            checksum += sum(site[fields] for site in candidates if site["end"] > start)
        return self.make_scan(name, ranges, checksum)

    def make_subset_scan(self, name: str, gene: Gene, generator: random.Random) -> Query:
        checksums = gene["samples"][name.partition("/")[2]]
        count = min(len(checksums), REGION_SUBSET_SAMPLE_COUNT)
        indexes = sorted(generator.sample(range(len(checksums)), count))
        samples = [index * self.sample_stride for index in indexes]
        groups = itertools.groupby(
            samples, lambda sample: sample // self.batches[0].cohort.samples_per_batch
        )
        return self.make_scan(
            name,
            [get_gene_range(gene)],
            sum(checksums[index] for index in indexes),
            samples=[self.sample_names[sample] for sample in samples],
            batches={self.batches[index].name: list(group) for index, group in groups},
        )

    def make_batch_scan(self, name: str, gene: Gene, generator: random.Random) -> Query:
        batch = generator.choice(self.batches)
        checksum = gene["batches"][batch.index]
        return self.make_scan(
            name, [get_gene_range(gene)], checksum, batches={batch.name: [batch.index]}
        )

    def make_genome_scan(self, name: str, generator: random.Random) -> Query:
        kind, fields = name.split("/")
        checksums = self.genome_answers["samples"][fields]
        count = 1 if kind == "genome" else min(len(checksums), GENOME_SUBSET_SAMPLE_COUNT)
        indexes = sorted(generator.sample(range(len(checksums)), count))
        residue = generator.randrange(len(self.genome_answers["site_residues"]))
        checksum = self.genome_answers["site_residues"][residue]
        checksum += sum(checksums[index] for index in indexes)
        first_sample = self.genome_batch.index * len(checksums)
        request = {
            "fields": fields,
            "samples": [self.genome_names[index] for index in indexes],
            "batches": {self.genome_batch.name: [first_sample + index for index in indexes]},
            "site_residue": residue,
        }
        return Query(name, request, checksum % CHECKSUM_MODULUS, sample_indexes=indexes)
