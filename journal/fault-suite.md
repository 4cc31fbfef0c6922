# The fault suite

## Problem

The promises are about what clients see while machines fail, so the evidence has to come from real
processes: etcd, TLS and the file system are where the assumptions are. It also has to run in CI on
one machine, and the same recorder has to work against real machines.

## Choices

| Need | Chosen | Rejected |
|---|---|---|
| Disk faults | An `LD_PRELOAD` library with a memory-mapped control file per machine | An injected file system interface would not test the shipped binary. FUSE or device-mapper would reach etcd too, but needs a mount per machine and more privileges |
| Lost unsynced writes | The library journals writes, renames, removals and syncs, and the test undoes what no sync covered | SIGKILL alone loses nothing that reached the kernel, so it cannot show a missing `fsync` |
| Partitions | nftables in a private namespace. The sender is known by a group id, which etcd inherits, and the receiver by its port | A TCP proxy per link needs other addresses in the configuration, and 3 ports per pair of voters |
| Crash points | Every `hit_failpoint` found in the source | Random kills rarely land between a rename and its directory sync |
| Expected values | Recomputed from the seed; the history holds only a digest of each scan | Storing outputs makes a history of minutes gigabytes long |

The library does not reach etcd, which makes its system calls directly. So etcd's own handling of a
power cut is not tested here.

## What it found

| Finding | Test | Fix |
|---|---|---|
| Two etcd members that start at once without a log each wait for the other's answer for ever. `cluster up` hung in 2 runs | Empty disks | Such starts are serialized |
| A paused coordinator whose etcd member was the leader could not be replaced, and `wait` hung | Former leader wakes | Another supervisor moves the leadership |
| An ingest was refused with 1 of 12 machines counted writable while at least 9 were. One coordinator's outdated heartbeats decided | Random faults, seed 2 | The client asks other coordinators |
| A scan of all samples failed when one sample was erased under it, within 0.5 s of the withdrawal | Random faults, seed 4 | The scan finishes, with that sample's cells missing |

The last two needed 12 rounds of random faults; the fixed scenarios had passed. The third was not a
violation at first: the checker then allowed any ingest to fail, and I found it by reading the
history. Now a failed ingest or withdrawal with at most 3 machines down is a violation.

No run returned a wrong cell, a partial batch or a stale snapshot, or lost a batch.

## Removing the guards

The first run of `remove_guards.py` showed two tests to be weaker than I thought.

- **Directory `fsync`: not detected.** The test also withdrew samples, and each deletion syncs the
  directory, which covered the earlier renames. The power cut now also runs without deletions.
- **Distinct machines: detected once in two runs.** Even without the rule, load balancing spreads a
  stripe, and 3 given machines seldom hold 4 of its chunks. The test now first kills the 3 machines
  that hold the most of any one stripe, and then detected it in 3 runs of 3.

Without the page checksum, one run returned a wrong cell and another failed on the codec's own
index checksum. Without the revision check, a cut-off coordinator returned a withdrawn sample.

## Stalls

From one run of the suite on a 32-core machine with a load average near 50. A healthy scan took
0.07 s, process start included, and an ingest 0.2 s.

| 3 voters, both leaders among them | Slowest scan | Slowest ingest |
|---|---|---|
| Killed | 0.5 s | 0.4 s |
| Paused | 1.4 s | 4.7 s |
| Cut off from everything | 1.2 s | 4.3 s |
| Cut off from the servers but not from clients | 2.1 s | 11.6 s |
| Incoming connections dropped | 0.6 s | 10.0 s |

## A commit while maintenance is paused

`test_killed_machines_with_several_nodes` failed once in about nine runs. A machine died after an
ingest had recorded a stripe on it, and the commit waited 120 s for a repair that the pause forbade.

| Option | Verdict |
|---|---|
| Commit with a chunk missing | Breaks P1: the batch would survive only 2 further losses |
| Refuse the ingest at once | Hours of work are lost to a pause that was meant to save disk time |
| The client writes the chunk again | It has released the chunk's memory, and would duplicate the repair code |
| Repair an open ingest's primaries during a pause | Chosen: one filter in `RepairScheduler` |

