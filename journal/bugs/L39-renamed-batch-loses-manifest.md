# L39: A batch that was renamed while its chunks were absent could not return

- **Found by** a model that reviewed the fixes of recovery.
- **Symptom.** A batch was left out, another took its name, and a second recovery ran. With all chunks back, the third reported "no live node holds its manifest".
- **Cause.** The rename's event has a new manifest digest, and an event record includes a manifest only if its batch is in the catalog.
- **Fix.** A recovery rebuilds that manifest from the batch's earlier one, and uses it if the digest matches. That needs equal compressor output; otherwise the batch stays out as before.
- **Options.** Storing the manifest with the event would not restore a batch that has already been renamed.
- **Test.** `test_renamed_batch_keeps_manifest`.
- **Cost.** One more pass over the events in a recovery.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_renamed_batch_keeps_manifest`
