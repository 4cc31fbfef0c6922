# A gene of 500,000 samples

## Problem

A dense gene decoded at 2.6 times bcftools' rate per core, against a target of 3.5. At 500,000 samples its
control thread took 1.4 ns a cell, against 0.1, because the default limit of 4 GiB left 140 kB for each of
1,975 tiles' reads.

All figures here are CPU times on a shared 32-core Zen 5 machine at a load of 50 to 300, where repeats differ by
up to 1.5 times. "Wide" is 25 batches of 20,000 samples and 1,500 sites: 716 M cells in 1.4 GB.

## Where the time goes

One batch of 20,000 samples and 95 M cells, `view -Ou --threads 1`: 0.47 to 0.51 s of user time, 0.15 s on the
nodes, and 2.55 s for bcftools. System time was 0.5 s and more, most of it clearing 286 MB of fresh huge pages that
the hypervisor had taken back.

| Share of the client | Work |
|---|---|
| 18% | Clearing fresh pages |
| 17% | The entropy stage |
| 12% | Predictors |
| 9% | Storing rows |
| 7% | AES-GCM in Debian's OpenSSL 3.0, at 2.8 GB/s ([tls-provider.md](tls-provider.md)) |
| 5% | Copies and page checksums |

The 2.6 was measured with the cipher provider that has since been removed. Without any system time the ratio would
be about 4, so the target depends on the cost of fresh memory and on the OpenSSL version. The codec itself is
within 1.5 times of its roofline ([tile-codec-speed.md](tile-codec-speed.md)).

`decode_speed --sites 4000 --queries 1 --fields all --release DIR` after the changes below, on 8 cores of that machine, in
M cells per core-second; medians of 3 alternating runs:

| `view -Ou` | With AVX2 | Library | With AVX2 | 0.1.0's `view -Ou` | bcftools |
|---|---|---|---|---|---|
| 86 (51-92) | 58 (51-66) | 88 (82-93) | 74 (69-79) | 88 (77-102) | 34 |

That is 2.5 times bcftools, and no better than 0.1.0: the target is missed.

## Changes

| Change | By itself |
|---|---|
| The default limit is a quarter of the process's memory, without the cap of 4 GiB. Each stage still takes only what its tiles and threads need | Wide: serial time 0.84 ns a cell under 4 GiB, and 0.47 under the default, when it was read in one window |
| The prefetch gets a quarter of the limit above 2 GiB | Not timed. A quarter of every limit was tried first: 1 GiB then peaked at 1.31 times the limit, against 0.95 |
| Checking a window's arrival resumes at the first pending read | It had been 2% of the control thread |
| The slabs of a window share one list of tiles and jobs | It had been 4% of the control thread |
| Blocks of 2 MiB from sample-major chunks come from the page pool | A scan with 100 to 480 such reads took 60,000 to 78,000 page faults instead of 500,000 to 610,000 |
| A source that runs on a node pays for a unit that exceeds the client's memory | 450 of the wide sites under 1 GiB had been read from sample-major chunks: 22 to 25 s on the nodes and 1.4 times the limit. Now 1.1 s and 1.03 times |
| The arrays' sentinels and widths are converted by AVX-512 or AVX2 | 6.1 and 6.3 s of user time before, 6.0 and 5.8 after; barely above the noise |

`ScanStats::serial_seconds` reports the serial time. About 65 us of it is fixed per tile: parsing the index's
models and ranking the sources. That is 0.18 ns a cell on the wide store and would be 0.007 for a gene of 40,000
sites. The rest grows with the number of windows and with the wall time, since each event advances all 25 batches.
The wide store took 0.47 to 0.87 ns a cell in all. Longer scans of fewer batches, 172 and 515 M cells, took 0.35 to
0.43, so the target is missed. In the first of these the control thread spent 20% on page faults of its heap, 17% on
sleeping and waking, 11% in the allocator and 6% on index models. A whole gene of 500,000 samples has not been timed.

## Rejected

