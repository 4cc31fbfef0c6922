# Finding carriers on the nodes

## Problem

A rare-variant study needs a gene's carriers with their fields. Version 0.1.0 could only send every stored cell to the
client and write a dense matrix, which the user's next command then discarded almost whole.

## Design

`calls` makes two passes of tile tasks: Counts on GT, and then Calls for the alleles that have a carrier.

Only this design was built. One pass would save a round trip and a second decoding of GT. But `--max-af` needs the
counts of all tiles before any call is sent, and without counts the client cannot know whether a row's result has 0
or 500,000 cells, so it could not bound its memory. Without `--max-af` the first pass ignores the masks, since an upper
bound is enough, and so does not decode GQ and DP.

The node returns stored cells and the client splits them by allele, with the functions that `view` uses. Each field is
a zstd frame of its own. `view` applies masks and `--max-af` in the client, which has all cells of a row anyway.

## Measurements

Eight batches of `fidelis-generate --realistic --samples 5000 --sites 8000 --genes 1 --seed 7` on a local cluster of
10 machines; the gene has 5,923 rows and 79 million stored cells. The `--max-af` runs have `--unlisted reference`.

| Query | Calls | Received, MB | Of that counts, MB | Output, MB |
|---|---|---|---|---|
| `view -Ou` of 0.1.0 | | 152.9 | | 2,946 |
| `calls` | 1,787,128 | 12.6 | 0.29 | 196 |
| `calls --memory-limit 64M` | 1,787,128 | 13.6 | 0.29 | 196 |
| `calls --max-af 0.01` | 84,358 | 1.17 | 0.31 | 9 |
| The same with `--min-gq 20 --min-dp 10` | 84,210 | 1.19 | 0.33 | 9 |

A call takes 6.8 bytes on the wire. The 64 MiB limit raised the tasks from 320 to 2,880.

Three alternating runs into `wc -c` gave these ranges, in seconds. The 32-core host had a load average above 150, so
the wall times say little about a real cluster.

| Query | Client CPU | Nodes' CPU | Wall | Peak RSS, MiB |
|---|---|---|---|---|
| `view -Ou` of 0.1.0 | 1.96–2.35 | 0.14–0.17 | 3.37–5.24 | 439 |
| `calls` | 0.77–0.88 | 1.85–2.47 | 1.09–1.64 | 303 |
| `calls --memory-limit 64M` | 1.17–1.23 | 3.19–3.25 | 1.61–1.77 | 135 |
| `calls --max-af 0.01` | 0.32–0.36 | 1.56–1.62 | 0.63–0.93 | 97 |
| The same with `--min-gq 20 --min-dp 10` | 0.35–0.36 | 2.09–2.30 | 0.85–0.98 | 94 |
| `count` alone | 0.15–0.16 | 0.39–0.46 | 0.27–0.54 | 42 |

`calls` takes more CPU in all than the dense scan: it moves the work to the nodes. `--max-af` saves the nodes little,
probably because nearly every codec unit has a rare carrier and is decoded whole.

## Second pass

The same store on 7 machines, and 25 batches of 20,000 samples; CPU time at a load of 60 to 300, single runs.

