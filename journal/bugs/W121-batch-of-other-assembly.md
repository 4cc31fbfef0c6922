# W121: a batch that states another assembly is accepted

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** A batch with `##reference=hg19.fa` joined a store of GRCh38, after which no file was checked.
- **Cause.** Only `--callable` took an ingest to the check.
- **Fix.** The coordinator compares each batch with the store: by its lengths when the ingest begins, and also by its header at the commit.
  In a store whose headers already disagree, every file that states an assembly is refused.
- **Cost.** A header without lengths is refused only after the upload.

Tests:

- `tests/cluster/test_contig_identity.py::test_stated_assembly_holds_for_batches_and_files`
