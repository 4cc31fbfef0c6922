# H47: `ingest --commit` fails at once on a node's retryable error

- **Found by** a model that tested the part `core`.
- **Symptom.** Just after a recovery, the commit failed after 0.1 s with "no coordinator has confirmed this server's access list".
- **Cause.** `read_site_chunk` tried each source once.
- **Fix.** It tries them again, with a backoff, for 30 s while any of their errors is retryable.
- **Test.** `test_commit_retries_site_reads`.
- **Cost.** With no source left, the commit fails 30 s later.
- **Not changed.** It remembers no failed node between chunks, so each chunk on a silent node costs 4 s.

**Regression tests.**

- `tests/fault/test_commit_availability.py::test_commit_retries_site_reads`
