# W119: with both `17` and `chr17` declared, `--gene` returns nothing

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The gene was looked up on `17`, which had no records, and a later batch on `17` split the chromosome.
- **Cause.** Each declared name was a contig of the store.
- **Fix.** A name without records is left out of the store's contigs if another spelling has records, also for stored batches. A later batch
  may declare it, but not use it.
- **Cost.** The exported header loses that name.
- **Review.** A model found that a later header with `X` or `Y` beside `23` turned the store's `23` into an autosome, so that genes on X had no rows. Beside records on a code,
  a letter without records is now left out of the store's contigs, and records on one are refused.

Tests:

- `tests/cluster/test_contig_identity.py::test_declared_spelling_without_records_is_ignored`
- `tests/cluster/test_contig_identity.py::test_declared_letter_does_not_change_a_code`
