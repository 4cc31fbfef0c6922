"""The expected answers of commands on one gene, from the generator's files and bcftools."""

import collections
import shlex
import struct
import subprocess
import tempfile
import zlib
from collections.abc import Container, Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path
from typing import NamedTuple

from harness import Cohort, run_program

ALLELE_FORMAT = r"%CHROM\t%POS\t%REF\t%ALT"
FIELDS_BY_PROFILE = {"all": ("GT", "AD", "DP", "GQ", "PL"), "gt": ("GT",)}
SPLIT_COMMAND = ("bcftools", "norm", "--multiallelics=-any", "-Ou")
MAX_PROCESS_COUNT = 8
# Of a BCF record: its two sizes, which count from the third word, its contig and its 0-based POS.
RECORD_PREFIX = struct.Struct("<IIii")

Allele = tuple[bytes, ...]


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


def get_allele(line: bytes) -> Allele:
    return tuple(line.split(b"\t", 4)[:4])


def write_first_records(command: Sequence[object], end_position: int, path: Path) -> None:
    """Ends `command`, which writes uncompressed BCF of one contig, after `end_position`."""
    with subprocess.Popen([*map(str, command)], stdout=subprocess.PIPE) as process:
        assert process.stdout
        prefix = process.stdout.read(9)
        parts = [prefix, process.stdout.read(int.from_bytes(prefix[5:], "little"))]
        while prefix := process.stdout.read(RECORD_PREFIX.size):
            site_size, field_size, _, position = RECORD_PREFIX.unpack(prefix)
            if position >= end_position:
                process.kill()
                break
            parts += [prefix, process.stdout.read(site_size + field_size - 8)]
    run_program("bcftools", "view", "-l0", "-Ob", "-o", path, input=b"".join(parts), text=False)


class ReferenceGene:
    """Writes the first gene of each batch to `directory`, up to `end_position` if it is given."""

    def __init__(
        self,
        generator: Path,
        cohort: Cohort,
        batch_count: int,
        directory: Path,
        end_position: int | None = None,
    ) -> None:
        fields = "".join(rf"\t%{name}" for name in FIELDS_BY_PROFILE[cohort.profile])
        self.query_command = ["bcftools", "query", "-f", rf"[{ALLELE_FORMAT}\t%SAMPLE{fields}\n]"]
        self.paths = [directory / f"gene-{index}.bcf" for index in range(batch_count)]
        for index, path in enumerate(self.paths):
            command = [generator, *cohort.get_options(), f"--batch-index={index}", "--gene-index=0"]
            if end_position is None:
                run_program(*command, "-l0", "-o", path)
            else:
                write_first_records([*command, "-Ou"], end_position, path)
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

    def find_rare_alleles(self, max_frequency: float) -> set[Allele]:
        """Samples of a batch that does not list an allele count as missing."""
        allele_counts: collections.Counter[Allele] = collections.Counter()
        called_counts: collections.Counter[Allele] = collections.Counter()
        for line in self.read_sites(rf"{ALLELE_FORMAT}\t%AC\t%AN\n"):
            allele_count, called_count = map(int, line.split()[4:])
            allele_counts[get_allele(line)] += allele_count
            called_counts[get_allele(line)] += called_count
        return {
            allele
            for allele, count in allele_counts.items()
            if count and count / called_counts[allele] <= max_frequency
        }

    def digest_cells(self, paths: Iterable[Path], *options: str) -> LineDigest:
        """Covers every called cell of the BCF files. `options` are those of `bcftools query`."""
        command = [*self.query_command, "-i", 'GT!="mis"', *options]
        return digest_lines(line for path in paths for line in read_pipeline([*command, path]))

    def digest_carriers(self, path: Path, alleles: Container[Allele] | None = None) -> LineDigest:
        """Covers the lines of `fidelis calls` for a BCF file, optionally only for `alleles`."""
        lines = read_pipeline([*SPLIT_COMMAND, path], [*self.query_command, "-i", 'GT="alt"'])
        return digest_lines(
            lines if alleles is None else (line for line in lines if get_allele(line) in alleles)
        )

    def digest_expected_carriers(self, max_frequency: float | None) -> LineDigest:
        alleles = None if max_frequency is None else self.find_rare_alleles(max_frequency)
        with ProcessPoolExecutor(min(len(self.paths), MAX_PROCESS_COUNT)) as executor:
            digests = list(executor.map(self.digest_carriers, self.paths, repeat(alleles)))
        return LineDigest(*map(sum, zip(*digests, strict=True)))
