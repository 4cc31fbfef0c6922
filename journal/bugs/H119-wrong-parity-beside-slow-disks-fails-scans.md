# H119: wrong parity beside slow disks fails scans

Status: fixed.

- **Found by** a model that tested the part `known`.
- **Symptom.** One parity chunk was wrong under valid page checksums, and the stripe's other disks were slow. `view` failed with `tile record checksum mismatch` although both layouts were intact, and the chunk stayed wrong.
- **Cause.** A decode omits its check when the spare chunk is slow or down. The records' checksums were verified only after `SlotRead` had ended, so no other source was tried, and nothing was reported.
- **Fix.** `SourceRead` verifies the checksums of all decoded tile records and site columns before it succeeds, so the next source takes over. It reports a failed decode to a node of the stripe.
  That node's heartbeats name the chunk, and the leader verifies the stripe once all its primaries are on live nodes. That also finds parity that was wrong from the start.
- **Cost.** Decoded bytes are checksummed twice. `HeartbeatRequest` has the new field `misdecoded_chunk_ids`. A reader can cause one verification of a stripe that it may read in each 10 minutes.
- **Rejected.** Always waiting for the spare chunk: with 3 slow machines, each decode would wait for one of them.
- **Limits.** `wait` does not wait for the verification, and a new leader knows only the reports of the last 30 s. Neither changes an answer.

**Short records.** One of under 128 bytes has a checksum of 16 bits. This analysis is from the code; nothing was run. A decode without its spare chunk returns wrong bytes with probability 2^-16 if a source is wrong
under valid page checksums, and only in one such record of the read. That breaks no promise, since P4 promises a checksum, which misses a damaged page with probability 2^-32, and this check follows that one:

| A source is wrong because of | Earlier check | Both miss it |
|---|---|---|
| Damage on the disk | The page's CRC32C | 2^-48, less than for a direct read |
| Damage on the way to the disk, or in a rebuild | The node compares the digest of the pages with the record's before it stores a chunk | 2^-144 |
| A fault while an ingest encodes | The ingest decodes the first 3 data chunks from the parity | Needs a second fault |
| A memory fault while an erasure encodes, before it computes the digest | None, until the next scrub | 2^-16. No checksum covers a memory fault in a decoder or a client either |

Requiring the spare cannot work: with 3 machines of a stripe down there is none, and P5 requires the scan to succeed. Each such read would then take the other layout or recover a whole chunk, in a small
cluster for nearly every stripe. A longer checksum would need a new tile format, would change no stored chunk, and would still only be a probability.

**Regression tests.**

- `tests/fault/test_degraded_disks.py::test_unchecked_wrong_parity_fails_no_scan_and_is_repaired`
