# D67: A dataset's chunk refuses the memory limit that `read()` accepts

Status: fixed.

- **Found by** a model that reviewed the fix of M30.
- **Symptom.** With 40 batches and `info=False`, `read()` and the opening accepted 128M, and a chunk of GT demanded 154M.
- **Cause.** Since M30's fix, the estimate counts unread INFO. Each chunk took the mean size of its own site groups, which can exceed the dataset's.
- **Fix.** The snapshot pins each batch's mean site size, which caps that of a chunk. A chunk of a String INFO key keeps its own mean, as
  before M30's fix, because it reads the annotation. It can still name a greater limit than `read()`.
- **Rejected.** No check in chunks: the opening's estimate omits the samples (D49).
- **Test.** `test_chunk_accepts_limit_of_opening`.
- **Cost.** One float per batch in a pickled dataset. A chunk of unusually long alleles or numeric INFO vectors is underestimated, as in
  `read()` ([M32](M32-uneven-site-sizes-exceed-limit.md)).

**Regression tests.**

- `tests/python/test_dataset_memory.py::test_chunk_accepts_limit_of_opening`
