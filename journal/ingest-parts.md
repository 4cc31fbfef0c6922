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

A window of 4 stripes lets at most 4 hosts send, so their links bound the batch. At the 200 to 500 MB/s of the
virtual machines below, that is 320 to 800 M cells/s with any number of hosts. This was found by arithmetic.

| Option | Cost |
|---|---|
| A window that grows with the parts | More than 80 machines |
| A slot per chunk | 20 times the etcd transactions |
| **More stripes, each to fewer machines at a time** | A part that runs alone waits longer for each stripe. The division depends only on `N`, so the parts agree without a message |

A host that frees a slot asks for the next at once, while the others poll, so the first few hosts would keep all slots.
The coordinator therefore grants a second stripe only while one is left for each writer without any.

## On real hosts

100 servers (93 with one core, the 7 voters with two), 16 ingest hosts with 8 cores, and 3 hosts that ran the mix at 12
queries/s on 19 batches. Traffic passes through tunnels that use the machines' cores, and processors differ between
machines. Each host ran:

```sh
runner.py ingest --hosts 19 --batches 19 --samples 256 --sites 400000 --seed 91 --users 144 --rate 12 \
  --parts 1 8 16 --part-genes 44 --input-level 1 --warmup-seconds 3 --seconds 70 ...
```

A part is 20,000 samples by 168,000 sites, 17.9 GB of BCF that was written beforehand. The time runs from the common
start to the end of the commit, with transposition running. There was one run of each, the largest first. A gene of each
part and all 846 queries of each run were checked.

| Hosts | Seconds; fastest part | M cells/s | ÷ hosts × one host | Most machines written in 0.1 s | Mix p50, p99 in ms | One variant's GT: p50, p99 |
|---|---|---|---|---|---|---|
| None | | | | | 56, 599 | 27, 106 |
| 1 | 47.3 | 71 | 1 | 24 | 53, 517 | 25, 113 |
| 8 | 60.6; 50.5 | 443 | 0.78 | 51 | 94, 661 | 50, 188 |
| 16 | 71.2; 53.4 | 754 | 0.66 | 62 | 113, 630 | 69, 212 |

The batch of 16 parts took 232.5 GB: 2.126 times one layout, and 0.854 times the BCF, whose size at level 6 is scaled from
one gene. Written ÷ stored was 1.000, and no chunk was moved. The second layout was complete 102 s after the commit. On the
host that ran alone, bcftools converted 20 M cells/s.

The p99 of the mix stays within 1.10 times, but the short classes do not: 4 of the 12, with 66 to 141 queries each, reach 1.65
to 2.0 times with 8 or 16 hosts. [ingest-interference.md](ingest-interference.md) has the cause and the change.

Not measured: the load of hundreds of concurrent writers on etcd.

## Why 8 hosts are less than 8 times one

Each host's CPU time and sent bytes, sampled every 2 s in the run above, divide the 13 s that eight hosts lost. The times are good to about 2 s.

| Stage | One host | Eight | Lost | Cause |
|---|---|---|---|---|
| Encoding ends | 38 s | 40 s on that host, 44 s on the slowest | 6 s | Unequal processors; the host that ran alone was among the fastest |
| Sending the last site group, half of the bytes | 9 s | 15 s | 6 s | Together the hosts sent at most 2.6 GB/s, against 8 × 0.48 |
| The commit | | 1 s | 1 s | |

2.6 GB/s is 50 MB/s for each of the 51 servers being written. One such server takes at most 69 MB/s, and 56 while it transposes. So the write window and the
servers' single cores bound the last stage, and the hosts' links do not.

**Wrong guess:** that sending did not overlap with encoding. The CPUs stayed full while the first site group was sent. Only the last group
cannot overlap, because a sample-major chunk needs all of its sites.

| Not built | Why |
|---|---|
| A shorter last site group | With two groups, sending then starts later. By arithmetic the best split, 60 to 40, saves 3 of 54 s |
| More site groups | Extents below 128 KiB would cost every later genome scan over 3% |
| A larger window | More than 80 machines |

A second run had about five site groups per part, which should have shortened that stage: 40 one-core servers, 8 hosts with 4 cores, and 2 hosts that ran the mix.
`--write-window 2` kept the share of written servers near that of the first run. It had the [small parts](ingest-interference.md) of 256 KiB, at 50c1322.

```sh
runner.py ingest --hosts 10 --batches 10 --samples 256 --sites 200000 --seed 92 --users 72 --rate 20 --parts 1 8 \
  --ingest-samples 5000 --part-genes 80 --input-level 1 --warmup-seconds 3 --seconds 50 --ingest-option=--write-window=2 ...
```

| Hosts | Seconds | Encoding ends, s | M cells/s | ÷ hosts × one host | Sent, MB/s | Machines written at once |
|---|---|---|---|---|---|---|
| 1 | 41.5 | 39 | 36.5 | 1 | 90 on average | |
| 8 | 72.1; parts 57 to 70 | 38 to 55 | 168 | **0.58** | 79 per host throughout | 33 |

Alone, the last stage fell to 2 s, as predicted. Eight hosts were worse than before, for two reasons. The same work took 101 to 146 s of user time on the different hosts,
and 112 on the one that ran alone, which by itself limits the ratio to 0.77. And the halved window, with those parts, carried only 630 MB/s, so all hosts sent at that limit from their first stripe to
their last while the servers' cores were half idle. That led to parts of 512 KiB. Written ÷ stored was 1.000, no byte was rewritten, the batch took 0.812 times its BCF and 2.120 times one layout, and every answer was right.

So 0.85 is still missed. It needs equal hosts or more parts than hosts, and servers that take the hosts' rate through 80 machines.
