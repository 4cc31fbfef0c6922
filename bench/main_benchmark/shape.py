"""The dimensions of a realistic store, and their ratio to those of a true one."""

import argparse
import math
from dataclasses import dataclass, fields
from typing import Self

from harness import Cohort
from main_benchmark.programs import TOOL_DIRECTORY

TRUE_MACHINE_COUNT = 400
# Of all batches, each of which lists about a quarter.
TRUE_GENE_SITE_COUNT = 40_000
TRUE_GENOME_SITE_COUNT = 600_000_000
SAMPLES_PER_TILE = 256
TILES_PER_SERVER_AND_GENE = 5
# A quarter of the compressed size of a cell.
BYTES_PER_SAMPLE_AND_SITE = 0.5
# So that the tiles of different genes are on different servers.
GENE_SITE_GROUP_COUNT = 4
# A true genome is on 370 of 400 servers.
GENOME_SITE_GROUPS_PER_MACHINE = 0.9
GENOME_BATCH_NAME = "genomes"
# Its sample indexes follow those of all other batches.
GENOME_BATCH_INDEX = 2**22


@dataclass(frozen=True)
class Batch:
    name: str
    cohort: Cohort
    index: int
    site_group_count: float

    def get_generate_command(self) -> list[str]:
        """Uses this checkout's generator, whichever build is measured."""
        return [
            str(TOOL_DIRECTORY / "fidelis-generate"),
            *self.cohort.get_generate_command(self.index)[1:],
        ]

    def get_ingest_options(self) -> list[str]:
        extent_bytes = self.cohort.site_count * BYTES_PER_SAMPLE_AND_SITE / self.site_group_count
        return [
            f"--batch={self.name}",
            "--unlisted=reference",
            f"--samples-per-tile={SAMPLES_PER_TILE}",
            f"--extent-size={math.ceil(extent_bytes)}",
        ]


def add_shape_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("store; None follows from --machines").add_argument
    add_option("--machines", type=int, default=40, help="servers, with one disk each")
    add_option("--racks", type=int, default=10, help="machine I is in rack I mod RACKS")
    add_option("--batches", type=int, default=25, help="batches with genes")
    add_option("--samples", type=int, help="per batch; None for 5 tiles per server and gene")
    add_option("--genes", type=int, default=24, help="genes of those batches")
    add_option("--gene-sites", type=int, help="per gene, of all batches; a true gene has 40,000")
    add_option("--genome-samples", type=int, default=SAMPLES_PER_TILE, help="of one more batch")
    add_option("--genome-sites", type=int, help="None for the true ratio of a genome to a gene")
    add_option("--seed", type=int, default=1, help="of the cohort")


@dataclass(frozen=True)
class StoreShape:
    """The members have the names of the options."""

    machines: int
    racks: int
    batches: int
    samples: int
    genes: int
    gene_sites: int
    genome_samples: int
    genome_sites: int
    seed: int

    @classmethod
    def parse_arguments(cls, arguments: argparse.Namespace) -> Self:
        """The default store has about 17 GB for any number of machines."""
        values = {field.name: getattr(arguments, field.name) for field in fields(cls)}
        tile_count = math.ceil(arguments.machines * TILES_PER_SERVER_AND_GENE / arguments.batches)
        values["samples"] = arguments.samples or tile_count * SAMPLES_PER_TILE
        values["gene_sites"] = arguments.gene_sites or 400_000 // arguments.machines
        values["genome_sites"] = arguments.genome_sites or (
            TRUE_GENOME_SITE_COUNT * arguments.machines * values["gene_sites"]
        ) // (TRUE_MACHINE_COUNT * TRUE_GENE_SITE_COUNT)
        return cls(**values)

    def make_gene_batch(self, index: int) -> Batch:
        cohort = Cohort(
            self.samples, self.genes * self.gene_sites, "all", self.genes, self.seed, True
        )
        return Batch(f"batch-{index}", cohort, index, min(self.genes / 2, GENE_SITE_GROUP_COUNT))

    def list_gene_batches(self) -> list[Batch]:
        return [self.make_gene_batch(index) for index in range(self.batches)]

    def make_genome_batch(self) -> Batch:
        cohort = Cohort(self.genome_samples, self.genome_sites, seed=self.seed, is_realistic=True)
        site_group_count = self.machines * GENOME_SITE_GROUPS_PER_MACHINE
        return Batch(GENOME_BATCH_NAME, cohort, GENOME_BATCH_INDEX, site_group_count)
