# Backup and restore

## The problem

An export lost declarations, freezes and withdrawals: one allele's AF went from 0.75 to 0.375 after `view` and a new ingest, without a
warning. Nothing else could copy a store.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| What is copied | The primary data chunks, and the state that the events have produced | The events themselves: they name attempt IDs, stripe counts, users and drains of the old cluster, and a restore would have to rewrite each and its digest chain |
| The unit of a file | One chunk, named by its position and digest | One stripe: 17 times fewer files, but an erasure changes nearly every stripe and few tiles, and a restore regroups the chunks anyway |
| Writing a chunk | Under its final name; a later run verifies an unlisted file before it keeps it | A temporary name: a rename copies the object on an object-store mount |
| The commit | One renamed file | Writing it in place: a torn file looks like a damaged one, and falling back to the earlier snapshot would return withdrawn samples |
| Copies of the snapshot file | Two, since [L86](bugs/L86-one-snapshot-file.md). A missing one is damage unless the earlier snapshot still exists | One was built first, because a kill between two looks like a missing file |
| A lost snapshot file | Run 0 claims the directory, so `batches/` without a snapshot is refused | Treating it as a first run would delete the withdrawn batches that only the backup has |
| The attempt ID of a restored batch | A new one, and a key with the original | The original: an interrupted restore aborts it, and nodes refuse an aborted attempt for good. A field in the manifest would vanish with the batch's withdrawal |
| Withdrawals in a restore | In the commit's event, guarded by the sequence of the catalog that the client has compared | `withdraw` after the commit: the samples would be visible in between, and for good after a kill |
| Freezes | Lists of batch IDs, created last, with `excluded_attempt_ids` | Creating each between the batches, which needs an empty cluster and no interruption |
| A batch with a damaged file | Left out; the rest is restored | Stopping there, which keeps the order of the batches, was built first. A model that tested it found that one lost chunk then made every freeze and the annotation unreachable |
| Resuming a restore | By batch | By stripe: an attempt expires after 60 s, and the packer's stripes would have to be repeatable |

## One snapshot during erasures

A run takes hours, and an erasure deletes the versions that it started with. So it does not pin a catalog. A chunk may have fewer erasures than the
record, since a restored stripe carries its erasure counts, and grants hide the rest until maintenance has erased it. A chunk must not have more: a site
chunk's AC reflects every withdrawal at the time of its erasure, whatever its stripe's count says. So a run exports the catalog again whenever a page of
stripes came with more withdrawals than its record, and then copies only the batches that are new.

## Which withdrawals apply to a batch that only the backup has

Applying every withdrawn name would erase a name that was deliberately reused. Comparing commit sequences fails after an incomplete recovery, which
issues them again. The rule compares pairs of a batch ID and a name's hash: a pair that only the other side has is a later withdrawal of that person.
`create` applies it to withdrawn and omitted batches, and `restore` to each batch that it commits.

A restore that left out a batch at first lost its withdrawn names, so another batch's `##PEDIGREE` line showed one; a model that tested it found that. They are now pages of
hashes with other IDs. Each page names its batch, since its pairs would otherwise look like later withdrawals of reused names.

## Lost chunks

`--damaged-only` changes no record. It writes each lost data chunk, with the digest in its stripe's record, to some node. On the recorded node that is the
recorded copy; elsewhere maintenance adopts it, as it does a returning machine's. Parity and the second layout are then ordinary repairs.

The plan was to import whole stripes at a new version, with the backup's lower erasure counts. That was not built, since it puts withdrawn cells back on the disks, and
a running scan's grant has only a least version per slot: it would cover the new version, with no hidden samples and no redacted INFO. Instead the client repeats
the erasure of a tile, whose result depends only on the remaining cells, and compares the digest. A site chunk's erasure needs a scan of its site group, which needs
that chunk, so it cannot be repeated in this way. Such a batch is restriped with the backup's version ([L84](bugs/L84-erased-site-chunk-is-unrestorable.md)).

