# W85: the reference blocks of a batch of 0.1.0 counted only with `--unlisted reference`

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** With `--unlisted missing`, a singleton inside the REF of a gVCF batch's variant had an AF of 0.5 instead of 0.005, and
  `--max-af` dropped it.
- **Cause.** A manifest of format 1 does not say whether its batch has blocks. The probe for them ran only for the reference assumption,
  although rules 3 and 4 of the matrix need the answer too.
- **Fix.** The probe runs whenever a query derives absent cells.
- **Test.** `test_blocks_apply_without_assumption`.
- **Cost.** Such a query reads up to 4,096 sites of each batch of 0.1.0 that defines END or LEN.

**Regression tests.**

- `tests/cluster/test_release_upgrade.py::test_blocks_apply_without_assumption`
