# Where the time goes

Commit d0f9d02b, three runs on one idle machine with 32 cores:
`runner main breakdown --disks hdd --machines 400 --racks 10 --genes 8 --genome-sites 4000000`.

**This is not the full size.** It has the 400 servers, the 120 users and 512,000 samples, but all share 32 cores. A gene has 1,000 sites for 40,000, and there are 8 genes; a genome has
4 M sites for 600 M. The disks and links are emulated, and slower in the ratio of the genes: 5 MB/s and 8 ms a seek. In the scan phases all 120 users start at once, with empty caches
before the genes and with maintenance paused. No query failed or was wrong.

## The table

Seconds, as the median of the runs; the first column also has their range. The shares are of the time until 90% of the machines had finished.

| Phase | Took | Limit | 50%, 90% and all machines finished | Tail | A machine's disk; CPU; neither | The host's 32 cores | Typical request; slowest 1% |
|---|---|---|---|---|---|---|---|
| 120 genes | 36.3 (34.8 to 45.2) | 3.1 | 35.3, 35.4, 35.5 | 0.1 | 44%; 2.9%; 53% | 92% | 30.8; 36.2 |
| … without a rack | 42.6 (41.5 to 43.3) | 3.1 | 40.7, 41.0, 41.3 | 0.3 | 53%; 3.7%; 43% | 93% | 35.2; 42.5 |
| 120 genomes | 10.8 (10.8 to 10.9) | 1.25 | 10.5, 10.9, 10.9 | 0.1 | 11%; 3.4%; 86% | 95% | 9.0; 10.8 |
| … without a rack | 12.8 (12.5 to 13.3) | 1.39 | 12.3, 12.6, 12.9 | 0.3 | 16%; 4.1%; 80% | 95% | 10.9; 12.7 |
| An ingest of 20,480 samples | 3.3 (3.30 to 3.31) | 0.055 | 3.27, 3.27, 3.33 | 0.1 | 4%; 0.3%; 96% | 24% | |
| Its second layout, until `wait` returns | 7.3 (6.7 to 7.3) | 0.18 | 6.5, 7.1, 7.35 | 0.2 | 6%; 0.7%; 93% | 20% | |

- **The limit** of a scan phase is the greater of two times: all disks reading each distinct useful byte once (0.97 s for the genes, and 1.25 s for the genomes), and all users' links carrying
  each user's useful bytes (3.1 and 0.32 s). That of a write is the time of all disks for the bytes that they moved. It has no seeks, no parsing and no decoding, so it is low for an ingest.
- **Sending.** Only the users' links are emulated. They were busy for 4.1 s of the genes' 36, and 0.4 s of the genomes' 11. A node's CPU time includes its sending.
- **A machine has finished** when its disk has moved 99% of its bytes, sampled every 0.1 s. Background reads count too. In the two write phases they probably make idle machines seem to finish last.
- "Neither" is the rest if disk and CPU never overlap, so it is a lower bound of the waiting.

The main job at a load that this machine can serve, `runner main rack --rate 4 --seconds 75 --warmup-seconds 10 --no-repair` with the same options: the full mix, during ingests, without a rack of 40.
The disks were 19 to 20% busy, and the cores 39 to 42%.

| Seconds, in three runs | Queries a run | Typical | Slowest 1% |
|---|---|---|---|
| All | 305 | 0.53, 0.54, 0.58 | 2.39, 2.35, 2.60 |
| Genes | 75 | 0.52, 0.52, 0.58 | 3.0, 3.1, 3.1, which is the slowest one |
| Genomes | 17 | 0.38, 0.42, 0.43 | 1.2, 1.2, 1.2, which is the slowest one |

## Why the last ones were last

There is no long tail: it is at most 0.7 s in every run. The last tenth of the machines had the same disk time as all (15.8 s for 15.7 in the genes), so they were neither slower nor had more work.
Without a rack, the busiest disk had 31 s of the genes' 43, and 9.3 s of the genomes' 13, for means of 21 and 2.0. It would be next to bind.

The machines waited for the shared cores. Those were 91 to 96% busy in every scan phase, of which the nodes took about 12 to 15; the rest is the clients and the coordinators, which this run does not separate.
That the waiting is for CPU is inferred from this, since no scheduler delay was recorded. What the writes wait for was not measured; neither the disks nor the cores bind there.

## What stands in the way

No speed work followed, so every phase is far from twice its limit.

1. **The cores of one machine.** They hide how the scans would behave with a machine for each server and user. The table must be repeated there before any design is chosen by it.
2. **Hot genes are read many times.** The disks moved 22.5 GB for 1.9 GB of distinct bytes, and 27.8 GB without a rack. With unlimited cores they would still need 15.7 s, five times the limit.
   The caches hold 4% of the store, and the 8 genes are much more of it.
3. **Seeks** take 1.0 s of the 1.2 s of disk time in the genomes, and 4.5 s of 15.7 in the genes.
