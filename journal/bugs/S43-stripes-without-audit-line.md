# S43: The writing of stripes and the confirmation of a revocation have no audit line

Status: fixed.

- **Found by** a model that compared the promises with those of 727122b.
- **How it showed.** Each ingest step and administrative request is to have a line. Step 5 of docs/reference/ingest.md, which writes and records the
  stripes, had none, and neither had `ConfirmRevocationsRequest`.
- **Cause.** The fix of [H93](H93-slow-audit-log-fails-ingest.md) removed the lines for each stripe. The other method was
  registered without an audit.
- **Fix.** Each coordinator audits the first `RecordStripeRequest` that it serves for an attempt and a key. Placements still wait for no
  line. `ConfirmRevocationsRequest` is audited.
- **Tests.** `test_writing_of_stripes_is_logged` and `test_confirmation_of_a_revocation_is_logged`, both seen to fail without the fix.
- **Cost.** Stripes that arrive before the first line is written get lines too. With 500 ms for each write on all 7 coordinators, an ingest
  of 256 tiles wrote 6 such lines, and took 10.5 and 10.7 s, against 7.1 and 7.2 s before (2 alternating runs).
