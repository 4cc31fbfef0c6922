# M35: a coordinator grows with ingests and withdrawals

Status: refuted. No leak was found; the catalog itself grows.

- **Found by** a model's soak test: the largest coordinator went from 20 to 53 MiB in 440 ingests with withdrawals, without a plateau.
- **Method.** 7 machines of 94cd9eca. A cycle ingests 200 samples, scans one of them and withdraws the batch. Each row is one run, on a busy
  machine. The live heap is `mallinfo2()` of the same objects, linked without mimalloc.

| MiB | Cycles | At the start | At the end, after an idle minute | After a restart |
|---|---|---|---|---|
| Anonymous RSS, 7 coordinators | 1,500 | 11 to 13 | 37 to 50 | 18 to 32 |
| Live heap, two coordinators | 1,001 | 3.7, 3.8 | 7.1, 7.1 | 6.5, 6.5 |
| Live heap, the largest of the three sampled | 1,001 | 3.9 | 8.9 | 6.6 |

- **Result.** A restart frees 0.6 MiB of live heap, and 2.3 MiB on the largest. The other 2.7 KiB per cycle return with the catalog, which keeps
  two events and a tombstone for good. The audited writers, the request outcomes and the revision digests are bounded, at 4,096, 1,024 and 65,536.
- **Wrong guess:** that RSS would show this. It rose by about 30 KiB per cycle for 400 cycles and by 11 KiB afterwards, four times as fast as the live heap.
  Each revision copies the snapshot's maps, and the allocator keeps what those copies took; that cause is inferred, not measured.
- **Not covered:** the soak's 37,500 queries and killed clients.
