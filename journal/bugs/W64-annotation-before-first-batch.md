# W64: An annotation that precedes the first batch is never checked

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** After an import of GRCh37 into an empty store and an ingest of GRCh38, `--gene BRCA1` returned another locus.
- **Cause.** The fix of W19 compared the contig lengths only in the client, at the import, and did not store them.
- **Fix.** The annotation keeps its lengths, and each lookup of a gene makes the same comparison. Refusing the ingest was
  rejected, since the annotation is what must be replaced. Earlier annotations have no lengths, so the changelog says to
  import them again.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_annotation_before_first_batch_is_checked`
