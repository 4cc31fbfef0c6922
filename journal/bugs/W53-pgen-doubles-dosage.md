# W53: PGEN doubles the dosage of a batch without GT beside a haploid batch

A model that tested the part `connectors` found it. DS=1 became 2.

**Cause.** The absent GT got the row's ploidy of 1, from which PGEN and plink2 take the ploidy of DS.

**Fix.** A row in which a batch has DS without GT is at least diploid, in every output.

**Tests.** The regression test below; `test_dosage_without_a_genotype_stays_diploid` in
`tests/cluster/test_allele_frequency.py`.

**Cost.** Other missing cells of that row are `./.` too.

**Options and limits.** Reading `.` as diploid in the PGEN writer would have differed from plink2, and left the BCF
wrong.

**Regression tests.**

- `tests/cluster/test_output_values.py::test_pgen_dosage_beside_haploid_batch`
