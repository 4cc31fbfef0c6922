# D19: A later batch can make a freeze's `-S` table ambiguous

**Found by** the models that tested the parts access and administration.

**How it showed.** A table of samples and their fathers was refused once a father was ingested.

**Cause.** `load_sample_table` looked up the other columns in the whole store.

**Fix.** It looks in the query's freeze, for `-S` and for `--groups`, in the CLI and in Python.

**Test.** The regression test below. **Cost.** None.

**Regression tests.**

- `tests/cluster/test_freeze_stability.py::test_freeze_accepts_table_after_later_batch`
