# S48: two recoveries issued one erasure version with different content

Status: fixed.

- **Found by** a model, from reading, and then reproduced on 7 machines.
- **Symptom.** After a recovery, an erasure stopped after its first chunk. That chunk's machine was down during a second recovery
  and the erasure of a further sample, which got the same version. Two files then had one name and different content, in all 3 runs.
  Two runs went on to a third recovery with that machine. In one, `wait` failed after 300 s with `pending_deletion_count=1`, although all
  machines were live. The other ended with the right rows. No run showed a wrong row.
- **Cause.** A recovery added 2^20 to the highest generation that it saw, and an erasure's version is its generation. Two recoveries that saw
  the same chunks therefore issued the same versions. Recovery and inventories match chunks by version, not by digest, so by reading the third
  recovery can record the first erasure's chunk, which has the second sample's cells.
- **Fix.** The recovered generation is also at least the epoch number times 2^20. The earlier chunk then has another version, and is deleted as replaced.
- **Options.** A random offset could fall below a tombstone of the lost catalog, whose node would then refuse the chunk.
- **Test.** `test_erasure_version_is_unique_after_second_recovery`, and `LaterEpochIssuesHigherGenerationsFromTheSameCopies`.
- **Cost.** None; no format changes. Versions have 32 bits, so epochs whose numbers differ by 4,096 share them.

**Regression tests.**

- `tests/fault/test_reissued_identifiers.py::test_erasure_version_is_unique_after_second_recovery`
