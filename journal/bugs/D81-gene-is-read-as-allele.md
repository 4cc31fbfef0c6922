# D81: the gene GAA in an annotation file is read as an allele

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** regenie's `VARIANT GENE CLASS` was refused.
- **Cause.** Each row decided what its column 2 meant.
- **Fix.** The first row decides for the file, and needs a single base, a number or a second allele for that. A file whose later rows
  contradict it is refused.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_lists_as_users_save_them`
