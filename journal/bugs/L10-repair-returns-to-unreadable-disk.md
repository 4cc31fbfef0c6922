# L10: Repair wrote to the disk that cannot read

**Found by** a model that tested storage.

**How it showed.** One disk failed every read and accepted writes. After each scrub its chunks were rebuilt onto it, `wait` exited with 0 at a margin of 3, and 3 losses lost data.

**Cause.** A write counted as a copy without any read. The damaged chunk's node was the emptiest, and so the preferred target.

**Fix.** Every chunk write, an ingest's too, reads its last page back before it is published. Once a node has found damage, it reads back all of each chunk that maintenance writes.
A failure makes the node unwritable, and excludes it from the retry. Each inventory request also reads one page, and goes on through the chunks while reads fail, so `wait`,
`status` and a commit notice an unreadable disk without a scrub.

**Options.** A penalty for the former node would not stop ingests or the rebalancer from filling that disk again. Reading all of every chunk back would double the disk traffic of an ingest.

**Tests.** `test_repair_avoids_unreadable_disk`, `StorageNodeTest.InventoryListsUnreadableChunksAsCorruptWithoutAScrub`.

**Cost.** One 4 KiB read per written chunk, which replaces the file check's later read of its trailer, and one per inventory request.
The read-back first went through the disk scheduler, where it waited behind the other uploads. An ingest of 400 samples and 18.4 MB on 8 machines with `disk_bytes_per_second=25000` took 132 s on 727122b,
200 s with the scheduled read, and 132 s now that it bypasses the scheduler (one run each). The emulated rate does not apply to that read; on a real disk it still costs a request, which was not timed.

**Later fix.** A model that tested the fix found that a disk that fails reads and writes blocked `wait` and its machine's drain: its chunks were rebuilt, but their deletions stayed due.
After a failed deletion, a node now refuses inventory requests for as long as its probe cannot read, and so counts as down (`test_wait_and_drain_end_beside_failed_disk`).

**Regression tests.**

- `tests/fault/test_failed_disks.py::test_wait_and_drain_end_beside_failed_disk`
- `tests/fault/test_failed_disks.py::test_repair_avoids_unreadable_disk`
