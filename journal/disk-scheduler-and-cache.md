# Disk scheduler and cache

## Problem

One disk serves lookups of a few pages, exports that keep tens of megabytes pending, ingest and
repair. With a FIFO queue a lookup waits for everything that an export has pending: 273 ms below.
Eighty scans of one gene must cost one disk read, and an export must not evict that gene.

All figures: `fidelis-disk-scheduler`, one run each, on a 32-core VM with a load average of 10 from
other work. The real disk is a virtio device with ext4; repeated runs vary by 20% or more.

## Scheduler

Start-time fair queueing in three levels (class, user, connection), in user space, above a short
device queue. The connection level exists because a site may give many people one certificate.

Lookup of 16 KiB beside an export with 32 MiB pending, emulated 100 MB/s disk. The lookups run back
to back, so each arrives just after a large request was dispatched: this is the worst phase.

| Scheduling | Request size | Lookup | Disk rate |
|---|---|---|---|
| FIFO | 1 MiB | 273 ms | 100.0 MB/s |
| Fair | 4 MiB | 85.9 ms | 97.5 MB/s |
| **Fair** | **1 MiB** | **23.2 ms** | 99.8 MB/s |
| Fair | 256 KiB | 5.4 ms | 99.3 MB/s |

The wait is two requests, because two are at the device. Smaller requests cost throughput on the
real disk:

| Read size | Queue depth | Request size | MB/s | CPU seconds per second |
|---|---|---|---|---|
| 4 MiB | 8 | 256 KiB | 1,209 | 0.43 |
| 4 MiB | 8 | 1 MiB | 1,781 | 0.40 |
| 4 MiB | 8 | 4 MiB | 1,714 | 0.60 |
| 64 KiB | 2, 8, 32 | 1 MiB | 854, 1,375, 987 | 0.95, 1.95, 2.08 |
| 4 KiB | 2, 8, 32 | 1 MiB | 52, 167, 70 | 1.07, 2.73, 1.97 |

CPU includes the benchmark's 32 client threads. I expected depth 32 to beat 8 for small reads; with
a thread per request it lost. The defaults are depth 8 and 1 MiB. The device queue is bounded in
bytes as well as in requests, so small reads get the depth and large ones do not.

Repair that wants the whole emulated disk:

| Scan load | Scans | Repair | Lookup |
|---|---|---|---|
| Lookups only | 2.9 MB/s | 96.6 MB/s | 5.7 ms |
| An export too | 94.3 MB/s | 5.6 MB/s | 20.9 ms |

The 5.7 ms comes from cutting background requests to a quarter while scans run; at full size it
would be the 23 ms above.

Two details that a plain implementation gets wrong, each with a unit test:

- Forgetting a flow when its queue empties lets a sequential writer, which has one request at a
  time, go first every time and take half the disk. An empty flow keeps its tag until virtual time
  passes it.
- A lookup that joins an export's queued request would wait for the export's turn, and would fail
  if the export were cancelled. Each reader queues the shared request in its own flow, and the
  first turn serves all.

Reading across gaps of up to 16 KiB is a trade-off. On 24 real machines whose disks were capped in
bytes only, with 3 of them down, lookups from sample-major tiles had a p99 of 2.5 s with it and 1.2 s
without (one run each; the p99 over all query classes was equal). On the uncapped disk above, a
request costs as much as 44 KB (41,000 small reads a second against 1,781 MB/s), so the default
stays and the manual gives the setting for capped disks.

Not built:

- io_uring. It would halve the CPU of disk reads, but that is 0.23 s per GB here against about 1 s
  per GB for TLS, and container runtimes often forbid it.
- Strict priority for scans. Repair would starve exactly when a failure raises the load.

## Cache

| Option | Why not |
|---|---|
| The kernel's cache | Write-back and read-ahead bypass the scheduler, a scrub would verify RAM, and erased cells would stay cached |
| Fixed blocks of 256 KiB | A 4 KiB lookup would read 64 times its size |
| Single pages | 256 index operations and slices per MiB |
| **Extents: one entry per disk request** | Chosen. Only uncovered gaps are read, so amplification is 1 at any size |

Pending requests are entries of the same index, so sharing a read and hitting the cache are one
mechanism. Eviction is a segmented LRU. Consecutive reads of an export share one boundary page,
which would promote every extent of the export; so a hit promotes an extent only when it covers at
least half of it.

## Useful bytes over bandwidth on 48 emulated disks

`disk_throughput --machines 48 --batches 2 --samples 1536 --sites 300000 --genes 32 --seconds 12`, one
run each on the loaded machine. A gene is 1.15 MB in each of 48 tiles, and a genome 4 extents of
143 kB. The seek-limited disk adds 1/15 s to each request, so a seek costs 210 kB, as it does at
32 MiB/s and 150 requests a second. The nodes have the manual's settings for each disk.

| Disk | Scans at a time | Useful ÷ bandwidth | Amplification | Busiest ÷ mean | Bound by arithmetic |
|---|---|---|---|---|---|
| 3 MiB/s | 6 regions, memory limit 64 MiB | 0.77 | 1.05 | 1.26 | 0.76: balance and amplification |
| 2 MiB/s | 32 genomes | 0.60 | 1.03 | 1.12 | Too few requests to keep 48 disks busy |
| 1.5 MiB/s | 384 genomes | 0.87 | 1.03 | 1.08 | 0.90: balance and amplification |
| 3 MiB/s with seeks | 8 regions | 0.42 | 1.05 | 1.28 | About 0.4: 5 or 6 seeks per tile, and balance |
| 3 MiB/s with seeks | 192 genomes | 0.41 | 1.03 | 1.08 | 0.41: one seek per extent |

The read path is at its bound in each; the bounds are those of the placement and the geometry. A
node held 3 to 5 position-major tiles where the mean is 4. The 0.66 for genomes on 400 real machines
had under 2 scans per server, and probably the same cause as the second row.

For 0.90, a request must be 9 times the cost of a seek: 1.9 MB here, and 14 MB on a rotating disk of
200 MB/s and 8 ms. `--extent-size` gives a genome that. A region reads one range per field of each
tile, so the design's 10 MB per tile reaches about 0.55 on such a disk. Putting all fields but GT in
one extent of the position-major chunk would give 0.76, and make a scan of one field read the others.
It was not built.

A first run of the last row gave 0.10 to 0.14 with idle disks. The client had been given one core by
the loaded machine's scheduler; the row above ran at a raised priority.
