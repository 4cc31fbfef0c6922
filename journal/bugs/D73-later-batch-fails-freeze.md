# D73: a later batch fails the query of a freeze

Status: fixed.

- **Found by** two models, which tested access and reviewed the design.
- **Symptom.** `-S FILE.fam --freeze` failed once a later sample had the name of a family. `-R` and `--variants-file` failed once a later batch gave a contig another
  length than the file.
- **Cause.** Both checks consulted the whole store.
- **Fix.** The file's shape decides its columns, and a file's assembly is compared with the contigs of the query's snapshot.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_query_snapshot.py::test_later_sample_does_not_fail_the_fam_file_of_a_freeze`
- `tests/cluster/test_query_snapshot.py::test_later_batch_does_not_decide_the_assembly_of_a_freeze`
