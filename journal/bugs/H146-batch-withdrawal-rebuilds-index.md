# H146: `withdraw --batch` exceeds its timeout after very many withdrawals

Status: fixed.

- **Found by** a model that ran `make test` on a real disk, once.
- **Symptom.** With 1,450,000 withdrawn names, `withdraw --batch` failed after 30 s. On 3 busy cores and a tmpfs it took 30.6 s, so the disk was not the cause.
- **Cause.** The names' hashes are written in pages of 262,144, an event each. After each page the attempt returned a conflict, and the next one built the
  whole `MatrixIndex` again, with a hash map of all withdrawn names. `perf` showed that map, and beside it the leader's erasure of the same batch.
- **Fix.** One attempt writes all pages, and starts again only if another event comes between them. The same command took 8.2 s (one run each).
- **Not changed.** Any event still costs the next plan one build, which is linear in the withdrawn names: 1.2 to 2.4 s at this size.
- **Cost.** A counter of those builds, which lets the test avoid a time limit.

**Regression test.**

- `tests/cluster/test_large_headers.py::test_pages_of_withdrawn_names_need_no_index_each`

The same test's `recover-catalog` then exceeded its 150 s twice at a load average of 300 to 800. Two thirds of its time built ordered sets of those hashes in
their random order, so `list_withdrawn_hashes()` now sorts them first.
