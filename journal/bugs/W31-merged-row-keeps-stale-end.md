# W31: `--merge-alleles` joins deletions whose END differs

A model that tested the part `answers` found it. A row whose REF ended at 1560 had END=1060.

**Cause.** `has_explicit_extent` was false where END equals the end of REF.

**Fix.** Any END of a variant is explicit, and a record must fit every record of the row that it joins.

**Tests.** The regression test below; `test_merged_row_has_no_end_inside_its_reference` in
`tests/cluster/test_structural_alleles.py`.

**Cost.** Such records have separate rows, without AF.

**Options and limits.** Alleles in bases without END still join whatever their SVLEN.

**Review.** A model that tested the fix found that a row with `<NON_REF>`, which is not trimmed, kept the REF of a
longer record that did not join it. A row with an explicit extent now drops that suffix (`tests/cluster/test_structural_alleles.py`).

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_merged_row_has_no_stale_end`
