# W10: `--max-af` silently drops rare structural variants and long indels

A model that tested the part `answers` found it. Two singletons among 1,000 samples were judged by the 10 samples of
their own batch.

**Cause.** `passes_frequency_filter` assumed that only a duplicate leaves the AF of a split row undefined.
`Absence::kUnknownOverlap` set no flag.

**Fix.** It sets one, and the filter fails with that cause in every row form.

**Tests.** The regression test below; `test_long_allele_beside_blocks` in
`tests/cluster/test_allele_frequency.py`; the property test `tests/cluster/test_respelled_batches.py`.

**Cost.** `--max-af` across batches now fails on a region with such an allele, which most large regions have. Users
filter by AC and AN, or leave the allele out.

**Options and limits.** Examining the whole allele would define its AF, but a scan would hold every record inside a
megabase deletion. The second row of an allele that one batch lists twice keeps its documented exception.

**Regression tests.**

- `tests/cluster/test_assumed_cells.py::test_max_af_does_not_drop_undefined_frequency`