| Option | Result |
|---|---|
| Slabs of 128 or 256 sites instead of 64, so that GT's stream and each tile's models are read once | 6 batches on one shared core, three runs: user time 1.07 to 1.40 s, 1.07 to 1.35 and 1.05 to 1.31; system time rose by more, and memory from 550 MB to 1,000 |
| Three windows for a short scan, of which two are prefetched | 3 batches on one thread: 420 to 450 MB against 330, and no less CPU time |
| Rows that fit the L2 cache | By arithmetic. The codec's unit has 64 sites, and BCF needs all samples of a site before the next: 14 MB for one batch, 350 MB for 25. Only a consumer of tiles could have it |
| `TaskWindow` in place of `BlockWindow` and `ResultQueue` | Not built. It submits and consumes on one thread and blocks there, whereas a scan's control thread must keep its timers while the consumer blocks. `count` and `calls` do use it |

## What is left

A read that reuses its predecessor's last page is copied out of the response into a new buffer, under 128 KiB from
the heap. Read in three windows, the wide scan took 148,000 page faults and 3.0 GB, against 40,000 and 2.2 GB in one.
But a scan of one window, as this one now is, decodes nothing until all of it has arrived.

## Second pass

The figures of this section are from a load of 40 to 190. Two versions were compared on one core at the same time, or by a
function's share of a profile against that of the entropy stage, which no change touched.

| Change | By itself |
|---|---|
| A field's entropy tables are built by the first worker that decodes it, and not when the index is opened | They had been 20% of the control thread. Wide, 3,000 sites: serial time 0.48 to 0.29 ns a cell, at 8 and at 32 threads |
| A window's reservation lasts until its last slab is decoded. The next window had been requested just before, so three were held | One batch, 7,600 sites: RSS 337 to 267 MB |
| From 16,384 sites on, a slab that exceeds the L2 cache anyway takes GT's whole unit of 256 sites | 2 batches of 5,000 samples and 19,000 sites, five pairs: user time 0.83 to 0.93 times, serial time 0.75 to 0.87 times. RSS rose by 45 MB, and system time by 0.08 to 0.27 s of the 0.12 to 0.31 s saved |

The last change had been rejected above. It loses on a short scan and gains on a long one, since its memory is cleared once.

| Rejected | Result |
|---|---|
| Prefetching output rows 2, 8 or 16 rows ahead instead of 4 | Storing rows ÷ the entropy stage and PL: 0.53, 0.51 and 0.54, against 0.50 to 0.54 |
| Prefetching all of a field's output into L2 before decoding it | Storing fell to 0.44, and the prefetches took 0.18. So rows that fit L2 would save an eighth of the storing, 2% of the client |
| A TLS read buffer of 64 or 34 KiB, because OpenSSL moves the rest of its 128 KiB after each record | The copies fell from 0.40 to 0.25 and 0.21 of the cipher's time, and the network threads' total rose from 4.0 to 4.2 and 4.3 |
| Masking the padding of each row of contexts by vector instead of `memset` | No measurable change |
| Shorter windows for few threads | Not built. They would cut the fresh memory, but a node's time grows with its disk requests |

Wrong guess: that storing rows waits for memory. It is bound by unaligned stores and by reading the planes from L2.

After these changes no function of the control thread has over 5% of it, and `malloc` has 1.2% of the client.

Library scans that merge 25 batches had taken 9% to 10% more CPU time than in 0.1.0. `merged_view --repeats 9` now gives
0.803 s against 0.773 with 200 samples a batch, and 0.239 against 0.225 with GT alone. In the first, OpenSSL 3.0's cipher is 3.8% of
the profile, and 0.1.0's was three times faster. The second is a process of 8 scans of 10 ms, and its 14 ms were not isolated.

## At c553315

`decode_speed --genes 1 --queries 1` with 20,000 samples, three alternating runs, on a 32-core Zen 5 virtual machine that was
about 80% idle. Two such benchmarks ran at once, beside some compilers. Cells per core-second ÷ bcftools':

| Reader | 800 M cells: AVX-512 | AVX2 | 80 M cells: AVX-512 | AVX2 |
|---|---|---|---|---|
| `view -Ou` | 2.07-2.72 | 1.87-2.39 | 1.30-1.50 | 1.41-1.67 |
| 0.1.0's `view -Ou` | 1.81-3.33 | | 1.99-2.64 | |
| C++ | 2.73-3.23 | 1.98-2.24 | 2.25-3.40 | 1.29-2.48 |
| Python | 1.37-1.67 | 1.24-1.36 | 1.27-1.36 | 0.80-1.18 |
| `view -Ou`, with a pause of 3 s before each reader | 2.15-2.67 | 1.76-1.89 | | |
| 0.1.0's, with the pause | 1.39-2.46 | | | |
| `view -Ou` with OpenSSL 3.6, with the pause | 2.62-2.94 | 2.00-2.43 | | |

