# D65: parts that 727122b had aborted stopped a later recovery

Status: fixed.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** After the upgrade, all 7 disks were replaced in turn, and etcd was lost. `recover-catalog` reported the aborted part as lost, and needed `--allow-incomplete`.
- **Cause.** Such an abort has no event ([S6](S6-recovery-undoes-abort.md)). It was only in etcd and the nodes' tombstones, which no repair copies, while the part's event is copied.
- **Fix.** The audit that adds other missing events also adds this one.
- **Test.** `test_aborted_parts_allow_recovery`.
- **Cost.** One event for each such abort, once.

**Regression tests.**

- `tests/cluster/test_format_2_batches.py::test_aborted_parts_allow_recovery`
