# S14: Unfinished uploads outlived an erasure

**Found by** a model that tested storage.

**How it showed.** An ingest was killed, repeated and withdrawn. The erasure was complete while `.partial` files of the first attempt were on the disks.

**Cause.** No inventory listed uploads, and no deletion removed them.

**Fix.** A `.partial` file is named after its chunk, and the inventory lists it as a corrupt copy of generation 0. The existing deletions of aborted attempts, abandoned stripes and replaced versions then cover it.
A tombstone of generation 0 covers no published chunk.

**Options.** Removing an upload when its connection closes would miss a paused writer.

**Tests.** `test_erasure_covers_partial_upload`, `StorageNodeTest.UnfinishedUploadIsListedAndDeletedByItsTombstone`.

**Cost.** None beyond the directory listing of S8.

**Regression tests.**

- `tests/fault/test_erasure_completeness.py::test_erasure_covers_partial_upload`
