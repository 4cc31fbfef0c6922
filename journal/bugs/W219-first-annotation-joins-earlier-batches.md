# W219: a query combined the first gene annotation with earlier batches

Status: fixed.

- **Found by** a model that read the fix of W114, and reproduced by another.
- **Symptom.** `calls --gene` started on a store without an annotation. A batch was committed, and then the first annotation was imported. The query
  exited with 0 and lacked that batch, although the store never had the annotation without it.
- **Cause.** An empty digest stood both for a store without an annotation and for a query without genes, so it was not compared.
- **Fix.** A store without an annotation has a digest of its own, and the query starts again.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_query_snapshot.py::test_first_annotation_is_not_combined_with_earlier_batches`
