# H115: one header with very many keys stalls every request

Status: fixed.

- **Found by** two models, which tested access and limits.
- **Symptom.** After the ingest of a header with 150,000 INFO keys, queries of other batches, ingests and that batch's withdrawal timed out.
- **Cause.** `merge_keys()` searched a vector for each key, under the mutex of the index, after every event.
- **Fix.** Hash maps there and in each place with the same mistake: the type check of an ingest, hidden, kept and erased INFO keys, the check of a snapshot
  token, the contig of a ploidy zone, the merge of several files' headers, and the comparison of a repeated ingest.
- **Rejected.** A limit of keys: stored batches could exceed it, and linear work needs none beside the header's size.

**Regression test.**

- `tests/cluster/test_large_headers.py::test_many_info_keys_stall_no_request`
