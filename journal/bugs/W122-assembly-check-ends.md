# W122: one contig with a length, or a column `hm_pos`, ends the check of a file's assembly

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** After a batch with the length of chrM, `targets.hg19.bed` was accepted for GRCh38.
- **Cause.** Any length replaced the headers' names, and a harmonized file was judged only by its comment.
- **Fix.** Only a length of a known assembly replaces them. Without the comment, the file's name counts.
- **Cost.** In a store without such a length, a lookup of the contigs reads each batch's header.

Tests:

- `tests/cluster/test_contig_identity.py::test_stated_assembly_holds_for_batches_and_files`