`test_commit_waits_until_lost_primaries_are_repaired` used the pause to hold the repair back. It now
uses it the other way round: nothing repairs a committed batch during a pause, so the chunk exists
after the acknowledgment only if the commit waited for it.

## A coordinator that is cut off during a commit

One run of `test_random_faults` took 128 s instead of about 30, with one ingest waiting over 90 s of its
120 s for an acknowledgment. Its coordinator had committed and was then cut off from the servers, but
not from the client, which therefore did not hedge. The handler had ended before I took its stack, so
the cause is inferred from the code: a survey that the partition interrupts finds too few copies of
every earlier record, and each record was sent to the same unreachable nodes again, at 4 s a round.
The wait grew with the number of events and of machines.

Now a machine that fails to answer is skipped for the remaining records, and a fourth such machine
ends the request with a retryable error, so the client asks another coordinator.

## A killed ingest that replaced its own rerun

An independent record with 3 etcd members cut off showed a rerun aborted by "a later ingest with the
same batch name". The killed client's `BeginIngest` was still retrying on a slow coordinator, lost
the race for the head, and replaced the rerun on its next try. Nothing was lost, but P5 requires the
rerun to succeed. A reservation now checks that its client is still connected, after the snapshot
that it would replace attempts in. Ordering the attempts by creation would not do: the delayed
request can be the one that is created last.

## Faults of single files, and repeated recoveries

The suite damaged only chunks, and rolled back or wiped only whole disks. Release 0.1.0 passed it,
although one flipped bit in an etcd database could make it delete a batch.

| Need | Chosen | Rejected |
|---|---|---|
| Kinds of files | Walk the directories, and replace numbers and digests in the names by `*`. It found `access_state`, `owner` and `epoch.record` when they were added | A list, which omits the next kind |
| Old files | Pause a machine, copy its disk sparsely, resume it | Stopping it for each image adds an election per voter |
| Checking a count | Its rows must equal the tallies of some permitted snapshot. Ingests and withdrawals are sequential, so the candidates are pairs of prefixes | `--carriers` names the samples, but each count would then add all their names to the history |
| A database that hides a change | Flip the top bit of a recent revision's keys | Random damage alone seldom hits those bytes |
| A compacted Raft log | 10,000 entries that change no key, in long runs only: 16 s at a load average of 35 | A lower `--snapshot-count`, which is not what ships |

A random bit is not flipped in a configuration file, because the result may be valid and name another
machine's directory.

On 0.1.0, seed 1 failed in all three tests:

| Fault | Violation |
|---|---|
| An old disk on a machine that only clients reach | Its node served a revoked user |
| A flipped revision key after a compaction | Freezes were redefined, among 969 violations, and `cluster up` failed |
| 4 voters paused during a recovery | Stale scans, counts and freeze lists after they woke |

etcd panics with the words `runtime error: ` when its database is older than its snapshot file, and
the supervisor then replaces its data. The check of the logs took that for a report of UBSan.

### Seeds 101 to 131 on commit 9cf7cfb

Each seed ran one of the three default tests, at load averages of 80 to 230 on 32 cores. 29 passed.

| Seed | Failure | Cause |
|---|---|---|
| 117 | P5: a commit waited 120 s for a repair that never began | A certificate expired after its node had stored a chunk of the ingest. Its heartbeats were refused, so the commit did not ask it. The maintenance leader still reached it over an older connection, and so saw nothing to repair |
| 124 | The test found no file to roll back | The machine had not changed since its image. The fault now waits for a new chunk, and the seed then passed |

Of four runs of `test_every_kind_of_file`, three passed in 8 to 13 minutes. The one with foreign files
and compaction exceeded a timeout of 15 minutes, so it has no result. The workload ingests while the
checker runs, so each round's check takes longer than the last.

## Queries that the nodes decode

Nodes now decode tiles for lookups, `count` and `calls`. The history holds a digest of each `calls`,
and the positions of the withdrawable samples' calls, which an erasure may remove. The digest must
equal that of some permitted snapshot.

