# W114: a query sees a new batch without its new contig

Status: fixed.

- **Found by** two models, which checked histories and reviewed the design.
- **Symptom.** `score` and `calls` returned the samples of a batch that was committed while they started, but not its records on a contig that the store had lacked.
  `--gene` could also combine a replaced annotation with a later batch.
- **Cause.** Variants and genes were mapped to the contigs of an earlier state than the plan's.
- **Fix.** `SelectionResolver` reads all files first, and then looks up contigs and genes in the `QuerySnapshot` of [W113](W113-query-mixes-snapshots.md), whose batches
  the plan has. The two plans of a PGEN export without GT share one too.
- **Cost.** That of W113.

**Regression tests.**

- `tests/cluster/test_query_snapshot.py::test_new_batch_is_seen_with_its_contig`
- `tests/cluster/test_query_snapshot.py::test_former_annotation_is_not_combined_with_a_later_batch`
