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
