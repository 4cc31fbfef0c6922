# W226: another name of X selects the wrong pseudoautosomal contigs

Status: fixed.

- **Found by** a model that fixed [D116](D116-contig-codes-cause-needless-refusals.md).
- **Symptom.** In a store with `X` and `XY` without lengths, a gene that the annotation has on `23` had no rows on `XY`, without an error. In a store of GRCh38, a variant
  that is listed on GRCh37's `NC_000023.10` matched the record at that position on `XY`.
- **Cause.** `ContigFinder` mapped a name to the store's X by one rule, and added the pseudoautosomal contigs by another.
- **Fix.** It adds them exactly if the name has selected X, or is X in a store without that contig. Genes, variant lists and `--callable` share that function.

Tests:

- `tests/cluster/test_contig_identity.py::test_gene_on_the_code_of_x_includes_xy`
- `tests/cluster/test_contig_identity.py::test_accession_of_another_assembly_does_not_match_on_xy`
