# The site chunk

## Problem

A one-sample scan reads about 2 bytes of cells per site, but it needs every site's columns. These must be small, separable, and quick to turn into BCF records.

## Decision

Columns are kept as BCF-typed bytes with the batch's dictionary indexes, so output is a copy. Each column of a page of 4,096 sites is a dictionary of its repeated values plus the others in order; integers are byte planes; INFO is split by key; zstd compresses each resulting stream. zstd is allowed here because the second copy is a replica and is never encoded again.

END, SVLEN and SVTYPE are stored a second time in a column of their own. It costs 0.01 to 0.02 bytes per site on the files below, and row merging and `--no-info` then read no INFO.

Row-wise BCF under zstd was rejected without a measurement, because no column could be skipped.

## Measurements

`fidelis-site-chunk FILE`, one core of a loaded machine, least of 20 passes; bytes and ns per site, before the checksums added 28 bytes per page.

| Column | Generated, 892,000 sites | 1000 Genomes, 6,109 sites |
|---|---|---|
| Position, length, allele count, FORMAT | 1.18, 6.8 | 1.09, 6.0 |
| Alleles | 0.77, 7.7 | 0.60, 7.6 |
| ID | 1.60, 13.6 | 4.73, 20.6 |
| QUAL | 2.53, 8.2 | 0.03, 1.5 |
| FILTER | 0.10, 4.8 | 0.01, 2.2 |
| Structural INFO | 0.01, 1.3 | 0.02, 4.0 |
| INFO | 3.11, 32.4 | 8.53, 105.4 |
| All | 9.30, 74.7 | 15.01, 147.1 |

The row key decodes at about 60 M sites/s per core, and all columns at 7 to 13 M.

Raw-pointer cursors and 16-byte copies took the generated file from 97 to 75 ns, and changed nothing measurable for the other (137 and 147 ns). Floats are still stored as their 4 bytes, although most were short decimals; that is the largest remaining waste.

## Changed later

The first format had no checksums, since chunk files have one per page. A range decoded from parity has none, so wrong parity would have decoded silently. Each part now ends with a CRC32C that starts from its offset.
