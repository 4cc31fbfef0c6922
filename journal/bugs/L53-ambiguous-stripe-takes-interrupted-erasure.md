# L53: beside a stale stripe, a recovery took an interrupted erasure

Status: fixed.

- **Found by** a model that tested the third fix of [L42](L42-stale-chunk-drops-intact-batch.md), which caused it.
- **Symptom.** 727122b had issued one stripe index twice, and an erasure of that stripe stopped after its first chunk. The recovery took the erased version,
  which had no parity, instead of the complete ingested one. With one flipped bit in that chunk, it exited with 0 and the batch was unreadable.
- **Cause.** An erased version proves which content is the batch's, so the recovery took it as soon as it was readable, without comparing the redundancy.
- **Fix.** The erased version resolves an ambiguous stripe only if no other version or content has more readable slots.
  Otherwise the recovery refuses, and succeeds without the stale chunks' machines. That refusal is part of L42.
- **Options.** Taking the ingested content whose chunks are on the erased version's nodes was rejected by reading:
  stale chunks can be on those nodes too ([L52](L52-recovery-takes-erasure-without-parity.md)), and a wrong choice restores other calls.
- **Test.** `test_ambiguous_stripe_keeps_its_parity`, also with `--lost-machine`, and `ErasedCandidateNeedsTheMostReadableSlots`.
- **Cost.** None outside a recovery. By reading, it also refuses if losses have left a finished erasure with fewer slots than the stale stripe.

**Regression tests.**

- `tests/fault/test_interrupted_erasures.py::test_ambiguous_stripe_keeps_its_parity`
