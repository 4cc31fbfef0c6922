# S60: an old copy of etcd issued one erasure version twice

Status: fixed.

- **Found by** a model, from reading the fix of [S50](S50-release-recovery-reissues-erasure-version.md), and then reproduced in 2 of 2 runs.
- **Symptom.** An erasure stopped after its first chunk, and all voters got a copy of etcd from just before it. That copy served, and gave the erasure of a further sample the same version.
  By reading, a returning machine's chunk of that name has the second sample's cells, and `status` does not count it as a pending deletion. No run showed a wrong row.
- **Cause.** The version is the stripe's next generation, and the nodes got a watermark only before the old chunks were deleted.
- **Fix.** The watermark is also stored before an erasure's first write. The old copy is then refused, and its recovery starts an epoch with other versions.
- **Options.** A random increment would only make the collision rare, and would use up the 4,096 generations that separate two epochs.
- **Test.** `test_old_catalog_does_not_reissue_an_erasure_version`.
- **Cost.** At most one more watermark per rewritten stripe; concurrent jobs share one.
- **Measured** by a second model. `withdraw` and `wait` for 301 tiny stripes on 7 machines took 11.6, 11.6 and 11.9 s (39 ms per stripe), alternating with 8.9, 13.1 and 16.6 s at 94cd9eca.
  Other tests shared the 4 cores, so the cost is below that noise. With 3 of 7 machines down and a grace period of 1 s, the erasure finished on the others.