Damage to every page includes the index, which has its own checksum, so it cannot show that a node
verifies the cells. `flip_bits_after_first_page` spares the index. Without the page checksum, that test
reported a wrong cell from the lookup and wrong rows from `calls`. The count stayed right, so the test
is no evidence for `count`.

| Observation | Outcome |
|---|---|
| `assert_promises` checked only what had ended since its last call, and could miss a query that had ended but was not yet recorded | Only the check between rounds is incremental now, and `finish_run` repeats it |
| Each check between rounds added operations to the next | The clients are suspended during it |
| The leader logs `cannot erase ... machine_count=0` after a withdrawal | Harmless. With an erasure delay of 0 it sees the etcd commit before the event is on the nodes, refuses, and retries after 100 ms |

### Seeds 201 to 237

Each seed ran `test_random_faults[7-2]`, `[12-1]` or `test_repeated_recoveries`, in turn, at load
averages of 100 to 290 on 32 cores. All 37 passed.

| Commit | Seeds |
|---|---|
| cabed99 | 201 to 215, and 117, whose fault 5da2b56 fixes |
| 7c6c065 | 216 to 227 |
| 3f07c57 | 228 to 237, and 117 |

`test_every_kind_of_file` ran with seed 200. Two runs exceeded the `--timeout` of 15 minutes that I
gave pytest, at load averages of 170 to 290, with no violation until then. Their second runs ended
at lower loads.

| Case | First run, on cabed99 | Second run |
|---|---|---|
| Rollback, uncompacted | Passed in 13 minutes | |
| Damage, uncompacted | Timeout | Passed in 6 minutes on 7c6c065 |
| Foreign files, compacted | Timeout | Passed in 17 minutes on cabed99, with a longer timeout |

So suspending the clients does not make the test short. The store still grows during the faults and
the repairs, and the cost of checking a query is proportional to its size.

## A second review of the changed tests

A model that had written none of them read the changes since 94cd9eca. The move of the regression scripts has [its own review](ci.md).
No timeout or seed had changed.

| Test | Change | Verdict |
|---|---|---|
| `conftest.py`, `history/workload.py` | Racks, and scans without a forced layout | As strict: the defaults draw the same random numbers |
| `history/client.py`, `disk_images.py` | `--commit-at-eof` | The same ingest |
| `test_pending_events.py`, `test_failed_disks.py`, `test_reissued_identifiers.py`, `promises/run.py` | `has_erased_cells` for `is_complete` | The former formula under a new name |
| `test_reissued_identifiers.py` | Versions without bit 31 | Necessary: that bit is a format, and would hide a reissued version |
| `test_failed_disks.py`, `test_slow_disk_maintenance.py` | No sparse chunk among a stripe's primaries | Necessary: the victims would hold fewer than 3 primaries |
| The other files of `tests/promises` | The rules of W92 to W95, and refusals | They follow `docs/reference/matrix.md`, and a missing refusal is now a violation. A mask of an absent field is always `mask`, so only other tests check that refusal |
| `test_unfenced_sibling_renews_no_replaced_epoch` | The nodes that it pauses are down during the ingest | The fault and the assertions are the same. Not run against a build without the fix |
| `test_part_faults.py` | Repeats a scan for 30 s after "does not exist yet" | Too lax: that error shows the batch, and was also accepted before the commit or before a scan without the batch. Both now fail. The rest is documented behavior |
| `test_crash_points.py` | Skipped the `sparse_` failpoints | A gap: they now have their power cut, with batches of 128 samples |
| `test_overloaded_servers_fail_no_scan` | None, but counts chunks answered its `--min-dp=10` | A lighter workload. The mask is now 11, which the nodes compute |
| `test_unreadable_stripe_does_not_prevent_the_ingest_of_another_batch` (H103) | Runs `admin accept-damage` first | A changed requirement, and so less strict: an unmounted disk looks like a replaced one, so only the operator can end the refusal |

