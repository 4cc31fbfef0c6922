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

The second line is what one ID cost without the nodes' search. A million IDs still read every site's position, alleles and ID:
their hashes, or a Bloom filter of 1.2 MB, would be larger than a site group's columns in every task. The nodes would have to keep
the filter between tasks. The million IDs gave 1,000,001 rows, which looked like a bug; one of them is also an ID of the generator.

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
