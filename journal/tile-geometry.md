# Tile geometry

## Problem

The design fixes the tile at full size: 256 samples by 1 MiB per sample. Nothing that can be tested on one machine is that large. With the full-size tile, 2,048 samples by 100,000 sites would be 8 tiles: a region scan would use 8 of 24 machines, a sample scan one, and the only stripe would be half empty. The default has to scale down, before the compressed size is known, and without a second pass over the input.

## Decision

- Sample groups are equal, at most 256 wide. A small batch gets one group per machine (at most 32), as long as a group keeps 64 samples and 768 uncompressed bytes per site.
- Blocks of sites are compressed before anyone decides which site group they belong to. The cutter sees their real sizes, extrapolates the batch from the share of the input file consumed, and cuts the remainder into equal parts. It aims at one site group per machine, with extents from 128 KiB to 1 MiB, and moves the count by −30% to +50% if that fills the last stripe.
- A pipe has no size. Its guess is the next power of 4 above what has been read, so groups come in a few sizes, each of which fills stripes.
- Stripes take chunks of similar size from a pool of up to 8 stripes' worth.

## Measurements

24 machines, k = 17, 2,048 generated samples, `du` of the nodes after transposition. "Region" is one 200 kb gene, "sample" one whole genome; MB are tile bytes read, indexes included. The machine was shared and loaded (load 60 to 77), so only sizes and counts are reported. The codec was its first version.

All fields, about 95,000 sites:

| Setting | Tiles | du ÷ BCF | du ÷ one layout | Parity padding | Region: MB, nodes | Sample: MB, nodes |
|---|---|---|---|---|---|---|
| First default (85 samples, about 25 KiB) | 24 × 7 | 0.755 | 2.191 | 0.24% | 16.3, 24 | 0.50, 10 |
| 32 samples | 64 × 6 | 0.772 | 2.197 | 0.24% | 20.0, 24 | 0.47, 10 |
| 256 samples | 8 × 6 | 0.751 | 2.196 | 0.59% | 15.1, 9 | 0.57, 9 |
| 1,024 samples | 2 × 8 | 0.753 | 2.182 | 0.53% | 14.9, 3 | 1.28, 12 |
| 8 KiB extents | 24 × 26 | 0.762 | 2.208 | 0.20% | 16.5, 24 | 0.64, 24 |
| 1 MiB extents | 24 × 1 | 0.777 | 2.259 | 0.84% | 16.1, 21 | 0.46, 2 |

Narrower groups take a region from 9 nodes to 24 for 0.5% of storage and 8% of the region's bytes. Below 64 samples the cost rises quickly. Extents of 8 KiB reach every node but read 28% more, because reads are whole 4 KiB pages. One site group leaves 10 of 34 data slots empty, which alone breaks the bound of 2.2.

GT only, about 900,000 sites:

| Samples per tile | Tiles | du ÷ BCF | du ÷ one layout | Parity padding | Region: MB, nodes | Sample: MB |
|---|---|---|---|---|---|---|
| 32 | 64 × 1 | 1.341 | 2.529 | 14.2% | 3.58, 20 | 0.39 |
| 85 (the first default) | 24 × 1 | 1.159 | 2.593 | 13.6% | 1.56, 23 | 0.52 |
| 128 | 16 × 1 | 1.070 | 2.506 | 14.0% | 1.09, 17 | 0.58 |
| 256 (the default now) | 8 × 2 | 0.992 | 2.417 | 4.4% | 0.45, 9 | 0.68 |
| 1,024 | 2 × 8 | 0.982 | 2.122 | 0.4% | 0.20, 3 | 1.75 |

## Wrong guesses

The least extent was first 32 KiB, to spread one genome over more nodes. Rounding to pages then adds 12% to a sample scan, and concurrent scans use every node anyway, so it is now 128 KiB (3%).

The first default narrowed the sample groups whatever the fields. For GT alone that cost 17% of storage and 3.5 times the region's bytes, to spread a read of half a megabyte. Each tile has its own per-site data and index, and the site chunk became larger than the tiles, so it set the size of its stripe's parity. The rule of 768 bytes per site came from this table.

