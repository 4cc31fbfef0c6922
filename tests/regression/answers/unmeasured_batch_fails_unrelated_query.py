"""WDR3: until the ploidies of a batch of 727122b are measured, a withdrawal fails other queries.

Maintenance is paused across the upgrade. A query names A0, whose ploidy is unknown, while
other samples of its batch are withdrawn. The control ingests the batches with the present programs.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from common import make_sample_names
from earlier_store import run_stored_reproducer

SAMPLE_NAMES = make_sample_names("A", 40)


def fill_store(store):
    # Random calls exceed the scan's read-ahead, and their period keeps the archive small.
    generator = random.Random(1)
    rows = [" ".join(generator.choices(["0/0", "0/1", "1/1"], k=39)) for _ in range(1024)]
    records = [
        f"chr1 {position} . A G . . . GT {'1' if position % 2 else '0/1'} {rows[position % 1024]}"
        for position in range(10, 200_000)
    ]
    store.ingest_records("a", SAMPLE_NAMES, records, "--unlisted=reference", "--extent-size=1")
    store.ingest_records("b", ["B"], ["chr1 5 . A G . . . GT 0/1"], "--unlisted=reference")
    store.cluster.wait_for_chunks()
    store.cluster.run_command("admin", "pause-maintenance")


def find_violations(store):
    def withdraw_samples():
        for name in SAMPLE_NAMES[10:]:
            store.cluster.run_command("withdraw", "--yes", name)

    arguments = ["view", "-H", "--no-info", "-rchr1:5", "-sA0,B", "--memory-limit=128KiB"]
    expected = store.cluster.run_command(*arguments).stdout
    results = []
    with ThreadPoolExecutor(1) as executor:
        withdrawals = executor.submit(withdraw_samples)
        while not withdrawals.done():
            results.append(store.run_query(*arguments))
        withdrawals.result()
    errors = [result.stderr for result in results if result.returncode or result.stdout != expected]
    return [f"failure_count={len(errors)} query_count={len(results)} {errors[0]}"] if errors else []


run_stored_reproducer("format-2", fill_store, find_violations)
