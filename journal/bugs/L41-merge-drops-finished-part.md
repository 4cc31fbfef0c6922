# L41: the merge of two histories dropped a finished part

Status: fixed.

- **Found by** a model that read the recovery of parts.
- **Symptom.** Both histories had started an ingest in parts under one name. The merge dropped the kept history's finished part without
  a warning. If both had continued one ingest, the recovery failed with "duplicate key given in txn request".
- **Cause.** The merge copied every new key of a part. The plan with the higher sequence then won, although sequences of two histories have
  no order, and parts with the same stripe index were restored together.
- **Fix.** The other history's plan or part is left out if the kept one has finished a part of that batch name meanwhile. That is a loss,
  which needs `--allow-incomplete`. A kept part whose stripe index both have written is one too ([W82](W82-recoveries-reissue-stripe-index.md)).
- **Test.** `test_merge_keeps_finished_part`, also with `--same-ingest`.
- **Cost.** The named parts must be ingested again.

**Regression tests.**

- `tests/fault/test_merged_parts.py::test_merge_keeps_finished_part`
