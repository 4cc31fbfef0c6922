# Journal

One file per design decision: the problem, every option with its numbers, what failed, and the choice.

## Baseline

The tag `baseline` is commit 451bb98, the first with both scans on an erasure-coded cluster, the demo,
and the documents. The demo had passed before it; the lint and sanitizer stages of CI first passed on
a later commit.

`bench/scan_summary.py --samples 512 --sites 600000 --users 30` on an idle 32-core machine: 24 local
machines on a RAM disk, 1.4 billion cells. Three alternating runs; the median, and the range.

| | Baseline | 882383d |
|---|---|---|
| Stored | 6.23 GB, 2.181× one layout | 6.46 GB, 2.133× |
| Regions, all fields, M cells/s | 496 (483-533) | 609 (580-630) |
| Regions, GT | 5,499 (5,349-5,898) | 6,028 (5,577-6,534) |
| Genomes, all fields | 115 (110-124) | 131 (131-140) |
| Genomes, GT | 248 (244-268) | 276 (239-289) |
| `view` of a gene, s | 0.105 (0.097-0.122) | 0.117 (0.096-0.123) |
| Healthy p99 at 30 queries/s: region, ms | 90 (85-92) | 96 (95-98) |
| Genome | 64 (63-70) | 58 (45-73) |
| Lookup | 44 (36-46) | 31 (30-32) |
| All classes | 95 (92-102) | 94 (94-98) |

The baseline stores 0.68 to 0.72 times the generator's BCF at the codec's level. The large gains since
are on real machines, where one machine cannot show them: `hedging.md`, `placement.md` and
`scale-runs.md`.
