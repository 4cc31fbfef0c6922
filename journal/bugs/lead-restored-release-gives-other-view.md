# Lead: a restore of 0.1.0 gave other `view` text

Status: not reproduced.

A model saw it once, and recorded neither the store nor the difference. The programs of 94cd9eca restored 7 of the archives in `tests/fixtures/release-0.1.0/`.
Every run took the whole output of `view`, with its header, 10 times after the start, repeatedly during `wait` with maintenance resumed, and once afterwards.

| Further steps, each followed by a `view` | Archives | Runs |
|---|---|---|
| None | `cluster`, `repair_after_recovery` | 12 |
| Deleting etcd and recovering; `wait` | Those, `upgraded_batch_masks_every_call`, `release_page_end_hides_deletion`, `release_blocks_are_ignored_without_assumption`, `upgrade_forgets_withdrawn_names` | 12 |
| The same; copying the backup of 0.1.0 over the machines and recovering; `wait` | `cluster`, `restored_release_records_are_deleted` | 6 |

All outputs of one archive were equal byte for byte, within and between runs. `cluster` has a pending erasure, so this covers the states before and after it.

The text does differ from that of the 0.1.0 program, on purpose: AF has more digits, rows across batches have DP and MQ, and a withdrawal hides INFO keys.
`assert_release_output` in `tests/harness/stored_deployment.py` accounts for the first two. Whether the report meant one of these is unknown.
