# S92: after a merge, parts stored a sample that the other history had withdrawn

Status: fixed.

- **Found by** a model that tried the limit of [H71](H71-merge-exceeds-request-limit.md).
- **Symptom.** The kept history had finished parts with sample S. The other had restored a backup, which imported the withdrawal of S. After the recovery,
  `ingest --commit` stored S without `--allow-reused-names`.
- **Cause.** A recovery compared the parts only with the batches that have a later commit sequence. A page of withdrawn names has none.
- **Fix.** It also compares them with every name that a merge has withdrawn after their plan, unless that name was already withdrawn before it.
  Such parts are a loss, which needs `--allow-incomplete`.
- **Cost.** A recovery replays the events once more for each unfinished ingest in parts.

**Regression tests.**

- `tests/cluster/test_restored_identities.py::test_merge_compares_parts_with_restored_withdrawals`
