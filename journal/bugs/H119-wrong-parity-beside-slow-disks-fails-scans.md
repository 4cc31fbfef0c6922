# H119: wrong parity beside slow disks fails scans

Status: fixed.

- **Found by** a model that tested the part `known`.
- **Symptom.** One parity chunk was wrong under valid page checksums, and the stripe's other disks were slow. `view` failed with `tile record checksum mismatch` although both layouts were intact, and the chunk stayed wrong.
- **Cause.** A decode omits its check when the spare chunk is slow or down. The records' checksums were verified only after `SlotRead` had ended, so no other source was tried, and nothing was reported.
- **Fix.** `SourceRead` verifies the checksums of all decoded tile records and site columns before it succeeds, so the next source takes over. It reports a failed decode to a node of the stripe.
  That node's heartbeats name the chunk, and the leader verifies the stripe once all its primaries are on live nodes. That also finds parity that was wrong from the start.
- **Cost.** Decoded bytes are checksummed twice. `HeartbeatRequest` has the new field `misdecoded_chunk_ids`. A reader can cause one verification of a stripe that it may read in each 10 minutes.
- **Rejected.** Always waiting for the spare chunk: with 3 slow machines, each decode would wait for one of them.
- **Limits.** A record of under 128 bytes has a checksum of 16 bits, as the format says. `wait` does not wait for the verification, and a new leader knows only the reports of the last 30 s.

**Regression tests.**

- `tests/fault/test_degraded_disks.py::test_unchecked_wrong_parity_fails_no_scan_and_is_repaired`
