# One batch from many hosts

## Problem

A full batch was projected to take 26 hours on one host, and a failure started it again. Five
batches of fewer samples were the way around that, and gave up atomic visibility.

## Identity of a part's chunks

| Option | Cost |
|---|---|
| An attempt ID per writer, bound together by the commit | A dead writer is an ordinary abort. But a batch then has many attempt IDs, which reaches plans, parity reads, counts, erasure and placement; a withdrawal of 1,000 parts exceeds one etcd transaction |
| One attempt ID; a successor overwrites its predecessor's stripe indexes with a higher version | Recovery picks the version with the most chunks, which may be the stale writer's |
| **One attempt ID; no stripe index is issued twice** | Holes in the stripe and site group indexes |

The third leaves readers unchanged. The first two were rejected on paper. The commit's record lists
the holes, and is the evidence for deleting their chunks, so a dead writer's chunks stay until the
commit or the abort.

## What parts must agree on

Chunks contain dictionary indexes, FieldIds and sample groups, and files for different chromosomes
may declare different contigs and keys, or none. Requiring equal headers would refuse input that one
ingest accepts, and rewriting chunks at the commit would break the write bound. So the declarations
are one append-only value in the catalog, extended by compare-and-swap. A conflict is thus refused
when a part begins, and not hours later. The commit rebuilds the header in part order and gives it
the shared indexes.

The batch's content digest depends on those indexes, and so on which part began first. A part's own
digest therefore covers its records as the files spell them.

Ploidies are majorities over a contig, which parts may split. Each part stores its counts and runs,
and the commit adds them in position order.

## Surviving a recovery

A finished part is an event, with its description as the paged content. It writes keys under
`parts/`, and never the batch's record: any event for that record would forbid the abort. An abort
needs no event, since recovery asks the nodes for the abort record that precedes every deletion. The
sample names have one event of their own, and are not repeated in each part. The price is one event
per part for good, hence the limit of 1,000 parts.

An ingest without `--part` writes, describes and merges one part with the same code, but keeps the
indexes and the description in memory. Otherwise it would cost three events, and a killed one would
hold its sample names for 7 days.

## The write window

Taking a stripe index takes a slot of the window, and recording the stripe frees it, so the window
costs no request of its own beyond polling. The first client omitted its writer ID when it recorded
a stripe. Most tests still passed, because a finished part frees its slots too; six concurrent parts
of two stripes each deadlocked.

## Not measured

Throughput on several hosts, and the load of hundreds of concurrent writers on etcd.
