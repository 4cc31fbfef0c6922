"""An identical repeat of a BCF part of 727122b from POS 1 is refused if another part has POS 0.

The control ingests with the present programs.
"""

from common import HEADER
from earlier_store import run_stored_reproducer

from harness import run_program


def list_ingest_options(store, position):
    path = store.cluster.directory / f"{position}.bcf"
    return ["ingest", "--batch=parts", f"--part={position + 1}/2", path]


def fill_store(store):
    for position in (0, 1):
        rows = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT S0\n"
        rows += f"chr1 {position} . A G . . . GT 0/1\n"
        options = list_ingest_options(store, position)
        text = HEADER + rows.replace(" ", "\t")
        run_program("bcftools", "view", "--no-version", "-Ob", "-o", options[-1], input=text)
        store.cluster.run_command(*options)
    store.cluster.ingest_batch("parts", "--commit")


def find_violations(store):
    results = [store.run_query(*list_ingest_options(store, position)) for position in (0, 1)]
    return [result.stderr.strip() for result in results if result.returncode != 0]


run_stored_reproducer("format-2", fill_store, find_violations)
