# L67: an erasure deletes the second layout before it rebuilds it

Status: fixed.

- **Found by** two models, which tested racks and ingests.
- **Symptom.** During an erasure the rack margin fell from 2 to 1 or 0, and the margin from 4 to 3. A rack that failed then destroyed the other samples' cells.
- **Cause.** The job published the rewritten slots without their secondaries, and the next job deleted the former version.
- **Fix.** The job builds each rewritten slot's secondary on the node of the former one, and publishes everything in one write. The new version therefore has
  the locations, and so the margins, of the old one. If a build fails, nothing is published, and the next job moves that secondary to another machine.
  A secondary that was missing before, or lacks fields, added no margin and is built afterwards.
- **Review.** A model filled the disks of 7 racks and added machines to one. The erasure moved the whole stripe there, as a drain's last resort. That now keeps the promised rack margin, and the erasure waits for space.
- **Rejected.** Keeping the former version until the new secondaries exist. After a loss in between, only a catalog recovery would find that version.
- **Cost.** The former chunks are deleted later, by the time of one transposition for each rewritten tile. They run one at a time, so that the erasure stays one transfer. A failed
  build repeats the stripe's rewrite. The secondaries' nodes hold both versions for that time.

**Regression tests.**

- `tests/fault/test_step_margins.py::test_erasure_and_drains_keep_both_margins`
- `MarginKeeping.FullDisksAreNotEvacuatedIntoOneRack`
- `MarginKeeping.ErasureRebuildsEachSecondaryAndFirstMovesOneThatItCannotWrite`
