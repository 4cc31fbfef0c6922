# Split and masked PGEN on packed bits

**Problem.** Over 60% of a split PGEN expanded bits to cells, derived and remapped them, and packed them again. A masked one
also read and decoded all fields, because PL and AD predict GQ.

## Changes

1. **Packed rows.** A split row reuses its record's words, and remaps only the listed cells. A derivation calls `derive_call()`
   once per combination of input bits, and applies the result to all such samples of a word, so the rules exist once. An assumed
   diploid batch is a run without words.
2. **The GT section, with mask failures.** GQ 20 and DP 10 make only 0.18% of the generator's calls missing, so their list is
   small. A scan carries it as a fifth bit, since a derivation also needs the unmasked call. For other masks each tile's job
   computes that bit, so no slab holds GQ or DP.

These were rejected from reading the code:

- **One bit matrix for all tiles of a chunk.** A record per tile makes the merge a concatenation, and each tile keeps its own
  stream, jobs and fallback.
- **A second, masked GT section.** It doubles the bytes, and derivations would need both.
- **Filtering rows on counts before reading GT.** `--max-af` keeps the rare rows, which are in every page. It needs a selective
  filter, such as a minimum frequency, to gain anything.

## Measured

The store and the load of [the counts chunk](counts-chunk.md). User time of the client in ms, of three runs with equal outputs.
The first two columns alternated, and the third ran later. System time varied from 0.2 to 5 s, and is left out.

| Query | Before | Change 1 | Also change 2 |
|---|---|---|---|
| `--split-alleles` | 2,119; 2,525; 2,285 | 820; 752; 776 | 530; 533; 498 |
| Its nodes' CPU time | 413; 228; 301 | 192; 144; 223 | 136; 84; 77 |
| Its bytes | 19.4 MB | 19.4 MB | 14.4 MB |
| With GQ 20, DP 10 and `--max-af 0.01` | 7,413; 7,843; 8,213 | 6,012; 6,310; 6,252 | 671; 650; 650 |
| Its nodes' CPU time | 5,465; 1,630; 1,975 | 1,723; 1,750; 2,049 | 70; 80; 89 |
| Its bytes | 1,383 MB | 1,383 MB | 14.4 MB |
| Stored rows | 1,170; 1,120; 1,084 | 771; 774; 791 | Not measured |

A later alternating series of `--split-alleles` gave 2,343, 2,233 and 2,095 ms of all CPU time before, and 721, 771 and 651 after.
With `--min-gq 25`, which no list serves, user time fell only from 5.1 to 3.9 s, and peak memory at `--memory-limit 600M` rose from
592 to 696 MiB. That limit should have been refused ([M36](bugs/M36-least-limit-omits-predictor-fields.md)).

After change 1 no function had over 4.1%.

**Cost.** A window is sized for an eighth of the tiles' bytes. If a masked read fails, its tiles take up to 8 times that batch's
share of the compressed buffer, for the windows in flight. Since [M43](bugs/M43-failed-sparse-read-exceeds-limit.md), that holds only as far as the limit has room.
