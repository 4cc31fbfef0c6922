"""The expected answers of commands on one gene, from the generator's files and bcftools."""

import shlex
import subprocess
import tempfile
import zlib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from harness import Cohort, run_program

ALLELE_FORMAT = r"%CHROM\t%POS\t%REF\t%ALT"
FIELDS_BY_PROFILE = {"all": ("GT", "AD", "DP", "GQ", "PL"), "gt": ("GT",)}
SPLIT_COMMAND = ("bcftools", "norm", "--multiallelics=-any", "-Ou")


class LineDigest(NamedTuple):
    """Does not depend on the order of the lines."""

    line_count: int
    checksum: int


def digest_lines(lines: Iterable[bytes]) -> LineDigest:
    checksums = list(map(zlib.crc32, lines))
    return LineDigest(len(checksums), sum(checksums))


def read_pipeline(*commands: Sequence[object]) -> Iterator[bytes]:
    """Yields the output lines of `commands`, joined by pipes."""
    script = " | ".join(shlex.join(map(str, command)) for command in commands)
    command = ["bash", "-o", "pipefail", "-c", script]
    with tempfile.TemporaryFile("w+") as error_file:
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=error_file) as shell:
            assert shell.stdout
            yield from shell.stdout
        if shell.returncode != 0:
            error_file.seek(0)
            raise RuntimeError(f"exit code {shell.returncode} from {script}: {error_file.read()}")


class ReferenceGene:
    """Writes the first gene of each batch to `directory`."""

    def __init__(
        self,
        generator: Path,
        cohort: Cohort,
        batch_count: int,
        directory: Path,
    ) -> None:
        fields = "".join(rf"\t%{name}" for name in FIELDS_BY_PROFILE[cohort.profile])
        self.query_command = ["bcftools", "query", "-f", rf"[{ALLELE_FORMAT}\t%SAMPLE{fields}\n]"]
        self.paths = [directory / f"gene-{index}.bcf" for index in range(batch_count)]
        for index, path in enumerate(self.paths):
            command = [generator, *cohort.get_options(), f"--batch-index={index}", "--gene-index=0"]
            run_program(*command, "-l0", "-o", path)
            run_program("bcftools", "index", path)

    def read_sites(self, query_format: str) -> Iterator[bytes]:
        """Yields a line for each ALT allele of each batch."""
        for path in self.paths:
            yield from read_pipeline(
                ["bcftools", "view", "-G", "-Ou", path],
                SPLIT_COMMAND,
                ["bcftools", "query", "-f", query_format],
            )

    def list_positions(self) -> tuple[str, list[int]]:
        """Returns the contig and its ascending positions."""
        sites = [line.split() for line in self.read_sites(r"%CHROM %POS\n")]
        return sites[0][0].decode(), sorted({int(position) for _, position in sites})

    def digest_cells(self, paths: Iterable[Path], *options: str) -> LineDigest:
        """Covers every called cell of the BCF files. `options` are those of `bcftools query`."""
        command = [*self.query_command, "-i", 'GT!="mis"', *options]
        return digest_lines(line for path in paths for line in read_pipeline([*command, path]))
