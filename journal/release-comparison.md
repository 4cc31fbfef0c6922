# The read path against 0.1.0 on 48 virtual machines

On 400 servers, one client had most of 0.1.0's slowest queries, and failures made it slower for an unknown
reason. These runs reproduce that, and then measure the operators. `docs/performance.md` has the final figures.

All runs use `bench/runner.py`: 48 one-core servers, four-core clients, 120 users, and 25 batches of 1,024 samples
and 105,000 sites. Traces last 25 s after a warm-up of 8, on disks of 32 MiB/s. Tunnels carry the traffic on the
machines' own cores, and processors differ by up to 2×. Each row is one run. In the runs that finished, every
answer was checked and no query failed.

## Why failures slow 0.1.0

12 clients, 20 queries/s, one trace of 446 queries with 31 useful MB each. e946853 has 0.1.0's read path.

| Version | Run | p99, s | MB per query | Per variant | Hedged; degraded reads per query |
|---|---|---|---|---|---|
| 0.1.0 | Healthy | 2.8 | 58 | 26 | 1.7; 1.3 |
| | Ingest, 3 paused | 11.1 | 89 | 62 | 9.2; 15 |
| | Ingest only | 2.8 | 59 | 29 | 6.2; 5.4 |
| | Ingest, 3 paused, `--no-hedging` | 31.3 | 151 | 120 | 9.3; 41 |
| e946853 | Healthy | 2.5 | 57 | 26 | 1.1; 0.6 |
| | Ingest, 3 paused | 30.4 | 125 | | 15; 35 |

The ingest and its hedges did not move p99. The failure does, with its bytes: a degraded read ships sample-major
pages, or those of 17 parity sources. Turning off the hedges against stragglers did not help, since a silent node
is still bypassed. That row followed a rebalancing, so it does not show that they help either.

A mistake inflates these tails: both versions' servers ran on the same machines, so a voter's core was 30% to 55%
busy without load. The slowest queries waited for voters, not for a client. Later runs have one version at a time.

Saturation was 42.2 queries/s for 0.1.0 (41.5 at 32 MiB/s) and 42.8 for e946853, and a cold lookup took 0.24 and
0.23 s. So the changes between them cost nothing visible but 6% more client CPU and a planning p99 of 0.26 s
against 0.14, which one run cannot tell from noise.

## The congested client

With every client's link capped at 800 Mbit/s, 11 queries/s and no fault, 0.1.0's p99 was 38 s. One client had 11 of
the 13 slowest queries. Its five slowest genes received 417 to 460 MB for 197, with 75 to 351 hedged reads each: it hedged
against its own link. With 3 machines paused, three clients were still busy after about 140 s, and the run was
stopped without figures. The new version was not run with capped links.

It also occurred without a cap, in the second of the final clusters. One client, with 91% of its cores busy, had all of the 23 slowest
healthy queries, up to 26 s, and 21 of 23 under the fault. On the same trace f92fc52 made no hedged read there
against 424, and its slowest query took 8.5 s.

## The first run of the operators

5da2b56 with 8 clients: saturation 31.7 queries/s, cold lookup 0.11 s, `view -Ou` of a gene 3.4 s, `calls` 0.71 s and 0.40 s
with `--max-af`. At 16 queries/s, p99 was 5.6 s healthy and 8.1 s paused.

| Observation | Wrong guess | Evidence | Change |
|---|---|---|---|
| At saturation, tasks waited 10 s on one voter | Task threads had a low priority; they have none of their own | The nodes declined none of 570,000 tasks, because the queue was judged by estimated CPU time | 4b9bc85 scales the estimate by the measured speed |
| A variant cost 34 MB under the fault, against 0.25 | Declined tasks; then hedges to parity | A gene's lookups cost the same bytes at 1 s and at 23 s, without hedges, while degraded reads fell from 25 to 3. Only a live counterpart reports demand, so a tile without both layouts was not rebuilt | f92fc52 rebuilds it after 10 s |
| Seven genes overlapped on one client and took up to 7 s | | They share its link equally | None; shortest remaining first is untried |

## f92fc52 against 0.1.0

Three clusters with 8 clients each ran at once, with seeds 81 to 83, at 16.5, 17.2 and 13.1 queries/s. Each ran 0.1.0 first,
so a drift of the machines would not cancel. Each version ingested the data itself, so the same three paused
machines held different tiles.

| | 0.1.0 | f92fc52 |
|---|---|---|
| Saturation, queries/s | 32.9, 34.5, 26.2 | 32.8, 26.8, 27.4 |
| At 12 MiB/s | 25.5, 31.4, 23.1 | 29.2, 29.3, 24.8 |
| At saturation: MB sent per query, by the nodes' counters | 57, 54, 59 | 36, 34, 35 |
| MB from disk | 26, 24, 26 | 26, 22, 23 |
| Client cores | 18.0, 16.8, 16.7 | 13.3, 11.7, 11.7 |
| Server CPU, mean | 0.42, 0.50, 0.45 | 0.48, 0.47, 0.49 |
| Server CPU, busiest | 0.89, 0.88, 0.77 | 1.0, 1.0, 1.0 |
| Healthy: p50, s | 0.20, 0.42, 0.27 | 0.11, 0.17, 0.13 |
| p99 | 5.1, 20.1, 5.8 | 3.0, 6.2, 3.8 |
| Slowest gene | 8.6, 25.8, 6.7 | 3.0, 8.5, 5.1 |
| Paused: p50, s | 0.40, 0.83, 0.77 | 0.21, 3.2, 0.37 |
| p99 | 10.3, 29.6, 8.6 | 3.3, 24.7, 5.3 |
| Slowest gene | 11.4, 34.1, 19.3 | 4.0, 27.1, 6.0 |
| Slowest variant, all fields | 4.5, 12.4, 7.0 | 0.71, 13.1, 2.0 |
| Slowest exon list | 11.1, 25.2, 8.4 | 1.6, 28.7, 4.1 |
| MB per query | 65, 73, 77 | 34, 60, 46 |
| Slowest ingest, s | 13.4, 10.3, 9.7 | 8.7, 18.3, 9.5 |

Neither of the two changes finished its job, and these runs do not separate their gains.

- **A saturated node still holds its tasks.** At saturation, 23 of 23, 18 of 18 and 19 of 19 of the slowest queries
  waited for one or two voters. In the second cluster's paused run, 17 of 23 waited for one. The bottleneck moved from
  the clients to the slowest server, so capacity did not rise. Next to try: decline at a wait near the time of
  sending the pages, instead of at 0.5 s, or 2 s for short work.
- **Parity reads still ship pages.** In f92fc52's paused runs, a variant's mean MB in each 5 s were 0.3 throughout in the
  first cluster; 20, 25, 25, 12 and 16 in the second; and 16, 14, 17, 7 and 0.3 in the third. The rebuild thus took effect after
  about 20 s in one and not within the trace in the other. Next to try: decode parity on a node.

Operators save almost no disk reads, so they cannot raise the capacity of capped disks by 1.5. Whole genes are
nine tenths of the bytes that remain, so fewer bytes alone can raise that of link-bound clients by at most 1.74.
