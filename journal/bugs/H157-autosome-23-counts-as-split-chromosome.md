# H157: a correct store with an autosome 23 fails queries and ingests

Status: fixed.

- **Found by** a model that tested the fix of W120, whose regression it is.
- **Symptom.** In a species with 24 autosomes, one batch had 23, 24 and X, and another only the autosomes. Queries of both failed, and a further such batch was refused.
- **Cause.** Each header was judged alone, so the second batch's 23 was PLINK's X.
- **Fix.** A batch with records both on a letter and on such a number with a length decides for the whole store.
- **Remainder,** found by a model that tested the fix. A query without the batch that shows the autosomes still failed. It now accepts a number beside a letter
  that an ingest has accepted, which `profile_version` 3 records.
- **Second remainder,** a wrong answer that another model found. The batch without the letter still read `24` as chrY, so a sample with few calls left a defined AF of 0.125 for 0.1.
  A scan now adds the store's letters to its manifest. For a batch of an earlier version that needs the deciding batch in the query, since such a store may hold PLINK's codes
  beside letters; otherwise the contig is ambiguous, as in W127. A score reads the sites of all batches, and so has the deciding one.
- **A regression of that fix,** found by a model that read it. `score` refused PLINK's `25` in any store, as if it were such a contig. `25` is diploid with either meaning, and is never ambiguous.

Tests:

- `tests/cluster/test_contig_identity.py::test_letter_of_another_batch_makes_24_an_autosome`
- `tests/cluster/test_contig_identity.py::test_batch_of_only_autosomes_splits_no_chromosome`
- `tests/cluster/test_contig_identity.py::test_autosomes_are_readable_without_the_batch_that_showed_them`
- `tests/cluster/test_contig_identity.py::test_code_of_the_pseudoautosomal_regions_is_scored`
- `tests/cluster/test_stored_declarations.py::test_stored_number_is_ambiguous_without_the_batch_that_decides_it`
