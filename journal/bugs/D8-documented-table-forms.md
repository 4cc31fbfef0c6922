# D8: Versioned Ensembl IDs, a RefSeq GTF and `sep=|` fail

**Found by** a model that tested part `ingest`. Each form is documented, and each query failed.

**Cause.** Only GFF3 and GTF names lost their version, and never the name in a query. Accessions were translated
only by the `region` lines of GFF3. The `sep=` line was skipped, not used.

**Fix.** The coordinator indexes each Ensembl ID without its version too, and looks a versioned one up without it,
so imported annotations need no new import. A table has the accessions and lengths of the chromosomes of GRCh37 and
GRCh38. The import and the lookup both compare that length with the store's. The reader uses the declared separator.

**Tests.** `test_documented_forms_are_accepted`; the Ensembl and RefSeq tests in
`tests/cluster/test_formats.py`.

**Options.** Taking the chromosome from the accession's number needs no table, but would import any assembly, which
is W19. Renaming at the import would break stores whose contigs are accessions. The GTF of another assembly, such as
T2T-CHM13, still needs such a store; its GFF3 does not.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_documented_forms_are_accepted`
