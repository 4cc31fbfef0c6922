"""The batch that the ingest scenarios store: ranges of the genes of a cohort of its own."""

import argparse
import contextlib
import random
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from ingest_runs import compute_input_digest, compute_record_digest

from harness import Cohort, get_program_path, run_program
from scenarios.testbed import Testbed

# fidelis-generate numbers the samples of all batches with 32 bits.
MAX_FIRST_SAMPLE_INDEX = 2**31
BATCH_NAME = "ingested"
# That of bcftools.
DEFAULT_COMPRESSION_LEVEL = 6


def add_ingest_input_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("ingest and ingest-speed").add_argument
    add_option("--ingest-samples", type=int, default=20_000, help="samples of the ingested batch")
    add_option("--part-genes", type=int, default=28, help="genes of each input file")
    add_option("--gene-sites", type=int, default=4000, help="sites of each of those genes")
    add_option("--input-level", type=int, default=DEFAULT_COMPRESSION_LEVEL, help="of BGZF")


@dataclass(frozen=True)
class IngestInput:
    testbed: Testbed
    cohort: Cohort
    batch_index: int
    directory: Path

    def write_genes(self, first_index: int, gene_count: int, compression_level: int) -> Path:
        path = self.directory / f"genes-{first_index}-{gene_count}-{compression_level}.bcf"
        if not path.exists():
            run_program(
                self.testbed.generator_path,
                *self.cohort.get_options(),
                f"--batch-index={self.batch_index}",
                f"--gene-index={first_index}",
                f"--written-genes={gene_count}",
                f"--compression-level={compression_level}",
                f"--output={path}",
                timeout=None,
            )
        return path

    def write_part(self, part_index: int) -> Path:
        arguments = self.testbed.arguments
        first_index = part_index * arguments.part_genes
        return self.write_genes(first_index, arguments.part_genes, arguments.input_level)

    def write_sample_gene(self, part_index: int) -> Path:
        """Writes one gene of a part, which the seed selects, as bcftools would compress it."""
        gene_count = self.testbed.arguments.part_genes
        offset = random.Random(self.cohort.seed + part_index).randrange(gene_count)
        return self.write_genes(part_index * gene_count + offset, 1, DEFAULT_COMPRESSION_LEVEL)

    def check_sample_gene(self, name: str, part_index: int, *view_options: str) -> None:
        """Reports an error unless the stored batch has the gene's records, byte for byte."""
        path = self.write_sample_gene(part_index)
        sites = list_sites(path)
        region = f"{sites[0][0]}:{sites[0][1]}-{sites[-1][1]}"
        command = [get_program_path(), "view", "-Ou", "--batch", BATCH_NAME, "-r", region]
        environment = self.testbed.store.cluster.environment
        digest = compute_record_digest([*command, *view_options], environment)
        if digest != compute_input_digest(path):
            self.testbed.report.errors.append(f"{name}: wrong answer for {region=}")

    def withdraw_batch(self) -> None:
        self.testbed.store.cluster.run_command("withdraw", "--yes", "--batch", BATCH_NAME)


def list_sites(path: Path) -> list[list[str]]:
    """Returns CHROM and POS of each record."""
    output = run_program("bcftools", "query", "--format=%CHROM %POS\\n", path).stdout
    return [line.split() for line in output.splitlines()]


@contextlib.contextmanager
def open_ingest_input(testbed: Testbed, part_count: int) -> Iterator[IngestInput]:
    """The samples follow those of the store, and the files are deleted on exit."""
    arguments = testbed.arguments
    gene_count = part_count * arguments.part_genes
    cohort = Cohort(
        arguments.ingest_samples,
        gene_count * arguments.gene_sites,
        arguments.profile,
        gene_count,
        arguments.seed,
        arguments.realistic,
    )
    batch_index = MAX_FIRST_SAMPLE_INDEX // arguments.ingest_samples + 1
    with tempfile.TemporaryDirectory(prefix="fidelis-", dir=arguments.directory) as directory:
        yield IngestInput(testbed, cohort, batch_index, Path(directory))
