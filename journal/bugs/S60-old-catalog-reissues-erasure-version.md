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