The other scenarios have batches of 24 samples, so no sparse chunk.

| Other finding | Outcome |
|---|---|
| `test_lost_machine_is_rebuilt_from_one_source_per_chunk` counted 35 sparse builds instead of 2 | Inferred, since no log was kept: from 2e027841 until e5df2c5f it did not subtract the 33 first builds. No fault of `wait` or of the totals was found |
| `test_sparse_genotypes.py` and `test_sparse_calls.py` asserted that a query read no tile | A node that pauses for 1.5 s makes it read some. The query is now repeated, and each answer is checked |
| Three tests of `test_maintenance.py` could pick a sparse chunk | They would have passed without testing a stripe's chunk, and now skip those |
| `test_count_bypasses_damaged_genotypes` | No race with a rebuild, since the pause survives the restart |

## A third review of the changed tests

A model that had written none of them read `git diff 2c1093a3 5021dde5 --diff-filter=M -- tests`. No timeout or seed had changed.
The files that only gained tests are not listed.

| Test | Change | Verdict |
|---|---|---|
| `test_part_faults.py`, `test_slow_server_scans.py`, `test_maintenance.py`, `test_growth.py`, the sparse failpoints | The second review's fixes | Stricter |
| `test_crash_points.py` | Skips the 9 failpoints of the backup commands | Necessary: its workload runs no such command. No test hit `restore.withdrawal_imported` or `restore.chunk_written`; `test_backup.py` and `test_damage.py` now kill a restore there |
| `test_sparse_genotypes.py` | Repeats a query until it reads no tile | As strict for answers, since each is checked. Less strict for the choice of source: a query that often fell back to the tiles would pass |
| `harness/cluster.py` | Adds `--no-version` to `view` | As strict: the output is the former one. The default header is left to `test_export_options.py` |
| `promises/faults.py`, `run.py` | Whole racks | As strict: without racks they draw the same random numbers |
| `promises/cells.py`, `batches.py`, `site_columns.py`, `harness/expected_merge.py`, `test_allele_remap.py` | `0\|0` in a fully phased batch, and the counts that `--info` names | They follow `docs/reference/matrix.md` and `docs/reference/querying.md`, and still expect one value |
| `test_repeated_acknowledgment.py` (H103) | Runs `admin accept-damage` first | A changed requirement, as the second review says |
| `test_region_files.py` (W103) | Refusals for warnings, and `genes confirm` | Stricter: the other refusals must hold after a confirmation too |
| `test_access.py` | An ingester may call `ConfirmGenes` and `ListDamage` | As strict: the sets are still exact. A reader gains nothing |
| `test_memory_limit_cuts_the_requests` | A limit of 200K instead of 1M | **A changed workload**, with the same assertions. It no longer shows that 1M cuts the requests. It is no fault test, and measures no memory |
| `commit_monitor_test.cc` | A returning follower needs 4 samples instead of 1 | A changed rule: samples of a stall are 0.3 s apart instead of 0.9 s, so this case takes 0.3 s longer. Two assertions against a false alarm are new |
| `chunk_reader_test.cc` | The concurrent test has a request cost of 64 KiB instead of 16 | It now covers merged reads, and no longer a flash disk, whose path is that of one extent |
| `degraded_read_log_test.cc`, `fetch_test.cc`, `operator_test.cc`, `sparse_chunk_test.cc`, `bgzf_test.cc` | New interfaces | As strict or stricter |

## Restripe's failpoints

`test_power_fails_at_each_failpoint` collects every failpoint in the source, so it awaited the 6 new ones of `admin restripe`, which its workload never runs, and
all 5 groups timed out. It now leaves them out, as it does those of backups. `test_restripe.py` kills the process at each of the 6, but drops no unsynced write there.
It also leaves out `scan.before_slot_read`, which was added to pause a scan across a restripe, and has no machine whose power could fail.

A non-author checked both changes: `find_failpoint_names()` returns the same 42 names as at 5021dde5. By its source, `test_restripe.py` kills the client at 3 of
the 6 failpoints and a coordinator at the other 3. That check ran neither test.
