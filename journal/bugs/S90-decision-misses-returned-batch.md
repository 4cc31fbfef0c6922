# S90: `withdraw --keep-info none SAMPLE` erased nothing once another record had the name

Status: fixed.

- **Found by** a model that tested the fixes of backup and restore.
- **Symptom.** A recovery omitted a batch, and the next returned it. The decision then exited with 0, and the kept key was served for good.
- **Cause.** It applied only to the latest record with that withdrawn name, which was the recovery's record of the names.
- **Fix.** It applies to every committed batch from which the name was withdrawn. With `--allow-reused-names` it applies to the latest, so that repeating
  such a withdrawal erases no key of an earlier batch.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_restore_reused_names.py::test_decision_on_an_omitted_batch_is_refused`
