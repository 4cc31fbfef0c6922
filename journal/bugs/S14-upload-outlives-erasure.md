# S14: Unfinished uploads outlived an erasure

**Found by** a model that tested storage.

**How it showed.** An ingest was killed, repeated and withdrawn. The erasure was complete while `.partial` files of the first attempt were on the disks.

**Cause.** No inventory listed uploads, and no deletion removed them.

**Fix.** A `.partial` file is named after its chunk, and the inventory lists it as a corrupt copy of generation 0. The existing deletions of aborted attempts, abandoned stripes and replaced versions then cover it.
A tombstone of generation 0 covers no published chunk.

**Options.** Removing an upload when its connection closes would miss a paused writer.

**Tests.** `tests/regression/storage/partial_upload_outlives_erasure.py`, `StorageNodeTest.UnfinishedUploadIsListedAndDeletedByItsTombstone`.

**Cost.** None beyond the directory listing of S8.
