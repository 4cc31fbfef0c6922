# M41: `calls` of many sites takes twice the limit

Status: fixed.

- **Found by** a model that tested the part `stress`.
- **Symptom.** `calls` of 600,000 sites of one sample took 110 to 122 MiB at 64M, and `count` 88.
- **Causes.** Only 33 MiB were allocated. Each of 8 counting threads had a heap in which mimalloc kept freed memory: without that delay the peak
  was 68 MiB. The queued rows of `calls` were also charged a third of their size, and the released buffers of its tasks had no limit once the sites
  had been read. With small buffers, `calls` still grew to 76 MiB, of which the block pool's mapping had 22 and more. Presumably the fault of a
  huge page there also populated blocks that had already been returned: without huge pages it took 44 MiB.
- **Fix.** Under a limit below 512M, a command returns freed memory at once. The counting threads follow the limit as the others do, the rows are
  charged their size, the tasks limit the released buffers, and those have no huge pages below 512M. With 3 of 9 machines down, `calls` took 48 MiB.
- **Cost.** More page faults below 512M, and fewer counts in flight below 256M. The machine was too loaded to time either.

**Regression test,** with `grow_sites`:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
