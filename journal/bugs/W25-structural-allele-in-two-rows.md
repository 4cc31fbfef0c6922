# W25: one structural allele gets two rows

A model that tested the part `answers` found it. REF=N, a lower-case breakend and SVLEN=0 each gave two rows with a part
of the carriers.

**Cause.** The identity of a symbolic allele included REF and the letter case, and any second ALT allele shortened it to
its SVLEN.

**Fix.** `NormalizedAllele` ignores both. An allele is shortened only beside a longer one that spans the reference,
which now holds for breakends and `*` too. SVLEN=0 is the same as none.

**Tests.** The regression test below; `test_spellings_of_one_allele_share_a_row` in
`tests/cluster/test_structural_alleles.py`.

**Cost.** None known.

**Options and limits.** Stored and merged rows still differ by REF=N, and have no AF then.

**Review.** A model that tested the fix found that `<del>` with only SVLEN spanned one base. `measure_span` now ignores
the letter case too (`tests/cluster/test_structural_alleles.py`).

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_equal_structural_alleles_share_a_row`
