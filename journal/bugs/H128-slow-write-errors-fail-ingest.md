# H128: slow write errors fail ingest

Status: open.

- **Found by** a model that tested the part `storage`.
- **Symptom.** One machine whose writes fail slowly fails an ingest (timing).
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Kind:** outage. **Promises:** P5, AVL2. **Script:** `slow_write_errors_fail_ingest.py`.
- **Trigger:** each write to the 8 disks of one machine fails with EIO after 7 or 8 s, as behind a failing controller. The machine is the emptiest, as a new one is.
- **What happens:** the ingest places one chunk on one disk of that machine after another, and exits with 1 after about 40 s: `too few nodes accept stripe_index=0`. 8 healthy machines remain for a stripe of 6.
- **Count:** 2 of 2 with up to 3 ingests, and 1 of 2 with a single one; control (EIO at once) 0.
- **Cause:** `StripeWriter::exclude_node` in `src/ingest/stripe_writer.cc` excludes the machine only after a retryable error, because other errors "take no time". `write_stripe` renews its 30 s deadline only for each new machine. H3 and H4 fixed this for hung disks alone.
- **Same mistake:** by the code, 3 machines with 3 disks each, or a rack (P6); a slowly failing `fsync` or read-back.
- **Right:** exclude a machine after a slow or repeated failure, and fail only when no eligible node is left.

**Test,** which runs `tests/reproducers/storage/slow_write_errors_fail_ingest.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
