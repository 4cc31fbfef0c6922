# Version 2 of position-major chunks

**Problem.** Version 1 has an extent per field, so a gene of 5 fields costs each tile 5 seeks. A review's prototype gave the fields from AD to LAA
one extent. On emulated HDDs it measured half the requests, 1.63 times the capacity, a third fewer bytes per lookup and a 42% smaller index.
This change has the same layout, and its gain in capacity was not measured again by itself.

| Measured here | Version 1 | Version 2 |
|---|---|---|
| Chunks of 25 realistic batches of 20,000 samples and 700 sites, MB | 687.43 | 687.47 |
| A gene of 512 samples and 9,737 sites, all fields, MB read | 9.44 | 9.41 |
| The same with `--fields DP` | 2.99 | **9.41** |

The last row is the cost: AD or DP alone now read PL too. GT has its own extent, and GQ already needed PL as its predictor.

## Telling the versions apart

A repair must reproduce the recorded digest, so it has to know the version.

| Option | Result |
|---|---|
| A new field in `Chunk` | Rejected by reading: one chunk key would have two contents. Clients cache indexes by key, a node could not hold both during an upgrade, and an old copy of the catalog would take one for the other |
| Trying one encoder after the other | Rejected for the same reason |
| Bit 31 of `Chunk.version` | Chosen. Tombstones, inventories and a scan's refreshed locations then work as after an erasure |

Two comparisons mask that bit: a grant's least version, and a catalog recovery, which finds version 1 in the primaries' trailers.

## The upgrade

A job of low priority builds version 2 from the primary, on the node that has version 1, and publishes it. Version 1 is then a surplus copy. So no margin
changes, and a full disk only postpones the upgrade. A chunk that still lagged at the upgrade is built twice. The first store above took
27 s on 7 loaded machines, with its sparse chunks.

Another model stored four public files with 94cd9eca, left one erasure pending, and upgraded the store while 3 random machines were killed or paused
five times. 18 queries kept the release's answers before and after the upgrade, and without most tile primaries; 4 of them were checked during each fault. PGEN
files, also masked ones, had the genotypes that plink2 imports from the inputs. This was one run.
