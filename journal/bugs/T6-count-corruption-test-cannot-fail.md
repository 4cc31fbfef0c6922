# T6: the corruption test of `count` passed without the page checksum

- **Found by** the model that wrote the fault suite ([fault-suite.md](../fault-suite.md)).
- **Cause.** The suite's tiles are so small that their genotypes lie in the first page, which the test spares to keep the index valid.
- **Fix.** `test_count_bypasses_damaged_genotypes` flips a bit in each later page of 12 large position-major chunks. The count must be exact,
  and a node must report damage. The earlier tests are unchanged. `remove_guards.py` has it as `count-checksum`.
- **Check.** On a build without the page checksum, the checker reported a wrong count (one run). With the checksum, the test passed 5 of 5 runs, in 6 to 8 s.
- **What failed.** With the suite's `--extent-size=1`, 20,000 sites gave the count no damage to read. With one large tile the test passed without
  the checksum, because the node still noticed the damage. Of 12 tiles, the nodes noticed only 7.
