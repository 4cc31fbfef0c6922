"""ANS16, WDR2: a withdrawal cancels `--unlisted reference` for a batch of 727122b with a repeat.

It hides INFO/RU, so the monomorphic locus counts as a reference block again. The control ingests
the batches with the present programs.
"""

from earlier_store import run_stored_reproducer

from harness.literal_batches import COMMON_KEYS, write_literal_batch


def fill_store(store):
    for name, records in (
        ("a", ["100 A G . . GT 0/1 0/0"]),
        ("b", ["200 A G . . GT 0/1 0/0", "5000 C . . END=5060;RU=CGG GT 0/0 0/0"]),
    ):
        path = store.cluster.directory.with_name("input.vcf")
        keys = [*COMMON_KEYS, "INFO RU 1 String"]
        write_literal_batch(path, [f"{name}0", f"{name}1"], records, keys)
        store.cluster.ingest_batch(name, "--unlisted=reference", path)


def find_violations(store):
    store.cluster.run_command("withdraw", "--yes", "b1")
    allele_count = store.cluster.run_command("count", "-H").stdout.split()[5]
    return [] if allele_count == "6" else [f"the first row has AN={allele_count}, expected 6"]


run_stored_reproducer("format-2", fill_store, find_violations)