The target of 3.5 is missed. The first rows have a bias: this hypervisor takes free pages back, and `view` ran after bcftools while 0.1.0
ran after Python had freed its memory. The pause removes that. On the small input, timed by hand in equal conditions, the two clients
have the same user time, 0.5 to 0.7 s, but this one has 285 to 315 MB of RSS against 245, and more system time in most pairs.

OpenSSL 3.6 gives about 20%, and a running process, which has its memory already, about as much. The two were not measured together.
The codec alone, at 2.9 to 3.2 ns a cell, would allow 9 times bcftools' 28.

`-Ob` of the small input has 5.4 to 5.9 times the speed of 0.1.0's, or 5.8 to 7.2 with AVX2, at 1.095 times its size. The target of 6 is
missed with AVX-512. The levels are in the wrong order, so noise and the same bias exceed the gap. GT to PGEN of 991 M cells has 0.56 to 0.85 times
pgenlib's rate, or 0.55 to 0.93 with AVX2; the library's ALT counts have 1.5 to 1.9.

## The whole gene

`full_gene --repeats 2` at 4606b4a, on an idle 32-core machine that also ran the 24 nodes: 20.0 billion cells in 82.8 GB, loaded in
224 s. 14 nodes had a RAM disk and 10 shared one virtual disk. BCF and calls went to /dev/null.

| Reader | Healthy: s | Client, nodes: core-s | RSS, GiB | 3 down: s | Client, nodes: core-s | RSS, GiB |
|---|---|---|---|---|---|---|
| `view -Ou` | 15.6, 17.9 | 335-377, 80-98 | 8.7 | 25.8, 27.4 | 432-482, 160 | 16.4 |
| `view -Ob` | 26.0, 26.2 | 680, 77 | 9.8 | 37.2, 37.8 | 856, 149 | 17.4 |
| PGEN | 1.8, 1.8 | 18, 1.1 | 1.3 | 2.6, 2.6 | 34, 6.2 | 3.4 |
| `calls`, 309 M | 15.0, 15.8 | 50, 390 | 1.2 | 44.1, 50.3 | 77, 1,220-1,400 | 1.7 |
| `calls --max-af 0.01`, 41 M | 10.7, 15.1 | 30-52, 280-360 | 1.8 | 18.3, 24.5 | 83, 420-580 | 2.8 |
| `count` | 0.83, 0.89 | 2.9, 14 | 0.4 | 1.4, 1.4 | 3.4, 29 | 0.4 |
| C++ | 15.1, 15.9 | 320, 79 | 8.5 | 30.8 | 469, 157 | 15.0 |
| `view -Ou --memory-limit 1G` | 51.6, 53.2 | 935, 254 | **1.37** | 108, 114 | 1,985, 355 | **4.5** |

No check failed. The run reached its time limit in the last degraded library scan, so the degraded state lacks the check of
every cell; its allele counts, call counts and first rows were checked.

- **Serial work** of `view -Ou` is 0.21 to 0.22 ns a cell, and 0.50 to 0.55 degraded, against a target of 0.1. PGEN has 0.07. The first is 4.3 s of
  the 16. Every core was busy, and the same cells cost 17 ns of client time here against about 9 on one thread, so half of the
  gap may be shared cores and caches. That was not isolated.
- **The memory limit of 1 GiB does not hold** at this length; the gene of 3,000 sites had peaked at 1.2 times. The cause was not isolated.
  Candidates are the indexes of several site groups with 1,975 tiles each, which no stage counts, and with failed machines one
  sample-major unit of each affected tile, which a scan holds whatever its limit: by arithmetic 250 tiles of 2 MB, twice.
- The nodes take 19 ns a cell for `calls`, against a floor of about 6 on shared cores. A fetch of 64 MiB is a few hundred sites of each tile, so each task
  decodes the units at its ends again, and with failed machines a whole sample-major unit of 4,096 sites. Larger fetches were not tried.
