"""Shared code of the reproducers for redacted site columns."""

import argparse
import os
import sys
import tempfile
import traceback
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from harness import Cluster

GENOTYPE_LINE = '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">'
# Whether the bug showed, and one line that says what was seen.
Outcome = tuple[bool, str]


class TriggerError(Exception):
    """The script did not reach its trigger."""


def define_key(kind: str, name: str, number: object, type_name: str) -> str:
    """Returns an INFO or FORMAT header line."""
    return f'##{kind}=<ID={name},Number={number},Type={type_name},Description="{name}">'


def write_vcf(
    path: Path,
    sample_names: Sequence[str],
    records: Iterable[str],
    header_lines: Iterable[str] = (),
    contig_names: Iterable[str] = ("chr1", "chr2"),
) -> Path:
    """Writes a VCF file. The columns of each of `records` are separated by spaces."""
    with path.open("w") as file:
        file.write("##fileformat=VCFv4.2\n")
        for name in contig_names:
            file.write(f"##contig=<ID={name},length=250000000>\n")
        for line in (GENOTYPE_LINE, *header_lines):
            file.write(line + "\n")
        columns = ["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"]
        file.write("\t".join([*columns, *sample_names]) + "\n")
        for record in records:
            file.write(record.replace(" ", "\t") + "\n")
    return path


def run_reproducer(
    check_promise: Callable[[Cluster, Path, bool], Outcome], **cluster_options: object
) -> None:
    """Calls `check_promise(cluster, directory, is_control)` on a new cluster, and exits.

    The exit code is 1 if the bug showed, 0 if the promise held, and 2 after an exception.
    """
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="Leave the trigger out")
    is_control = parser.parse_args().control
    try:
        with tempfile.TemporaryDirectory() as name:
            directory = Path(name)
            with Cluster(directory / "cluster", **cluster_options) as cluster:
                has_bug, summary = check_promise(cluster, directory, is_control)
        exit_code, summary = int(has_bug), ("BUG: " if has_bug else "OK: ") + summary
    except BaseException as error:
        traceback.print_exc()
        exit_code, summary = 2, f"INCONCLUSIVE: {error!r}"
    sys.stderr.flush()
    print(summary, flush=True)
    os._exit(exit_code)
