# W86: the erasure of a DS changed the ploidy of missing cells

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** Only a withdrawn sample had a DS in a record without GT. Until the erasure, `--fields GT` gave `./.` in that haploid row, and
  afterwards `.`, also within one open dataset.
- **Cause.** The fix of [W53](W53-pgen-doubles-dosage.md) read the record's keys, and only the keys that a query reads are redacted.
- **Fix.** The row is diploid if the record lacks GT and its batch defines DS, which no withdrawal changes.
- **Rejected.** Keeping the key would reveal that the withdrawn sample had a value.
- **Test.** `test_erased_dosage_keeps_missing_ploidy`.
- **Cost.** Missing cells are `./.` also where such a batch's record has neither key.

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_erased_dosage_keeps_missing_ploidy`
