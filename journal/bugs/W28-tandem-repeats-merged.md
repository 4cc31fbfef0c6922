# W28: `<CNV:TR>` alleles of 12 and 45 repeats are counted as one

A model that tested the part `known` found it. They had one row with AC=2.

**Cause.** Only the span and SVLEN identified them.

**Fix.** Each allele's RUS (else RUL) and RUC (else RB), as RN assigns them, are part of its identity.

**Tests.** The regression test below; `test_tandem_repeats_match_by_their_own_units_and_counts` in
`tests/cluster/test_structural_alleles.py`.

**Cost.** Scans of several batches read those keys where one defines them.

**Options and limits.** INFO/CN is not used, because a withdrawal hides it, and rows would then join. Two descriptions
of one repeat get two rows, in which the other's carriers are missing.

**Review.** A model that tested the fix found that the split rows of one record had equal site columns, because they
lacked RUS and RUC. Each now keeps its part of those lists (`tests/cluster/test_structural_alleles.py`).
`test_structural_info_follows_its_allele` expected no RUS, and now expects each allele's exact value.

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_tandem_repeat_alleles_stay_distinct`
