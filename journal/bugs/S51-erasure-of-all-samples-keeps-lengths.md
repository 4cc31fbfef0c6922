# S51: the erasure of a batch's last samples kept their FORMAT/LEN

Status: fixed.

- **Found by** a model that decoded the chunk files after an erasure.
- **Symptom.** With all samples of a batch withdrawn by name and `erasure.is_complete` true, the stored spans still gave 200 of 200
  block lengths, and no FORMAT key was marked as omitted. This showed on the disks only.
- **Cause.** `FieldUsage` took the schema, the number of withdrawals and the records with LEN from a scan of the remaining samples.
  Without samples it ran no scan, and so redacted nothing.
- **Fix.** The node then loads the manifest itself. Each span becomes that of REF, END and SVLEN, and each omissible key is marked.
- **Rejected.** Sending the schema in the erasure request changes the protocol for one rare case.
- **Test.** `test_erasure_of_all_samples_removes_lengths`.
- **Cost.** Two calls to a coordinator per site chunk of a batch without samples.

**Regression tests.**

- `tests/cluster/test_withdrawn_lengths.py::test_erasure_of_all_samples_removes_lengths`
