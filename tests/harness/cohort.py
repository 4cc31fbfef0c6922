"""Synthetic input, and reference output from bcftools."""

import hashlib
import re
from dataclasses import dataclass
from pathlib import Path

from harness.commands import get_program_path, run_program
from harness.exact_floats import restore_floats

FREQUENCY_PATTERN = re.compile(r"(?<=[\t;]AF=)[^;\t]*")


@dataclass(frozen=True)
class Cohort:
    """Parameters of fidelis-generate. One gene is always chr17:43000001-43200000."""

    samples_per_batch: int = 100
    site_count: int = 2000
    # "all" (GT:AD:DP:GQ:PL), "gt" or "dosage" (GT:DS).
    profile: str = "all"
    # Zero for one gene per 4,000 sites. Genes lie on chr17, chr18, ... chr22, chr1, ...
    gene_count: int = 0
    seed: int = 1
    # Mostly rare alleles, a quarter of the sites per batch, long names and 3,366 contigs.
    is_realistic: bool = False

    def get_options(self) -> list[str]:
        return [
            f"--samples={self.samples_per_batch}",
            f"--sites={self.site_count}",
            f"--profile={self.profile}",
            f"--genes={self.gene_count}",
            f"--seed={self.seed}",
            *(["--realistic"] if self.is_realistic else []),
        ]

    def get_generate_command(self, batch_index: int) -> list[str]:
        """Returns the command that writes a batch to stdout as BCF."""
        program = str(get_program_path("fidelis-generate"))
        return [program, *self.get_options(), f"--batch-index={batch_index}"]

    def write_batch(self, directory: Path, batch_index: int = 0, *, index: bool = True) -> Path:
        """Writes `directory`/batch-N.bcf, and with `index` its CSI index."""
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"batch-{batch_index}.bcf"
        run_program(*self.get_generate_command(batch_index), "-o", path, timeout=None)
        if index:
            run_program("bcftools", "index", "--force", "--threads=4", path, timeout=None)
        return path

    def get_sample_names(self, batch_index: int = 0) -> list[str]:
        first_index = batch_index * self.samples_per_batch
        indexes = range(first_index, first_index + self.samples_per_batch)
        if self.is_realistic:
            return [hashlib.sha256(str(index).encode()).hexdigest() for index in indexes]
        return [f"S{index:07}" for index in indexes]


def split_records(vcf_text: str) -> list[str]:
    """Returns the #CHROM line, if there is one, and the records."""
    return [line for line in vcf_text.splitlines() if not line.startswith("##")]


def copy_frequency(source_line: str, line: str) -> str:
    return FREQUENCY_PATTERN.sub(lambda _: FREQUENCY_PATTERN.findall(source_line)[0], line, count=1)


def read_bcftools_records(*arguments: object, has_computed_frequency: bool = False) -> list[str]:
    """Returns the #CHROM line and the records of `bcftools view ARGUMENTS`.

    For a sample subset, bcftools recomputes AC and AN. This recomputes AF too, as Fidelis does.
    Stored Floats get the digits that bcftools omits; with `has_computed_frequency`, AF does not.
    """
    text = run_program("bcftools", "view", *arguments).stdout
    lines = split_records(text)
    options = [argument for argument in arguments if argument != "-H"]
    binary = run_program("bcftools", "view", "-Ou", *options, text=False, check=False)
    # bcftools cannot write a record with an undeclared name as BCF.
    exact_lines = restore_floats(lines, binary.stdout) if binary.returncode == 0 else lines
    if {"-s", "-S"}.intersection(map(str, arguments)) and "##INFO=<ID=AF," in text:
        text = run_program("bcftools", "+fill-tags", "--", "-t", "AF", input=text).stdout
    elif not has_computed_frequency:
        return exact_lines
    return [
        filled if exact == line else copy_frequency(filled, exact)
        for line, exact, filled in zip(lines, exact_lines, split_records(text), strict=True)
    ]
