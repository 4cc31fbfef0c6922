# W121: a batch that states another assembly is accepted

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** A batch with `##reference=hg19.fa` joined a store of GRCh38, after which no file was checked.
- **Cause.** Only `--callable` took an ingest to the check.
- **Fix.** The coordinator compares each batch with the store: by its lengths when the ingest begins, and also by its header at the commit.
  In a store whose headers already disagree, every file that states an assembly is refused.
- **Review.** A model found that a restore, and the return of an omitted batch, compared no assembly. Both now do.
- **Cost.** A header without lengths is refused only after the upload.
- **Review.** A model found that only the first file or part was checked, since the merged header has only its `##reference`. The files must now agree, and the merged header
  states the assembly if any of them does.

Tests:

- `tests/cluster/test_contig_identity.py::test_stated_assembly_holds_for_batches_and_files`
- `tests/cluster/test_restore_comparisons.py::test_restore_refuses_a_batch_of_another_assembly`
- `tests/cluster/test_contig_identity.py::test_each_file_and_part_has_the_stated_assembly`
