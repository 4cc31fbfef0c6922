# D116: PLINK's contig codes cause needless refusals

Status: fixed.

- **Found by** a model that reviewed the fixes of W127 and H157.
- **Symptoms.** Each ended in an error or a warning.
  - Beside `X` and `XY` without lengths, a variant that is listed on `23` was in no batch if it is stored on `XY`. So was one on `XY` that is stored on `PAR1`.
  - A batch with records on 23 and X, which shows that 23 is an autosome, was refused if a batch with only the autosomes came first. The other order was accepted.
  - `catalog_score.sh` left out the missing calls of an entry on `23` that is stored on `25` or `PAR1`, and said so: 1.973 for 1.892.
- **Causes.** The first is that of [W226](W226-other-name-of-x-selects-wrong-contigs.md). An ingest took the stored `23` for X whatever the new batch showed. The recipe preferred the contig of the entry's very name.
- **Fix.** An ingest accepts the letter if its batch also has records on the number, with the length that the store has for it, and no stored length confirms the codes. That gives the store
  which the other order gives. The recipe asks `count` whether the entry's name selects a variant of each further contig.
- **Options.** Accepting every batch with both names would let one mislabelled human file turn a stored `24` into an autosome. So it is still refused unless both headers state the number's length.
- **Cost.** The recipe runs one more query for each such pair of names.

Tests:

- `tests/cluster/test_contig_identity.py::test_listed_code_of_x_matches_on_xy`
- `tests/cluster/test_contig_identity.py::test_batch_that_shows_the_autosomes_may_come_last`
- `tests/cluster/test_contig_identity.py::test_later_batch_does_not_make_a_possible_code_an_autosome`
- `tests/python/test_analysis_recipes.py::test_catalog_score_imputes_a_pseudoautosomal_entry_on_23`
