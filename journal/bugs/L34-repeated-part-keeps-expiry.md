# L34: A repeated `--part` does not restart the retention

- **Found by** the model that tested the part `record`.
- **How it shows.** The first command was killed after its part had finished. The repeat exited with 0, and the part expired
  before `part_retention_seconds` had passed since then.
- **Cause.** The retention counts from the last write of the allocation key, which a repeat did not write.
- **Fix.** A repeat writes that key.
- **Test.** The regression test below.

**Regression tests.**

- `tests/fault/test_ingest_acknowledgment.py::test_repeated_part_extends_expiry`
