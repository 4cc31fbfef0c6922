# Variant lists and export options

**Problem.** A model that used 94cd9eca as a researcher would could not select alleles: `calls -R` returned 1,132 lines for an
allele with 17 carriers. An rsID needed a scan of all sites, a GWAS had to export every row to filter it, plink2 could not merge
PGEN shards, and a person's `0/0` depended on who else was selected.

## Lists are resolved before the scan

`resolve_variants` scans the site columns of all batches, and turns the entries into the positions and hashes of split rows.
`split_alleles` then drops every other row, so `view`, `count`, `calls`, `score` and the arrays share one filter.

| Option | Why not |
|---|---|
| Match during the main scan, and report at the end | An unmatched entry would fail a finished export. IDs have no position, so the scan would read all cells |
| Keep `NormalizedAllele` per match | 120 bytes and its strings, against 24 |
| An index of IDs | Another derived chunk with a life cycle. The nodes' search takes 0.3 to 0.8 s for 16 M records |
| Derive alleles that no batch lists | A swapped REF or another assembly would silently give `0/0` |
| Flip strands | A guess, and impossible for A/T and C/G |

The search and the scan are two plans. The second depends on the batches of the first, and omits later ones, so the report
and the rows describe one set of batches. A Dask dataset carries the matches, and never reads the file again.

`bench/variant_lists.py`: 25 batches of 20,000 samples with one gene, and 4 batches of one sample with 4 M sites each. The listed
variants are in the latter, so this measures the resolution and not the counting of wide rows. 7 machines and the client shared 3
cores of an overloaded host; `count` ran with `--memory-limit 512M`, three times each.

| List | Seconds | Client CPU seconds | Peak MiB | Site bytes received |
|---|---|---|---|---|
| 1 ID | 0.25, 0.79, 0.55 | 0.06 to 0.09 | 40 | 748 |
| 1 ID and 1 allele, which the client searches | 1.15, 6.65, 5.11 | 2.2 to 4.1 | 69 | 78 M |
| 1,000 IDs | 0.53, 1.42, 1.32 | 0.19 to 0.28 | 50 | 0.95 M |
| 1,000 alleles | 0.22, 0.62, 0.54 | 0.13 to 0.19 | 49 | 0.60 M |
| 1 M IDs | 6.7, 16.5, 16.3 | 12 to 17 | 272 | 101 M |
| 1 M alleles | 9.4, 6.4, 6.2 | 6.6 to 7.0 | 302 | 35 M |

The second line is what one ID cost without the nodes' search. A million IDs then read every site's position, alleles and ID.
They gave 1,000,001 rows, which looked like a bug; one of them is also an ID of the generator.

## Long ID lists

A list of more IDs than a site group has sites is too large for every task. So a task names it by a random key, and a node that has
not cached it says so. The client then reads that group's columns itself, or sends the list once such groups add up to as many sites
as it has IDs. The copies thus never take more bytes than they might have saved, and no search waits for another.

| Option | Why not |
|---|---|
| Send the list to every node first | 4 GB for 1,000 nodes, whatever the regions, and a restarted node needs the fallback anyway |
| Send it after every miss | Each open group would hold its own copy of 4 MB |
| A Bloom filter | A third of the bytes, but 1% of billions of sites would be returned |
| The list's digest as the key | A user could test whether another had searched for a list |

The same store, on 4 cores of a loaded host, in three alternating runs. Received bytes do not include the lists that were sent.

| List | Seconds | Client CPU seconds | Peak MiB | Site bytes received |
|---|---|---|---|---|
| 1 ID | 0.36, 0.28, 0.31 | 0.07 to 0.08 | 44 | 748 |
| 100,000 IDs, before | 2.56, 2.18, 2.43 | 5.4 to 6.0 | 180 | 81 M |
| 100,000 IDs | 1.36, 1.34, 1.37 | 1.2 to 1.3 | 175 | 8.4 M |
| 1 M IDs, before | 6.19, 5.39, 5.60 | 12.6 to 14.6 | 298 | 101 M |
| 1 M IDs | **7.79, 6.04, 6.93** | 10.6 to 11.3 | 302 | 59 to 65 M |
| 1 M alleles | 3.60, 3.41, 3.84 | 6.5 to 6.9 | 327 | 35 M |

A million IDs take longer than before in this store, where they match a quarter of the sites. A store in which they match under 1%, as
in a real cohort, was not measured. With a binary search of the hashes, which had 78% of the nodes' time, they took 10.3 s against 5.7 s
in the least loaded run; the nodes now interpolate.

## All sites

The coordinator adds the other batches to the plan with no sample, so they have site slots and no tiles. Merging, context, span
redaction and the token then need no new case, and only the cell merger skips them. A second plan for those batches would have
needed its own snapshot check. `calls` does not ask for them, since a carrier's batch lists its row.

## Frequency filters

Bounds of AC and of the missing fraction do not need a defined AF, and are tested first. So `--max-ac` can exclude a row at which
`--max-af` alone would fail. A half call is not missing, as in `count`.

## Export options

- **`--write-index`** walks the BGZF headers of the compressed segments, and pairs them with the records' uncompressed offsets.
  Calling htslib's indexer afterwards would have been a few lines, but decompresses the whole export again.
- **The recorded command** has no date, path or execution flag, which keeps [equal queries byte-identical](bugs/D38-compressed-export-varies.md).
  The tables of `count` and `calls` have none, because released programs read their first line as the column names.
- **Phase.** Ingest records whether a batch is fully phased ([by sample](bugs/S63-phase-flag-survives-withdrawal.md)). Taking the phase from the records near a row would make a cell depend on
  the query's regions and samples.
- **`--dry-run`** reads the sites, so its row count is exact. Its byte estimates were within a factor of 2 in one test store.

## Checks

- A second model compared 233 random queries with the filtered split view, on two real joint calls and two sets of gVCFs, healthy, with
  a pending withdrawal and with 3 machines down. All were equal. It found that the least memory limit omitted the list, and that
  `-W=tbi` was refused. Both are fixed.
- 139 variants of four list files, as people and spreadsheets save them, gave the clean result or an error. None was misread. A contig
  written as `22.0` was reported as missing, and is now accepted.
- Beagle 22Jul22 imputed with an export of 1,000 samples in 4 batches as its reference, with `--max-missing-fraction 0`. Without that
  filter, carriers of overlapping alleles are missing, which a reference may not have.
- BOLT-LMM tested the 571 variants of `gwas_export.sh` with `--verboseStats`. Without that flag Debian's build crashes, also on
  plink2's conversion of the source file. `tests/python/test_downstream_tools.py` repeats both checks where the programs are installed.
- A second model searched 600,000 sites for 20,000, 100,000 and 250,000 IDs, of which a tenth existed. Each list gave the expected rows on a healthy cluster,
  after all machines restarted under a paused scan, and twice with 3 of 10 machines killed and restarted during the command.