## Wide tiles for GT alone

With 20,000 samples by 50,000 sites, a tile of 256 samples has 136 KB and the site chunk 540 KB. The site chunk set its stripe's parity, and trailers and page padding added about 12 KB per tile. More site groups trade one for the other.

| Samples per tile, site groups | Units | du ÷ BCF | du ÷ one layout | Tile bytes of one genome |
|---|---|---|---|---|
| 254, 1 | | 0.988 | 2.460 | 24 KiB |
| 254, 2 | | 0.972 | 2.397 | 32 KiB |
| 400, 1 | | 0.960 | 2.341 | 24 KiB |
| 607, 1 | Shrink with the width | 0.978 | 2.233 | 24 KiB |
| 1,250, 1 | Shrink with the width | 1.031 | 2.047 | 28 KiB |
| 607, 1 | 4,096 and 256 sites | 0.901 | 2.340 | 24 KiB |
| 1,250, 1 (the default now) | 4,096 and 256 sites | 0.852 | 2.238 | 24 KiB |

Width alone made things worse, because a unit had a fixed number of cells: the sample-major chunk grew by 27%, which flatters the last ratio. With long units in both layouts, 16 tiles and their site chunk fill one stripe. The payload is then 2.192 times one layout; the rest is 0.5 MB outside the payload, in trailers, page padding and commit records, on a batch of 24 MB. With 190,764 sites the ratios are 0.818 and 2.220: the position-major chunks are then 2.5% larger than the sample-major ones, and 2.2 allows about 2%.

The cost is that a region of this batch comes from 16 machines instead of 79. So only inputs under 4 GiB are widened. Above that, by arithmetic, site chunks can fill stripes of their own beside tiles of megabytes.

## Widths that fill vectors

The codec pads a tile to a multiple of 64 samples, so one group per machine gave 2,000 samples 24 tiles of 83, each as slow as 128. The default now takes more, narrower groups where that saves a tenth of the lanes: 32 tiles of 63. The sample-major bytes grew by 0.02%.

## A tile for every machine

On 400 machines, a batch of 2,048 samples by 200,000 sites had 96 tiles, and six such batches left 1.4
tiles of a layout on each disk. The counterpart of a lost tile then carried several times the mean load,
and T1 was 14 to 18 ([scale-runs.md](scale-runs.md)). These are the costs of shorter extents for that
batch, on 24 machines. Amplification is bytes read ÷ useful bytes for 40 scans of one client.

| Extent | Tiles | Stored ÷ one layout | Genome amplification | GT genome, kB | Region amplification | Lookup, kB |
|---|---|---|---|---|---|---|
| 128 KiB | About 100 | 2.130 | 1.086 | 48 | 1.120 | 2,087 |
| 64 KiB | About 200 | 2.130 | 1.136 | 68 | 1.120 | 2,103 |
| 32 KiB | About 400 | 2.123 | 1.200 | 95 | 1.133 | 2,100 |
| 16 KiB | About 800 | 2.123 | 1.420 | 180 | 1.131 | 2,059 |

Only genomes pay, for whole pages and for an index per tile. So a batch now aims at one tile per machine:

1. Sample groups narrow first, down to 64 samples, which costs a genome nothing. The limit of 32 groups
   remains only where full extents already reach every machine, so a full batch keeps 256 samples.
2. Extents then shrink, down to 32 KiB and to tiles of 1 MiB.

Two tiles per machine would have given this batch the 16 KiB at which T1 was 1.9. That was rejected: it
would also shorten the extents of the targets' minimum store (5 batches of 1,024 samples by 2 M sites) on
400 machines to 80 KiB, and a genome would miss T2. That store has 500 tiles per batch and is unchanged.
Tiles under 64 samples were rejected too, because the codec pads them to 64.

## Not done

A batch of GT with fewer than about 4,000 samples has a site chunk larger than its tiles at any width, and pays that parity until it has 17 site groups. Splitting the site chunk over several slots would remove it.
