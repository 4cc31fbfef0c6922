# W91: a table's locus numbers selected whole chromosomes

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** In a store with the contigs 1 to 22, `-R` of a table `Locus,SNP,Chr,Position (hg19)` returned all of chromosomes 1 and 2 for loci 1 and 2.
- **Cause.** Without a known position column, `Locus` is the region. Only a position in the very next cell made that ambiguous.
- **Fix.** Beside other named columns, a region that is only a number is refused.
- **Rejected.** Comparing it with `Chr` fails if that column has an unknown name too, or if locus 1 is on chromosome 1.
- **Test.** `test_locus_number_selects_no_chromosome`.
- **Cost.** Such a table must write a whole numeric contig as `17:1-`.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_locus_number_selects_no_chromosome`
