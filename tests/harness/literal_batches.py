"""Batches of a few records that a test spells out."""

from collections.abc import Sequence
from pathlib import Path

from harness.cluster import Cluster

# Kind, ID, Number and Type.
COMMON_KEYS = ["INFO END 1 Integer", "INFO SVLEN . Integer", "FORMAT GT 1 String"]


def write_literal_batch(
    path: Path, samples: Sequence[str], records: Sequence[str], keys: Sequence[str] = COMMON_KEYS
) -> Path:
    """Each record is "[CHROM:]POS REF ALT FILTER INFO FORMAT CELL...", by default on chr1."""
    lines = ["##fileformat=VCFv4.2", "##contig=<ID=chr1>", "##contig=<ID=chr2>"]
    lines.append('##FILTER=<ID=LowQual,Description="">')
    for kind, name, number, value_type in map(str.split, keys):
        lines.append(f'##{kind}=<ID={name},Number={number},Type={value_type},Description="">')
    lines.append("\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *samples]))
    for locus, reference, alternates, *columns in map(str.split, records):
        contig, _, position = locus.rpartition(":")
        site = [contig or "chr1", position, ".", reference, alternates, "."]
        lines.append("\t".join([*site, *columns]))
    path.write_text("\n".join(lines) + "\n")
    return path


class LiteralBatches:
    """The batches of one test in a shared cluster. `directory` has a unique name."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.names: list[str] = []

    def add_batch(
        self, records: Sequence[str], *options: object, keys: Sequence[str] = COMMON_KEYS
    ) -> Path:
        name = f"{self.directory.name}-{len(self.names)}"
        samples = [f"{name}-{index}" for index in range(len(records[0].split()) - 6)]
        path = write_literal_batch(self.directory / f"{name}.vcf", samples, records, keys)
        self.cluster.ingest_batch(name, *options, path)
        self.names.append(name)
        return path

    def withdraw_batches(self) -> None:
        """Frees the positions, at which the next test may have another REF."""
        for name in self.names:
            self.cluster.run_command("withdraw", "--yes", "--batch", name)

    def run_query(self, *arguments: object) -> tuple[list[list[str]], str]:
        """Returns the columns of each row, and stderr."""
        result = self.cluster.run_command(*arguments, "-H", "--batch", ",".join(self.names))
        return [line.split("\t") for line in result.stdout.splitlines()], result.stderr

    def view_cells(self, *options: object) -> list[str]:
        """Returns "POS ALT CELL..." per row."""
        rows, _ = self.run_query("view", *options)
        return [" ".join([row[1], row[4], *row[9:]]) for row in rows]

    def view_info(self, *options: object) -> list[str]:
        return [row[7] for row in self.run_query("view", *options)[0]]

    def count_alleles(self, *options: object) -> list[str]:
        """Returns "POS ALT AC AN AF N_MISSING N_UNLISTED N_DERIVED N_ASSUMED" per row."""
        rows, _ = self.run_query("count", *options)
        return [" ".join([row[1], *row[3:7], *row[11:13], *row[14:]]) for row in rows]
