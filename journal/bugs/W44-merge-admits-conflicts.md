# W44: the merge of two catalog histories admitted conflicting batches

**Found by** a model that tested the records on the nodes.

**Symptom.** After a recovery that exited with 0, two batches had different Types for a key, two spellings of a contig, or
different REF alleles at one position. Queries failed or gave wrong counts.

**Cause.** The merge compared only batch names and sample names.

**Fix.** The merge runs the checks of an ingest, through the same functions, against each batch that the other history did
not know. For REF it reads the overlapping site chunks of both batches from the nodes. A conflict stops the recovery, and
`--allow-incomplete` leaves the batch out and keeps its chunks. The same applies to a batch that returns after an
incomplete recovery.

**Options.** The client could compare REF alleles with ordinary scans after the recovery, but the catalog would serve wrong
answers until then.

**Tests.** The regression test below; `test_returned_batch_with_another_reference_is_left_out`.

**Cost.** A merge reads the site chunks of each such pair of batches about twice. That was not timed.

**Regression tests.**

- `tests/fault/test_merged_parts.py::test_merge_reports_conflicting_batches`
