"""ANS13: a dataset's GT is too narrow for the assumed call of a triploid in a batch of 727122b.

That version counted its no-calls as haploid, and so stored an unknown ploidy. The control ingests
the batches with the present programs.
"""

from earlier_store import run_stored_reproducer

import fidelis


def fill_store(store):
    records = ["chr1 1000 . A G . . . GT 0/0/1", "chr1 1001 . A G . . . GT ."]
    store.ingest_records("triploid", ["T0"], records, "--unlisted=reference")
    store.ingest_records("other", ["S0"], ["chr1 500 . A G . . . GT 0/1"], "--unlisted=reference")


def find_violations(store):
    with fidelis.connect(store.cluster.config_path) as client:
        try:
            call = client.open_dataset(regions="chr1:500")["call_genotype"].values[0, 0].tolist()
        except fidelis.ConflictError as error:
            return [str(error)]
    return [] if call == [0, 0, 0] else [f"the triploid sample has {call=}"]


run_stored_reproducer("format-2", fill_store, find_violations)
