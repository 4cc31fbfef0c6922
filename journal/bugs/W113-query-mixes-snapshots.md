# W113: a query combines earlier batches with a later withdrawal

Status: fixed.

- **Found by** a model that checked histories, with a proxy that stopped queries between their requests.
- **Symptom.** After the ingest of a person's new call set and the withdrawal of the former one, `score`, a query with `--variants` and one with
  over 1 MiB of excluded names exited with 0 and had neither call set.
- **Cause.** The search and the location of names pinned the batches, but the plan applied the current withdrawals to them.
- **Fix.** The first request returns a `QuerySnapshot`, which every later one names (`query_snapshot.cc`). A coordinator omits later batches, and answers
  `kConflict` if the withdrawals have changed too. `start_query()` then resolves the parsed selection again, for at most 8 attempts, before any output.
  A long exclusion list takes its own `QuerySnapshot` inside the plan, so the C++ API has the fix too.
- **Rejected.** The last event's sequence as the token: a recovery reuses sequences, and a series of ingests would exhaust the attempts. A conflict
  after any withdrawal: a series of them would fail every long search.
- **Cost.** Three requests have a new optional field, and the fix needs upgraded coordinators. A query with `--gene`, `--force-samples` or a long exclusion
  list has one more request. If every attempt overlaps both an ingest and a withdrawal, the query fails with a conflict, also when it selects neither.

**Regression tests.**

- `tests/cluster/test_query_snapshot.py::test_replaced_sample_is_in_a_variant_query`
- `tests/cluster/test_query_snapshot.py::test_replaced_sample_is_in_a_query_with_a_long_exclusion_list`
- `tests/python/test_single_snapshot.py::test_replaced_sample_is_in_a_variant_query`
