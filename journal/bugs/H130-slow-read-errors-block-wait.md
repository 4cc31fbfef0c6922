# H130: slow read errors block wait

Status: open.

- **Found by** a model that tested the part `storage`.
- **Symptom.** One disk whose reads fail slowly blocks `wait`, `drain`, `check-stop` and `list-damage`.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Kind:** hang. **Promises:** OPS2, OPS4, OPS5, AVL7. **Script:** `slow_read_errors_block_wait.py`.
- **Trigger:** each read of one disk fails with EIO after 7 s, the usual error recovery limit of a server's disk. That is below the 10 s of a stall. Default settings.
- **What happens:** the node counts as down and its chunks are rebuilt, but `wait` exits with 1 at its timeout, with every count at 0. `check-stop` and `list-damage` fail after 60 s with
  `a node has yet to answer or to count as down`. In one further run, `admin drain` of that machine and `admin scrub` had not returned after 110 s, and `backup create` waited 60 s and skipped its check for lost chunks.
  Scans and ingests work. By the code it lasts 7 s for each chunk of the disk (6 hours for 3,000), or until the node is stopped.
- **Count:** 3 of 3; control (EIO at once) 0.
- **Cause:** `get_inventory` calls `ChunkScrubber::probe_chunks` (`src/storage/chunk_scrubber.cc`), which reads one chunk after another until one succeeds, without a time limit. So each poll ends only by its 20 s timeout, with keepalives.
  `InventoryPoller::poll_nodes` skips an unreachable node only if it lacks heartbeats or is silent, so no refresh ends within the 2 s of `Reconciler::wait_for_refresh`, and `get_status` never sets `is_settled`.
- **Same mistake:** all callers of `list_lost_slots`, such as `restore --damaged-only`. `Disk::run_transfer` does not time failed transfers, so this disk does not count as slow either.
- **Right:** bound the probe, and let no refresh wait for a node that counts as down.

**Test,** which runs `tests/reproducers/storage/slow_read_errors_block_wait.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
