# L51: a forked catalog with a repeated part deleted the only commit's chunks

Status: fixed.

- **Found by** a model that reviewed the fix of [L47](L47-forked-catalog-deletes-kept-commit.md).
- **Symptom.** One history had committed a batch. The other had only repeated a part, under the same stripe indexes. When the first one's
  machines returned, their chunks were deleted as surplus copies, and no recovery restored the batch.
- **Cause.** A deletion checked the trailers of the chunks that it kept, and not those of the copies that it deleted.
- **Fix.** Until its batch is committed, a copy with another writer ID is not deleted. Afterwards L47's fix applies.
- **Rejected.** Asking the nodes for a commit record: only 7 machines have it, and the others can return first. Deleting no
  surplus before the commit would block drains for the length of an ingest in parts.
- **Test.** `test_forked_part_keeps_only_commit`.
- **Cost.** One call per surplus copy of an uncommitted part. Such a foreign copy fails the drain of its machine until the commit or abort
  ([D63](D63-stale-part-chunk-blocks-drain.md)).

**Regression tests.**

- `tests/fault/test_merged_parts.py::test_forked_part_keeps_only_commit`