With 9 of 16 machines' disks replaced before the second layout was built, 27 of 44 chunks were lost. Of 30 lookups of a random sample and site, the 21 that
`list-damage` predicted failed, and no other. After the restore, `view` returned the same records and a scrub found nothing.

## Speed

`backup_speed.py --cells 1e9 --machines 12` gave a backup of 1.95 GB on a virtual ext4 disk. The client and all 12 machines shared 3 cores of a host with a load average
above 300, so the CPUs were the limit, and the target of 0.8 of the disk is not shown. Three runs:

| Command | MB/s | Direct I/O, MB/s | Ratio | Client's core-seconds per GB | Peak RSS, MB |
|---|---|---|---|---|---|
| `create` | 519, 575, 651 | 1,428, 1,415, 1,369 | 0.36, 0.41, 0.48 | 2.5, 2.1, 2.0 | 422 |
| `verify` | 3,457, 3,542, 3,211 | 1,614, 1,627, 1,683 | 2.1, 2.2, 1.9 | 0.33, 0.35, 0.36 | 59 |
| `restore` | 247, 230, 223 | the same | 0.15, 0.14, 0.13 | 2.6, 2.9, 2.7 | 608 |

`verify` exceeds the direct reads, probably because the host caches the virtual disk. The largest item in the profile of `create` is TLS, with 16%. In that of `restore` it is the zeroing of
new pages, with 25%, mostly for the parity buffers; at k = 6 parity is half of the data, and at k = 17 a sixth.

One run each of `create` for 1.17 GB on 14 machines without a second layout took 4.3 s, 7.0 s with 3 machines killed, and 41 s when 3 were paused as it began. A page of 32 stripes
keeps the liveness that it came with, so each read from a paused node in it waits for a timeout. Peak RSS was at most 424 MB.

### An attempt to recycle the buffers

In a second profile, zeroing new pages took 17% of the client's samples in `restore` and 7% in `create`; AES-GCM took 12% in both, and nothing else over 7%. So both commands were run with
`retain_freed_memory()`, alternately with the unchanged program: 1.46 GB, 12 machines, 4 shared cores at a load average of 250 to 400.

| Command | Client's core-seconds, before | With the change | Nodes' core-seconds, all 6 runs | Elapsed seconds, all 6 runs |
|---|---|---|---|---|
| `create` | 3.13, 2.82, 2.60 | 3.39, 2.65, 2.28 | 1.6 to 2.2 | 3.7 to 11.8 |
| `restore` | 4.20, 3.49, 4.38 | 4.46, 3.73, 3.87 | 4.3 to 5.4 | 7.6 to 10.5 |

The difference is within the noise, so the change was dropped. Peak RSS is 0.4 to 0.6 GB, so at this size many of the new pages are probably the first use of the window.

The target is still not shown, and the measurement is limited by its CPUs. Client and nodes together take about 3.2 core-seconds per GB in `create`, and 6.2 in `restore`. So 0.8 of that disk,
1.1 and 1.3 GB/s, would need about 3.6 and 8 free cores, where the first measurement had 3 shared ones. The client's part of that is 2.2 and 3.6 cores. No run had them.

## Tests

`tests/cluster/test_backup.py`, `tests/cluster/test_backup_losses.py`, `tests/cluster/test_damage.py`, the two restores in `tests/cluster/test_stored_formats.py`, and `backup_test`.

A second model found the two faults above, and no other in: 20 stores of 0.1.0 and of formats 2 and 3; `create` killed at random during a series of withdrawals; a backup of a restored
cluster; a full file system at 10 sizes; 3 concurrent restores with 3 machines killed; empty and wholly withdrawn batches; and 4 losses of 6 or 7 of 13 machines, in which `list-damage`
predicted all 64 scans and `--damaged-only` restored every answer.
