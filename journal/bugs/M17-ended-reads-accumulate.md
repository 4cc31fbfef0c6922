# M17: A fast query keeps its ended reads

Status: fixed.

- **Found by** the model that measured the low limits of M14.
- **Symptom.** `count --carriers` of 500,000 samples and 6,500 sites took 743 MiB at a limit of 256M, and less for a shorter region.
- **Cause.** `FetchContext` removed ended reads from its list only in a check, which each listed read postponed by 50 µs. Past 20,000
  reads a second it never came, and a weak pointer keeps the memory of its object.
- **Fix.** Ended reads are also removed whenever the list has grown by half, and by 4,096. The query then stayed near 190 MiB.
- **Test.** `test_ended_reads_are_released`: 123 MiB before and 64 after, at 64M.
- **Cost.** At most 3 list steps per read. It was not timed.

**Regression tests.**

- `tests/cluster/test_count_memory.py::test_ended_reads_are_released`
