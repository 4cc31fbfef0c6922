# S70: a cancelled build stores withdrawn cells after the erasure is complete

Status: fixed.

- **Found by** a model that tested the storage.
- **Symptom.** A node was paused in a transposition while a sample of that tile was erased. It stored the former tile 2 to 7 s after `status` had reported `has_erased_cells`.
- **Cause.** A build created its file only at its end, so no inventory showed it, and it did not check its call after the read.
- **Fix.** Every build creates its unfinished file before it reads, and later stores the chunk in that very file. The inventory lists it, so an erasure completes only once it is deleted, and the build's rename then fails.
  A cancelled call stores nothing. A sparse build had such a file, but stored in another one; it now uses the same. The worker of an erasure keeps one too, and checks it before each write to another node.
- **Rejected.** A separate marker file that is checked before the store. A deletion can fall between the check and the store.

**Regression tests.**

- `tests/cluster/test_erasure_recovery.py::test_erasure_ends_a_build_of_the_former_cells`
