# W19: A RefSeq annotation of another assembly is imported

**Found by** a model that tested part `ingest`. `--gene BRCA1` returned the GRCh37 locus from a GRCh38 store.

**Cause.** Genes were renamed from their accession to its chromosome, but the lengths were not, so none was
compared.

**Fix.** Both are renamed, after the whole file is read. A chromosome's own feature also gives its length, for files
without comments. The comparison uses the store's rule for contig spellings, so it includes MT.

**Tests.** `test_refseq_annotation_of_other_assembly_is_refused`;
`RefSeqLengthsHaveTheNamesOfTheirChromosomes`.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_refseq_annotation_of_other_assembly_is_refused`
