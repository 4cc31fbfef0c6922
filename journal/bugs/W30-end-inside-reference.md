# W30: with END inside REF, counts depend on the region

A model that tested the part `answers` found it. `100 ACGT A END=100` had AN=2 or AN=4.

**Cause.** The allele ended by REF, and its record and context by END.

**Fix.** A record with an allele in bases spans at least its REF. Readers correct earlier batches.

**Tests.** The regression test below; `test_end_inside_the_reference_hides_no_carrier` in
`tests/cluster/test_structural_alleles.py`.

**Cost.** As for W26.

**Options and limits.** Cutting the allele at END would have given it another row than the same deletion without END.
Queries ignore the stored page ends of earlier batches, which hid such a record; W29's file has the test and the cost.

**Review.** A model that tested the fix found that `100 ACGT ACGA END=100` was split into `103 T A END=100`. END is now
compared with the record's position, not the row's (`tests/cluster/test_structural_alleles.py`).

**Regression tests.**

- `tests/cluster/test_assumed_cells.py::test_short_end_counts_are_independent_of_region`
