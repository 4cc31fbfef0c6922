# H4: three hung disks fail an ingest

- **Found by** a model that tested the part `history`.
- **Symptom.** "too few nodes accept" after 6 minutes.
- **Cause.** The nodes stayed writable in their heartbeats, and each write waited for 120 s, which used up the stripe's 30 s of retries.
- **Fix.** [The node fails its writes and stops its heartbeats](../hung-disks.md). The ingest avoids that machine for its other stripes too,
  and its retry timeout restarts for each of the first 3 machines that fail a stripe.
- **Tests.** `test_ingest_beside_three_stalled_disks`, whose ingest now takes 10.5 s; `test_three_voters_have_hung_disks[writes]`, which fails on 727122b.
- **Cost.** See the decision.

**Regression tests.**

- `tests/fault/test_ingest_availability.py::test_ingest_beside_three_stalled_disks`
