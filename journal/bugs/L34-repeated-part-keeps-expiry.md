# L34: A repeated `--part` does not restart the retention

- **Found by** the model that tested the part `record`.
- **How it shows.** The first command was killed after its part had finished. The repeat exited with 0, and the part expired
  before `part_retention_seconds` had passed since then.
- **Cause.** The retention counts from the last write of the allocation key, which a repeat did not write.
- **Fix.** A repeat writes that key.
- **Test.** The script of L34 in `tests/regression`.
