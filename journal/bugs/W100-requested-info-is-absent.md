# W100: requested INFO is silently absent

Status: fixed.

- **Symptom.** After a withdrawal, `view --info CSQ` lost one batch's annotation with exit code 0, if another batch had the key.
  `view -G -s A,B --info AC,AN` had no INFO.
- **Cause.** Clients got only the indexes of hidden keys, and AC, AN and AF were exempt from the check of named keys.
- **Fix.** A batch's description names its hidden keys. A query that names one fails with the remedy. A named AC, AN, AF or
  N_UNLISTED that the plan lacks makes the view plan again, with GT. A query of all keys warns once.
- **Options.** Computing the counts under every `-G`, as bcftools does, would turn each site listing into a scan of GT.
- **Cost.** A second plan, and GT, only for a query that lacked a named key.
- **Test.** `tests/cluster/test_absent_info.py`, `tests/python/test_dataset_metadata.py`.
- **A second model** got the error and the hidden keys' names from the C++ API, and made the promise check require that error.
- **Remainder.** A record of one batch that defined AC but did not store it there had none. Such a record now gets the named keys from GT,
  after its stored pairs. A query without GT first probes which sites have the keys, and reads GT only if one lacks them. Recomputing
  all records in that case was rejected, because a record's value would depend on the query's regions.
- **Regression.** A dataset's chunks name their keys, so they got counts that `read()` lacked. The dataset's plan now records whether
  the query named any (`test_only_named_counts_are_completed`).
