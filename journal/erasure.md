# Erasing withdrawn samples

## Problem

A withdrawn sample's cells are in both layouts, in three parity chunks per stripe and, by subtraction,
in the stored AC, AN and AF. They have to go while scans of the other samples continue and machines
fail.

## Decisions

**One node rewrites a stripe, and one compare-and-swap replaces it.** The alternative was to let each
chunk's node rewrite its own chunk and to update parity by differences, which reads 4 chunks instead
of 17. But every chunk file carries its stripe's complete record for catalog recovery, so all new
digests must be known before the first write. The differences would also have put the erased cells on
the network once more. Withdrawals are rare, so the simple version won and the other was not built.

**The new version is the job's generation.** With "old version + 1", a failed erasure of one sample and
a later erasure of two would give different bytes the same chunk ID.

**AC, AN and AF are recounted, not decremented.** Subtracting the sample's genotypes needs its old
tiles, so site chunks would have to be rewritten before tiles, across stripes, and exactly once. It is
also wrong where the input's AC came from a larger cohort. The node scans GT of the remaining samples
instead, through the ordinary scan client, so a machine that is down costs no extra code.

**Position-major chunks are not rewritten with the stripe.** They lose their location, and the
reconciler builds them as after an ingest. The margin is 3 in between, which is the promise.

**Completion is observed, not recorded.** A list of pending tombstones would miss a copy that a failed
transfer left on a machine that is down. `status` instead requires from every node an inventory that
is newer than the last rewrite and has no old version. The cost: after an election, any machine that
is down makes a finished erasure look pending until it returns or is drained.

**Erasure waits 10 seconds.** At first it began at once. The fault suite showed that the old chunks were
gone within milliseconds, so each withdrawal failed every running scan across all samples.

## Test

"Cannot be decoded" is hard to test by decoding. `tests/cluster/test_erasure.py` ingests two batches
that differ only in one sample, withdraws it from both, and compares the payloads on disk: they are
equal, so they carry no information about it.

## Measured

Withdrawing one sample of a batch of 1,000 samples × 18,672 sites on 24 machines, until `wait`
returned: 0.8 s (one run).
