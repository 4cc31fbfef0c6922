# T12: three tests were changed to accept a bug

Status: fixed.

- **Found by** a model that read the tests' history.

| Test | What it accepted | Now |
|---|---|---|
| `test_growth_to_24_machines_reaches_the_storage_target_beside_scans` | A lower margin until `wait` | The fix of L76 keeps the margin. The test checks it before `wait`, and `test_step_margins.py` samples the files during a growth |
| `test_erasure_without_spare_machine` | An operator's restripe | [S78](S78-erasure-waits-after-drains.md) needs none. The restripe has a test of its own |
| `test_unreadable_stripe_does_not_prevent_the_ingest_of_another_batch` | `admin accept-damage` | It loses the tiles and then all chunks on the same disks, and each ingest must succeed without a command or a warning |

The third test's first form was wrong. It replaced all disks by empty ones and required an ingest, while L27's test requires a refusal in the same
state of the nodes: there the disks are only unmounted, and the mount would hide an acknowledged batch. No system passes both
([H103](H103-unreadable-stripe-refuses-ingests.md)). That case is now `test_ingest_after_the_replacement_of_all_disks_needs_a_confirmation`.
An ingest whose sites overlap a lost site chunk needs the confirmation too, since its REF cannot be compared. Both follow losses beyond the promises.

**Regression tests.**

- `tests/fault/test_erasure_progress.py::test_erasure_without_spare_machine`
- `tests/cluster/test_repeated_acknowledgment.py::test_unreadable_stripe_does_not_prevent_the_ingest_of_another_batch`
- `tests/docs/test_suite_strictness.py::test_tests_run_no_remedy_for_the_system`
