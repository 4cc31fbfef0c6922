# W35: One batch can store both chrM and MT

**Found by** a model that tested part `ingest`. `-r chrM` lacked the records of the other part.

**Cause.** The check within a batch knew only the prefix `chr`. That between batches also knew MT and letter case.

**Fix.** Both use `normalize_contig_name`.

**Tests.** `test_batch_has_one_spelling_per_contig`; `RefusesEverySecondSpellingOfAContig`.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_batch_has_one_spelling_per_contig`
