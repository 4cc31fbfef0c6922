# L95: The erasure of a withdrawn batch deleted the part descriptions of a later ingest

Status: fixed.

- **Found by** a model that reviewed the fix of [S84](S84-erased-batch-keeps-names-on-disks.md), which caused it. No release has it.
- **Symptom.** The same parts were finished again before the erasure. A recovery then lost them.
- **Cause.** A node erased each content with a listed digest, and a description has no attempt ID.
- **Fix.** The request and the node compare the attempt ID too.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_erasure_keeps_the_description_of_a_repeated_part`
