# What the parity covers

## Problem

Every cell is stored in two layouts, and an acknowledged batch must survive 3 lost machines before
the second layout exists. Separate 17+3 parity for each layout costs 2.35 times one layout; one
shared set costs 2.18. The question is which bytes the shared set covers.

The figures for rejected options come from the prototypes and the arithmetic that preceded the
implementation. None of those options was built in this repository.

## Options

| Option | Attraction | Why not |
|---|---|---|
| Parity over raw cells | Commutes with transposition, so either layout decodes without re-encoding | Parity of cells does not compress: 242% of one compressed layout for sparse calls and 30% with noisy depth, against 18% over compressed bytes. Variable-length cells have no fixed offset either |
| Position-major first, with the parity | Input arrives in that order | While the second layout lags, and whenever it is lost, a sample scan reads whole tiles: 256 times its bytes. A region read from sample-major chunks costs under 2 times |
| Identical compressed blocks in two orders | The second layout is a permutation, with no re-encoding to keep exact | A block spans several samples and several sites, so both scans read cells that they do not want. Blocks small enough to avoid that are too small to compress |
| Transposing a whole stripe as a grid | Longer extents | Rebuilding one chunk reads 17 others, and 19% of the patterns of 5 losses are fatal, against 0.004% with paired tiles |
| 2 parity chunks, counting on the second layout | 2.12 times | The acknowledgment would have to wait for the transposition |
| **Parity over compressed sample-major and site chunks** | | Chosen |

## Consequences

- A lost tile chunk has one source, its counterpart. Parity is read only when both are gone, when
  the counterpart is not built yet, or to rebuild parity.
- A position-major chunk stands in for its sample-major chunk in decoding, which gives the fourth
  loss. That needs byte-exact re-encoding, so every source and every result is compared with the
  digest recorded at ingest.
- Reed-Solomon works byte by byte, so a degraded scan decodes only the range that it needs.

## Decoding

`SlotDecoder` accumulates one source at a time (`ec_encode_data_update`) and does not take all k at
once. At full size, k chunks are 4.5 GB; this way a rebuild holds 3 chunks when it reads from one
machine at a time. Reading strictly one at a time proved to be the tail of a rebuild, so the leader
now grants each parity decode a number of concurrent sources. Short chunks need no padding, because zeros add nothing. The price is a restart
when a source fails midway, since the coefficients depend on the set of sources.

If every source matches its digest and the result does not, a parity chunk was miscomputed before
its digest was taken. Recovery then tries the other subsets of the 3 parity chunks, at most 8
decodes. Ingest prevents the case by having a node recompute each stripe's parity before the commit.

The checksum is inside each 4,096-byte page, which leaves 4,092 bytes of payload. A separate
checksum table would keep payload offsets aligned, but costs a second disk request per read.
