# W23: The erasure drops AC, AN or AF of an unusual Type

**Found by** the model that tested the part storage.

**How it showed.** With AC and AN declared as Float, a freeze returned `AC=2;AN=4` before the erasure and `.` after it.

**Cause.** `recount_info` removed a pair whose value was not of the usual type.

**Fix.** It writes the new value as an integer, a float or text, like the old one. A key without a value stays. An Integer
AF cannot hold a frequency, so it becomes missing; a `view` with GT still computes it.

**Test.** `tests/cluster/test_withdrawn_counts.py`, with Float, String and Integer keys. **Cost.** None measured.

**Regression tests.**

- `tests/cluster/test_withdrawn_allele_counts.py::test_erasure_keeps_counts_of_other_type`
