# D116: PLINK's contig codes cause needless refusals

Status: open. No fix was tried.

- **Found by** a model that reviewed the fixes of W127 and H157.
- **Symptoms.** Each ends in an error or a warning.
  - Beside `X` and `XY` without lengths, a variant that is listed on `23` is in no batch if it is stored on `XY`.
  - A batch with records on 23 and X, which shows that 23 is an autosome, is refused if a batch with only the autosomes came first. The other order is accepted.
  - `catalog_score.sh` leaves out the missing calls of an entry on `23` that is stored on `25`, and says so: 1.973 for 1.892. This case has no test.
- **Cause,** by reading. A letter without a known length makes the store read the numbers as autosomes, also in a list. The recipe prefers the contig of the entry's very name.
- **Workaround.** List such variants on `X` or on their stored contig. Ingest the batch with the sex chromosomes first.

Tests, which are expected to fail:

- `tests/cluster/test_contig_identity.py::test_listed_code_of_x_matches_on_xy`
- `tests/cluster/test_contig_identity.py::test_batch_that_shows_the_autosomes_may_come_last`