| Change | By itself |
|---|---|
| Counts and carriers come from [packed GT](pgen.md#from-gts-bits) by popcount; Calls decodes GT first, and the other fields only at sites with a carrier in the tile | Nodes: `calls` 2.37 to 1.38 s, with `--max-af` 1.31 to 1.01, `count` 0.33 to 0.29 |
| Samples that are 0/0 in all of a derivation's evidence share one result | Deriving had been 27% of the nodes' time for `count` |
| Only the allele and GT streams are searched for zstd matches | The search had been 10% of the nodes' time |
| Nodes keep freed heap memory for 5 s | Page faults and `madvise` had been 15% of the nodes' time |
| A gene is cut into fetches of 32 KiB per tile, from 6 MiB on, so that formatting overlaps the nodes' work | Not timed: it changes only the wall time |
| A block's sample names are copied in a loop of their own | Client, 12.3 M calls of 500,000 samples: 4.7 to 2.6 s. Prefetching them gave 3.5 |

With `--max-af 0.01` nearly every unit of 16,384 cells still has a carrier, and the entropy stage cannot skip rows.
So the nodes' floor is the decoding of all fields, about 3 ns a cell. The round trip between counts and calls
stays: the counts bound the memory, and took a seventh of the nodes' time of a rare gene. None of this has been
timed on real servers.

## Wrong guesses

- Masking a block's GT before anything else reads it looked simplest. It would turn a masked carrier of a `<DEL>` into
  an assumed reference call inside the deletion, so derivations keep the unmasked alleles as well.
- The Arrow columns first widened the types on which batches disagree. Ingest refuses such batches, so that code went.
- The tests' model first masked a block whose MIN_DP is missing. Derived cells take DP there, and so does the mask.

## At ca17bda

`runner sparse-gene --batches 25 --samples 1024 --sites 16000 --users 1` on one machine, with 24 emulated disks of 32 MiB/s, where the servers
of an interrupted benchmark were probably still running. Medians of 3: 0.1.0's `view -Ou` 1.41 s, and now 1.40; `calls` 0.61, and 0.49 with `--max-af 0.01`.

## Third pass: the client's critical path

On 400 servers each tile of a gene has its own node, which needs about 3 ms for it. So the time is the client's serial
steps and its round trips. The store here is 25 batches of 1,024 samples and 4,200 sites: 200 tiles, 3.3 M calls in
179 MB, and 0.42 M with `--max-af 0.01`. The figures are single runs at a load of 50 to 100. The method was a `perf`
profile cut into intervals of 10 ms, of a client pinned to 4 cores, which shows what runs alone.

| Finding | Change | By itself |
|---|---|---|
| The memory estimate of a record, 416 bytes, also sized the fetches: 19 of them, with or without `--max-af`, 4 at a time | Only the cells size a fetch; the estimate still bounds it | Tasks 4,000 to 2,000 |
| Each record had 3 vectors, 6 padded arena blocks, and 5 parsed descriptors per tile | One buffer per site group and field, and descriptors compared as bytes | With the row above and the next: user time 0.95 to 0.66 s, and 0.44 to 0.30 for rare calls. Nodes 2.4 to 1.9 s, and 1.55 to 1.18 |
| Formatting branched on each value's shape | A list of table lookups per record, and the general code for a cell that has no entry | `format_calls` 24% to 20% of the smaller total. What remains is cache misses on names and cells |
| Nothing was written for 370 to 460 ms, and then the writer was the limit | The first count has 1,024 alleles and the first fetch a quarter of its size; both then double | First output at 260 ms; the end at 690 instead of 790 |
| Summing the batches of each row took 24 ms on the thread that writes; parsing the counts, 60 ms on one thread | Both run on workers. Three columns that are zero for diploid calls are omitted | Not isolated |
| A rare gene's sites were 1,500 runs in each of 200 requests | Gaps of under 8 sites are listed without alleles | Not isolated |
| A task's result was estimated from its selection, at 10 times the size of rare calls, so it never used a relay | The counts give the size | Not timed: it needs over 64 nodes |
| With at most 4 cores, each of about 20 threads had a heap on huge pages | `calls` no longer uses them | After 2.5 s of idleness, when the hypervisor has taken free pages back: 0.36 to 0.60 s before, 0.30 to 0.35 after; RSS 155 to 117 MB |
| Counts decoded GT into cells and packed it again | It counts the codec's bits, and decodes cells only for evidence | `count` of 1.4 billion cells: nodes 1.6 to 1.9 s before, 1.0 to 1.1 after |

Both versions write to one file on one thread, and 0.1.0's BCF is 7.6 times the size of the calls. Where both are bound by
that file, the ratio cannot exceed 7.6. On the nodes, decoding is half of `calls`, zstd a tenth, and no other part over 8%.

Not built: opening the connections to the tiles' nodes while the sites are read. Whether a query needs them is known only
from its counts, and a rare gene or an exon is cheaper through the relays.

## Independent check

A model that wrote none of this compared 1,010 random `calls` and `view --max-af` queries with 2c1093a3, and those with all machines up with
`--layout sample`. 108 of them needed no task. The batches had 40 to 200
samples, up to 134 alleles, three ploidies, `*`, reference blocks, duplicate positions, and Integer, Float or String GQ. The queries had masks, subsets and small memory
limits, and ran healthy, with a pending withdrawal, after its erasure, and with 2 of 7 machines down. All answers and exit codes were equal.
Version 0.2.0 gave other answers to 40 of the first 160. The differences that were inspected fit the changelog's corrections of AN, AF and masked DS.
