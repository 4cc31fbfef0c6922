# W12: AF stays defined where no sample of a batch has a known ploidy

A model that tested the part `answers` found it. A singleton among 50 samples had AF=0.5.

**Cause.** `select_calls` never returned null calls for a recorded zone.

**Fix.** It does where no ploidy of the batch is known. AF is also undefined if any selected sample that is assumed to
be reference has an unknown ploidy, except on chrY.

**Tests.** The regression test below; `test_any_sample_of_unknown_ploidy_leaves_the_frequency_undefined` in
`tests/cluster/test_allele_frequency.py`.

**Cost.** One such sample makes `--max-af` fail in its zone until the query excludes it.

**Options and limits.** The documented rule alone was too weak: one female beside the 49 males would define AF as 0.25.

**Regression tests.**

- `tests/cluster/test_assumed_cells.py::test_unknown_ploidy_leaves_frequency_undefined`
