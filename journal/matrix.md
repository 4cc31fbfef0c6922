# Absent cells across batches

## Problem

Separately called batches list different sites. With the 1000 Genomes excerpt of chr22 split into 25 carrier-only
batches, none of 5,483 alleles under 1% had an AF. `view` and `count` also disagreed, because each had its own row
identity, trimming and counter.

A cell of a batch that lacks a row depends on that batch's other records: earlier ones that reach the row, and later
ones inside its span. Scans cut rows into independent blocks and read only the requested regions, and `count` never
sees a genotype. The options below were compared by reasoning; only the chosen ones were built.

## Records outside the block

| Option | Verdict |
|---|---|
| Resolve in the ordered consumer | Moves per-sample work from all workers to one thread |
| A worker scans what it lacks | With 500,000 samples a block is about one row, so every row would start a scan |
| Cut blocks only where no record spans the cut | Reference blocks leave no such position |
| **Give each block its neighbors' rows as context** | Chosen. Blocks already share decoded segments, so context costs pointers |

An open structural variant keeps its segment in memory until the scan passes its end. The look-ahead stops 200 bases
into an allele, since a whole deletion's span could be gigabytes of cells. Stored rows of one batch, or of undeclared
batches without blocks, have no context.

The limit first made a carrier of a deletion that starts 300 bases into another one `0/0` for that one. Nothing is
assumed now where such a record may exist. Deciding that by the header alone (END or SVLEN defined) took the AF from
two rare copy-number alleles of the split 1000 Genomes file, so the manifest lists where structural records start.
Looking ahead over the whole span for those records alone would give every long allele an AF; that has not been built.

## Records outside the regions

Fixed padding multiplies the cells of a lookup, and still misses a structural variant that starts earlier. Instead a
site-only scan of the regions' first and last bases finds the variants that cross an edge, and the regions are
extended by those. That adds a round trip for the edge pages, and a second plan if the extension reaches another site
group. Overlapping it with the reads of the tile indexes would hide it; that has not been tried.

## Counting

Per-record tallies cannot say how many samples two blocks both cover. Sending those records' genotypes to the client
would move most of a gVCF count there. So the client plans a **derivation** from the site columns, and the node
evaluates it with the function that `view` uses. Neighboring rows share one derivation. Where nothing overlaps, the
tally comes from the manifest without a request. Evidence in two site groups is on two nodes, and the client scans it.

## Ploidy

Taking it from the nearest record in the scan would depend on the region, and would extend haploid calls into a
pseudoautosomal region in which the batch has no record. Storing every change of ploidy is unbounded, because some
callers write haploid calls inside deletions. Ingest therefore stores one byte per sample and zone, and only for zones
that are not diploid throughout.

## Result

With `--unlisted reference`, the 25 batches give all 6,109 carried alleles an AF and the joint file's AC, and the same
5,483 alleles under 1%. AN equals the joint file's for 5,682 alleles. For the other 427 it is lower, at worst 3,710
instead of 5,008, because carriers of an overlapping allele are missing where the joint file has `0|0`.
