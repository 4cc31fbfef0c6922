# M38: `count --groups` exceeds its limit

Status: fixed.

- **Found by** a model that tested the part `stress`.
- **Symptom and causes.** Peaks are in MiB, one run each.

  | Input | Cause | Before | After |
  |---|---|---|---|
  | 40,000 samples in 50 groups each | The table was copied and indexed by row, and not counted | 399 at 64M | 180 at the named 266M |
  | 1,024 groups, records of 100 alleles | Each split row was charged, and kept, the tallies of its whole record | 665 at 64M | 30 at 64M |
  | No group, records of 5,000 alleles | The same | 120 at 64M | 35 at 64M |
  | 1,024 groups, 64 batches | Each batch had tallies for every group, in each of 8 pending counts | 161 at 64M | 29 at 64M |

- **Fix.** The table is shared and counted by its real size. A batch has tallies only for its own groups. A record is charged once, and a counted
  row keeps only its own allele's tallies. The pending counts are admitted by the size of their tallies, and a task's charge includes its groups.
- **Cost.** The groups' tallies get a quarter of the limit instead of half, so a count with very many groups sends more, smaller tasks.
- **Limit.** One record's tallies are held at any limit, like the rows of one position.

**Regression test,** with `grow_memberships`, `grow_alleles` and `grow_batches`:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
