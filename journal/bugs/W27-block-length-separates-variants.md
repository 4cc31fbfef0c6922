# W27: another sample's FORMAT/LEN separates equal variants

A model that tested the part `answers` found it. `--merge-alleles` and `count` gave one row per block length.

**Cause.** The row key, the merge and the ends of alleles used the stored span, which includes LEN.

**Fix.** They use `Record::get_variant_end`, which also ignores an END that VCF 4.5 computes from LEN. A joined row
spans its longest block. Nothing stored changes.

**Tests.** The regression test below; `test_end_of_another_samples_block_separates_no_rows` in
`tests/cluster/test_structural_alleles.py`; `tests/cluster/test_stored_profiles.py`.

**Cost.** Scans of several batches read their context whenever one defines LEN.

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_block_length_does_not_separate_equal_variants`
