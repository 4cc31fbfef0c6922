# Frequency filters on counts first

**Problem.** `view` with a frequency filter read and decoded every cell, and then dropped the rows. The target is that a filter which
keeps 2% of the rows receives at most half of the region's GT bytes.

## Design

The scan runs a count of its own matrix in its own snapshot, and then plans its batches again with the regions of the rows that may
pass. It still applies the filter to the cells, so the probe only has to keep every row that passes or fails the query. That makes each
of its exits safe: after an error, at its memory bound, or for a row whose counts are inexact, the scan reads the rows.

| Option | Result |
|---|---|
| **Regions, and the positions whose rows are returned** | Built. Sites, context and sources are found as for any region list. The positions are needed because a neighbor inside a kept region lacks its own context |
| A bitmap of each batch's sites, as in the carrier search | Not built. An early end would need the context of rows that the probe has not seen |
| Counts of split alleles for all row forms | Not built. A merged row has another AN than its alleles, so the probe would keep every multiallelic position and indel |
| The probe at planning | Not built. `view` plans up to twice, and a Python scan could not cancel it |

The first 256 rows are counted alone, so a filter that keeps most rows, such as `--max-af 0.01`, ends the probe after one round trip. A filter that
keeps over a quarter of the first 200 positions and few later ones is therefore not pruned.

## Measured

25 realistic batches of 20,000 samples, 0.72 G cells and 6,173 split rows, on 24 nodes that share 3 cores of a loaded host with the
client. The GT sections of the region have 13.2 MB. Outputs were equal. CPU time is in seconds, of the client + the nodes.

| Query | Stored rows read | Without the probe | With it, from GT sections | With it, from tasks |
|---|---|---|---|---|
| Split PGEN, `--min-ac 100 --max-ac 140` | 1.1% | | 14.9 MB; 0.75–0.90 + 0.22–0.25 | **2.5 MB**; 0.44–0.65 + 0.34–0.46 |
| Split PGEN, `--min-af 0.01` | 2.5% | 14.4 MB | **15.0 MB**; 0.63–1.12 + 0.26–0.43 | 15.1 MB; 0.96–1.16 + 0.86–1.03 |
| Split `-Ob` with all fields, `--min-af 0.01`, one run | 2.5% | 1,383 MB; 11.2 + 3.1 | | **321 MB**; 5.2 + 9.2 |
| Split PGEN, `--max-af 0.01` | All | 14.4 MB | **14.9 MB** | |

**Wrong guess: 2% of the rows have few of GT's bytes.** The common rows are 2.5% of the rows and 8.5% of the cells, since every batch lists
them, and their PGEN is larger than that of all other rows (12.5 and 7.0 MB). Tasks return as many bytes for them as the whole
section has, at twice the CPU time. So the target is missed for common variants, and met for rare ones, at 0.19. On the store of
[the sample sums](sample-sums.md), one PGEN export of the commonest 2.2% of the rows received 1.9 times the bytes of all rows, and one of 1.6% rare rows 0.07.

A page of a GT section has 1,024 sites, so scattered rows need all pages. Tasks replace the section when at most an eighth of the positions
and of the minor allele copies remain. That costs 16 times the disk requests, which was not timed on rotating disks. Selecting the rows
on the sparse chunk's node would avoid both costs.

The existing tests of frequency filters also passed with the probe forced on for any size and any share of passing rows.

## Independent check

A model that wrote none of this compared 8 filters with `bcftools view`, for 1,024 samples and for 60% of them. All 16 results were equal, and the probe
had pruned 8. The random queries of [the check of `calls`](sparse-calls.md#independent-check) included `view --max-af` in all row forms.
