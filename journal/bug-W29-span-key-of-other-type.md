# W29: regions miss a deletion whose END or SVLEN is not an Integer

A model that tested the part `ingest` found it. `-r chr1:300` missed a deletion of 100-500.

**Cause.** htslib and `extend_symbolic_spans` read only a single Integer.

**Fix.** `measure_span` reads any Type, and the greatest of several ENDs. Ingest refuses a value that gives no exact
integer. Readers correct earlier batches, and ignore their stored ends if either key has another Type.

**Tests.** The script in `tests/regression`; `test_span_keys_may_have_any_type` and `test_inexact_end_is_refused` in
`tests/cluster/test_structural_alleles.py`; `tests/cluster/test_stored_profiles.py`.

**Cost.** A region of such an earlier batch reads its contig's sites from the start.

**Options and limits.** The stored ends are also ignored where END has Number=A or `.`. With several values under
Number=1, a region beyond an earlier page's stored end still misses the record, until the batch is ingested again.

**Review.** A model that tested the fix found that `<DEL>,<DUP> END=150,180` was counted with another batch's
`<DEL> END=180`. Each allele now has its own END (`tests/cluster/test_structural_alleles.py`).
