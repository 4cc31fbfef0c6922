# H119: wrong parity beside slow disks fails scans

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** Wrong parity beside slow disks fails scans although both layouts are intact, and is not repaired.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** P4, AVL4. One parity chunk is wrong under valid page checksums, and the stripe's other disks are slow. 1 and 4 of 12 `view` commands fail with `tile record checksum mismatch`, **although both layouts are intact**. After `wait` the chunk is still wrong, and the margin is 4. 2 of 2.
- **Cause:** `ParityRead::start_members` and `check_progress` drop the check. `remove_record_checksum` fails after `SlotRead` has ended, so no other source is tried, and nothing is reported. Only a whole-chunk recovery or a scrub marks the chunk.
- **Right:** repeat the read from another source, and have the stripe scrubbed.

| | Script, entry | Promise | Trigger and result | Runs | Cause; right behavior |
|---|---|---|---|---|---|
| 24 | `commit_waits_without_enough_machines.py`; F5 | P5 | 14 machines, 1 drained, 3 down: `--commit` is silent for 240.15 s, and then blames a pending repair. A new ingest takes 0.9 s | 3 of 3 | `request_repair` is retryable even if no machine can take the chunk. Refuse at once, with the machine count |
| 25 | `full_members_stop_withdrawals.py`; C3 | AVL9 | ENOSPC on 9 of 12 members, with 5 healthy machines: `withdraw` fails after 30 s, and the sample stays readable. Documented | 2 of 2 | A change of the set needs a write quorum of the present one. Reserve space for records |
| 26 | `five_members_stop_all_scans.py`; C3, H102 | AVL3 | 5 of 21 nodes are down, with all voters up and all stripes readable: every query fails. Documented | 2 of 2 | The lease needs 4 members. A regression against 94cd9eca, by the journal |
| 27 | `read_only_client_depends_on_one_rack.py`; C16 | P6, OPS4 | A user who cannot write beside `client.toml` gets a warning, `check-stop` allows the rack, and `view` fails after 30 s. Documented | 2 of 2 | session.cc has one fallback path. Fall back to the user's cache directory |
| 28 | `forced_position_layout_fails.py`; H108 | P3, P5 | On disks with 100 ms per request, `--layout position` fails with 3 machines down, and with `--lag` directly after an acknowledgment. On fast disks it waited 10.6 s and succeeded. Documented | 3 of 3 | `SlotRead::finish_round` waits 30 s, or not at all for a lagging chunk. Wait while maintenance progresses |
| 29 | `long_deletion_fails_rare_variant_query.py`; D70 | SEL13 | A `<DEL>` of 20,000 bases around another batch's small one fails a whole `calls --max-af`. Documented | 2 of 2 | `can_read_span`. Examine at least the structural records |
| 30 | `hung_stat_blocks_ingest.py`; H104 | AVL2, AVL7 | `stat` and `statvfs` hang on 1 of 10 machines. An ingest prints nothing and has not ended after 90 s, although `status` lists the machine as down. Beside a paused machine it takes 14 s. With only `statvfs` hung on an empty store, it succeeded | 3 of 3 | The disk watchdog does not time these calls (`get_available_bytes`, `check_path`), so a write stays open; inferred. Time them too |
| 31 | `withdrawal_series_stalls_distant_scan.py`; H39 | WDR3 | With 500 ms per packet to the coordinator, a query of unaffected samples takes 4 s alone, and outlasts a series of withdrawals of 50 or 80 s | 3 of 4; the fourth took 84 s | Each erasure replaces the chunk before the client has followed the last. Serve the next version in the refusal |

**Test,** which runs `tests/reproducers/known/wrong_parity_beside_slow_disks_fails_scans.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
