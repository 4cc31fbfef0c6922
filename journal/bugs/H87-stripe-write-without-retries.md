# H87: after a drain, a stripe's write has no retries

Status: fixed.

- **Found by** a model that tested the part `ledger`.
- **Symptom.** A stripe that was placed again after a drain ended the ingest at its first write error, with "too few nodes accept".
- **Cause.** `StripeWriter::write_stripe` sets its deadline when the set of failed machines grows. The set survived from the first
  call, so in the second one a known machine's error found the deadline unset.
- **Fix.** Each call starts with an empty set. The failed nodes stay excluded from the placement.
- **Test.** `test_ingest_beside_drain_and_unreachable_machine`.
- **Cost.** None.

**Regression tests.**

- `tests/fault/test_ingest_availability.py::test_ingest_beside_drain_and_unreachable_machine`
