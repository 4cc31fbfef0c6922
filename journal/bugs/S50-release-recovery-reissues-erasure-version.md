# S50: after a recovery by 0.1.0, two epochs still issued one erasure version

Status: fixed.

- **Found by** a model that tested the fix of [S48](S48-reissued-erasure-version.md).
- **Symptom.** The steps of S48 on a store that 0.1.0 had recovered. The last recovery recorded the interrupted erasure's chunk, which kept a withdrawn sample.
  `wait` timed out, and `--layout sample` failed.
- **Cause.** 0.1.0 added 2^20 to the generations without starting an epoch, so the lower bound by epoch had no effect. And the recovery matched chunks by version alone.
- **Fix.** A recovery considers each distinct record of a version, and locates a chunk only if its trailer has that record's digest for the slot.
  The recovered generation is a multiple of 2^20, plus 4,096 times the epoch number modulo 128.
- **Options.** Adding 2^20 times the epoch number was rejected by reading: epochs 1 and 2 together reach the generation of an epoch 3 that saw neither.
- **Test.** `test_erasure_version_is_unique_after_release_recovery`, `EpochsDifferWhenGenerationsAreAheadOfThem` and `ContentsOfOneVersionAreNotMixed`.
- **Cost.** None outside a recovery. A restored copy of etcd can still issue a version twice within one epoch. The digests then tell the contents apart.

**Regression tests.**

- `tests/fault/test_reissued_identifiers.py::test_erasure_version_is_unique_after_release_recovery`
