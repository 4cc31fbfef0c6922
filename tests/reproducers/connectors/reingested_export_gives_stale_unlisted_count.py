"""SEL15: a named N_UNLISTED is computed for the selected samples, also with -G.

A batch is replaced by its own `view --split-alleles` export, which has N_UNLISTED=0. Beside a batch
of two samples that lacks the row, `-G --info N_UNLISTED` returns the stored 0, and the same query
without -G returns 2. In the control the export has no INFO.
"""

from common import IS_CONTROL, run_reproducer
from connectors_helpers import write_records


def check_promise(cluster, directory):
    first = write_records(directory / "first.vcf", ["A1"], ["chr1 100 . A G . . . GT 0/1"])
    second = write_records(
        directory / "second.vcf", ["B1", "B2"], ["chr1 200 . A G . . . GT 0/1 0/0"]
    )
    export = directory / "export.vcf"
    cluster.run_command("ingest", "--batch", "first", first)
    cluster.run_command("view", "--split-alleles", *["--no-info"] * IS_CONTROL, "-o", export)
    cluster.run_command("withdraw", "--yes", "--batch", "first")
    cluster.run_command("ingest", "--batch", "first", export)
    cluster.run_command("ingest", "--batch", "second", second)
    query = ["view", "-H", "-r", "chr1:100", "--info", "N_UNLISTED"]
    expected = cluster.run_command(*query).stdout.split()[7]
    actual = cluster.run_command(*query, "-G").stdout.split()[7]
    return actual != expected, f"without -G: {expected}; with -G: {actual}"


run_reproducer(check_promise)
