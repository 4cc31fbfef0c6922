# Merging the queued reads of a rotating disk

## Problem

A trace of the dense mix at saturation, on emulated HDDs, had 26,013 seeks for 5.6 GB, so seeks took 65% of the disks' time. Position-major reads
had a mean of 170 kB, and a seek costs 400 kB. A node joined only the runs of one request. Those of different users in the same tile were separate
requests, and so were the parts of one run around a few cached pages.

## Options

| Option | Result |
|---|---|
| When a request's turn comes, it takes along the queued extents of its file within the cost of a seek | Chosen. Every user keeps their turn, and the others finish early |
| Elevator order across files | Not built. The node does not know where files lie, and the emulator's seeks have one cost |
| Running the neighbors as the next requests | Not built. The second request at the device would come between them |
| Reading ahead to the end of the tile | Not built. A tile of the full size takes 1.3 s |

A merged request is at most 8 seek costs long, since a lookup cannot overtake it. After an error its extents are read one by one, so that a bad
sector in a gap fails no read. Flash disks merge nothing.

## Measurements

`runner main capacity --mixes dense --disks hdd --genes 8 --genome-sites 4000000 --slowdown 6 --seconds 30 --warmup-seconds 15`, one run each, on 8
saturated cores. The disks were 98% busy. A gene with all fields takes longer than the window, so no run reached a steady state.

| Build | Queries/s | Seeks; disk MB | Received MB/s until the last query | Median s: gene, all fields | … exon list, all fields | … variant, all fields | … gene of 100 samples, GT |
|---|---|---|---|---|---|---|---|
| Before this, [slow-disks.md](slow-disks.md) and [demanded-builds.md](demanded-builds.md) | 8.06 | 18,681; 2,319 | 159 | 90 | 74 | 1.8 | 2.5 |
| With those two | 6.18 | 17,501; 2,752 | 87 | 163 | 83 | 1.4 | 2.3 |
| With merging too | 6.39 | 12,715; 4,685 | 130 | 78 | 43 | 3.1 | 9.7 |

- Merging removes 27% of the seeks and reads 1.7 times the bytes. It halves the time of large queries, and doubles to quadruples that of small ones at saturation.
- **No gain in capacity is shown, and the first row is the best.** Nothing in the second row's changes is known to affect healthy disks this much. With 8 genes,
  throughput depends on how many scans happen to share each read, which may explain it; that was not confirmed. The builds also differ by 10 minutes of other commits.
- At half of the release's capacity with 3 slow disks, merging took the seeks from 18,641 to 15,732, and the disks from 42% to 39% busy.
- [hdd-capacity.md](hdd-capacity.md) has later measurements, in a steady state.
- Not tried: joining only gaps of a quarter of a seek, which would keep most of the bytes.
