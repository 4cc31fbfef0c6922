"""Runs several small ingests on one cluster, and empties it between them."""

import itertools
import subprocess
from pathlib import Path

from harness.cluster import Cluster
from harness.commands import run_program
from harness.vcf_text import format_vcf

BATCH_NAMES = ("week-1", "week-2")
# A store refuses withdrawn names, so each case has its own.
CASE_INDEXES = itertools.count()


class IngestCase:
    """The state of one case: a cluster without batches, a directory and unused sample names."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.samples = self.make_sample_names("S", 2)
        directory.mkdir()

    def make_sample_names(self, prefix: str, count: int) -> list[str]:
        return [f"{self.directory.name}{prefix}{number}" for number in range(1, count + 1)]

    def write_text(self, name: str, text: str) -> Path:
        path = self.directory / name
        path.write_text(text)
        return path

    def write_input(self, name, header_lines, records, samples=None, version="4.2") -> Path:
        """Writes VCF, or BCF if `name` ends with .bcf."""
        text = format_vcf(header_lines, samples or self.samples, records, version)
        if not name.endswith(".bcf"):
            return self.write_text(name, text)
        path = self.directory / name
        run_program("bcftools", "view", "--no-version", "-Ob", "-o", path, input=text)
        return path

    def try_command(self, *arguments: object, **options) -> subprocess.CompletedProcess:
        return self.cluster.run_command(*arguments, check=False, **{"timeout": 120, **options})

    def try_ingest(self, *arguments: object, batch: str = "week-1", **options):
        return self.try_command("ingest", "--batch", batch, "--threads", 2, *arguments, **options)

    def ingest_batch(self, *arguments: object, batch: str = "week-1") -> None:
        self.cluster.run_command("ingest", "--batch", batch, "--threads", 2, *arguments)

    def view_records(self, *arguments: object) -> list[str]:
        """Returns the records with spaces between their columns."""
        lines = self.cluster.run_command("view", *arguments).stdout.splitlines()
        return [line.replace("\t", " ") for line in lines if not line.startswith("#")]

    def view_positions(self, *arguments: object) -> list[str]:
        return [":".join(record.split()[:2]) for record in self.view_records(*arguments)]

    def remove_batches(self) -> None:
        for batch in BATCH_NAMES:
            self.try_command("ingest", "--batch", batch, "--abort")
            self.try_command("withdraw", "--batch", batch, "--yes")


def list_case_failures(cluster, directory, *checks):
    """Each check takes an IngestCase, and returns None or the description of a failure."""
    failures = []
    for check in checks:
        case = IngestCase(cluster, directory / f"c{next(CASE_INDEXES)}")
        try:
            if failure := check(case):
                failures.append(f"{check.__name__}: {failure}")
        finally:
            case.remove_batches()
    return failures
