# H157: a correct store with an autosome 23 fails queries and ingests

Status: fixed.

- **Found by** a model that tested the fix of W120, whose regression it is.
- **Symptom.** In a species with 24 autosomes, one batch had 23, 24 and X, and another only the autosomes. Queries of both failed, and a further such batch was refused.
- **Cause.** Each header was judged alone, so the second batch's 23 was PLINK's X.
- **Fix.** A batch with records both on a letter and on such a number with a length decides for the whole store.
- **Remainder,** found by a model that tested the fix. A query without the batch that shows the autosomes still failed. It now accepts a number beside a letter
  that an ingest has accepted, which `profile_version` 3 records.

Tests:

- `tests/cluster/test_contig_identity.py::test_batch_of_only_autosomes_splits_no_chromosome`
- `tests/cluster/test_contig_identity.py::test_autosomes_are_readable_without_the_batch_that_showed_them`
