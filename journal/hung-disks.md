# Detecting a hung disk

Keepalives come from the network thread, and heartbeats and inventories from RAM. So a server whose disk completed
nothing looked healthy, and each caller waited for its own timeout: 30 s, 120 s or 1 h. Models that tested the system
found six bugs with this cause: L11 and H1 to H5. With the same machines killed, every case passed.

## The decision

`File` reports each blocking system call to `FileOperationMonitor`. While one is stalled, `DiskWatchdog` makes the server
fail its open calls and refuse new ones, and a node sends no heartbeats. docs/internals/failover.md has the limits.

| Option | Outcome |
|---|---|
| Shorter timeouts in each caller | Not built. A caller cannot tell a long queue from a hang, and H29 is that mistake |
| Any system call older than 10 s is a hang | Not built. A disk with 15 s per request would have every call failed just before its end, and an `fsync` behind another program's dirty pages would take a healthy disk out |
| Any completed operation is progress | Not built. In H3 only reads hang and in H5 only writes, and the kernel's caches answer lookups. So progress counts per kind |
| Go silent, as a paused process does | Not built. Each call would cost a 4 s timeout, and the error would not name the disk |
| Refuse with `kUnavailable` at once | Not built. A stall of storage that all machines share would fail scans after 40 s, which used to wait for minutes. So the error is `kBusy` for 120 s |
| A periodic write as a probe | Not built. A disk that only reads still holds its chunks, and the first real write finds the hang |

A coordinator's limit is 5 s, since a request may meet 3 hung ones in turn within its 30 s. It keeps voting and taking
heartbeats, and a node keeps reporting its fence: those use no file, and the healthy servers need them.

The monitor's clock advances by at most 0.5 s per check, so a process that was paused during a read does not blame its disk.

When all disks return together, their nodes reach the leader up to a heartbeat apart. The stripes of the late ones have an
urgent margin meanwhile, to which no grace period applies. So the leader pauses maintenance while most nodes are stalled, and for 5 s more.
Without that pause, `test_stall_of_all_disks_fails_no_scan_and_starts_no_repair` found rewritten chunks.

## Costs

- One 4 KiB direct read per node every 2 s, and one per inventory request.
- One mutex and one list node per file operation, in servers only.
- Calls that meet a new hang wait for up to 10 s, or 30 s if only `fsync` hangs.
- While more than 3 machines are stalled, an ingest may be refused. It used to wait for up to 120 s per write.

## Not covered

etcd's own disk operations, and a `stat` or `statvfs` that hangs while opens and reads complete.

## A wrong test

The first version of `test_slow_disks_and_paused_processes_are_not_stalled` kept a read blocked after the pause until `status`
showed the node. With 3 s per request on all other disks, that took over 10 s, and the node rightly reported a stall.
