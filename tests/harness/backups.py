"""Stores with every kind of content that a backup holds, and their answers."""

import contextlib
import os
import random
import re
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.small_vcf import write_small_vcf

SMALL_TILES = ("--samples-per-tile", 4, "--extent-size", 1)
HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr1,length=1000000>
##contig=<ID=chr2,length=1000000>
##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">
##INFO=<ID=AN,Number=1,Type=Integer,Description="Allele number">
##INFO=<ID=MQ,Number=1,Type=Integer,Description="Mapping quality">
##INFO=<ID=QD,Number=1,Type=Integer,Description="Quality by depth">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""


def list_sample_names(prefix: str, sample_count: int = 12) -> list[str]:
    return [f"{prefix}{index}" for index in range(sample_count)]


def write_batch(
    path: Path,
    samples: Sequence[str],
    contigs: Sequence[str] = ("chr1", "chr2"),
    *,
    site_count: int = 1200,
    reference: str = "A",
) -> Path:
    """Each contig has `site_count` sites, of which about half are in another batch too."""
    generator = random.Random(path.name)
    lines = [HEADER + "\t".join(samples)]
    for contig in contigs:
        for position in sorted(generator.sample(range(1, 2 * site_count), site_count)):
            alleles = [int(generator.random() < 0.2) for _ in samples]
            calls = [f"0/{allele}:{generator.randrange(60)}" for allele in alleles]
            info = f"AC={sum(alleles)};AN={2 * len(samples)};MQ={position % 60};QD=7"
            columns = [contig, str(position), ".", reference, "G", ".", ".", info, "GT:DP"]
            lines.append("\t".join([*columns, *calls]))
    path.write_text("\n".join(lines) + "\n")
    return path


def ingest_samples(
    cluster: Cluster, directory: Path, name: str, *options: object, samples: Sequence[str] = ()
) -> None:
    path = write_batch(directory / f"{name}.vcf", samples or list_sample_names(name))
    cluster.ingest_batch(name, *SMALL_TILES, *options, path)


def ingest_small_batch(
    cluster: Cluster,
    directory: Path,
    name: str,
    samples: Sequence[str],
    *options: object,
    header_line: str = "",
) -> None:
    """The batch has one site chunk and one tile."""
    path = write_small_vcf(directory / f"{name}.vcf", samples)
    if header_line:
        path.write_text(path.read_text().replace("#CHROM", f"{header_line}\n#CHROM"))
    cluster.ingest_batch(name, *options, path)


def list_samples(cluster: Cluster, *options: object) -> list[str]:
    return list(cluster.run_command("samples", *options).stdout.split())


def run_failing(cluster: Cluster, *arguments: object, **options: object) -> str:
    """Returns the stderr of a command that must exit with 1."""
    result = cluster.run_command(*arguments, check=False, **options)
    assert result.returncode == 1, result.stderr
    return str(result.stderr)


def flip_last_bit(path: Path) -> None:
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def read_answers(cluster: Cluster, *queries: str) -> dict[str, list[str]]:
    """Returns the lines of the listings and of `queries`, without those that name the command."""
    answers = {}
    for command in ("batches", "samples", "freeze list", *queries):
        lines = cluster.run_command(*command.split()).stdout.splitlines()
        answers[command] = [line for line in lines if not re.match("##fidelis.*Command", line)]
    return answers


def list_backup_chunks(backup: Path) -> set[Path]:
    return set(backup.glob("batches/*/*/*"))


def arm_failpoint(cluster: Cluster, directory: Path, name: str, action: str) -> dict[str, str]:
    """Returns the environment of a client that hits it."""
    failpoints = directory / "failpoints"
    failpoints.mkdir(exist_ok=True)
    (failpoints / name).write_text(action)
    return {**cluster.environment, "FIDELIS_FAILPOINT_DIRECTORY": str(failpoints)}


def run_killed(cluster: Cluster, directory: Path, failpoint: str, *arguments: object) -> None:
    environment = arm_failpoint(cluster, directory, failpoint, "kill")
    result = cluster.run_command(*arguments, env=environment, check=False)
    assert result.returncode == -signal.SIGKILL, result.stderr


@contextlib.contextmanager
def run_paused(
    cluster: Cluster, directory: Path, failpoint: str, *arguments: object, error_text: str = ""
) -> Iterator[None]:
    """The command continues after the block. It must succeed, or else fail with `error_text`."""
    environment = arm_failpoint(cluster, Path(tempfile.mkdtemp(dir=directory)), failpoint, "pause")
    with cluster.start_command(*arguments, env=environment, stderr=subprocess.PIPE) as process:
        try:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1]), process.communicate()
            yield
        except BaseException:
            process.kill()
            raise
        process.send_signal(signal.SIGCONT)
        output = process.communicate(timeout=300)[1].decode()
        assert process.returncode == (1 if error_text else 0) and error_text in output, output
