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

## Faster streams

zstd was a tenth of a one-sample `view`. In a byte plane the values are independent draws, so its
matches are accidents, which cost both time and size. Bits and ns per byte, for 4,096 geometric
values:

| Share of zeros | Level 3 | `minMatch` 7 | No matches |
|---|---|---|---|
| 0.95 | 0.75, 1.52 | 0.75, 1.45 | 1.10, 0.80 |
| 0.5 | 2.85, 2.42 | 2.49, 1.45 | 2.06, 0.76 |
| 0.15 | 4.39, 1.59 | 4.19, 0.91 | 4.19, 0.84 |
| 0.02 | 7.23, 1.41 | 7.23, 1.41 | 7.23, 1.46 |

The encoder now tries frames without matches, and lists the exceptions of a nearly constant column,
where Huffman's bit per value is too much. Together they took the generated file from 9.22 to 8.71
bytes per site, and 1000 Genomes from 15.02 to 14.23. With temporaries in the codec's scratch
memory, decoding went from 83 to 67 ns in one pair of runs; other runs on the loaded machine varied
by 2×, so the three changes were not separated.

A Huffman decoder or a SIMD code of our own would save an estimated 4 to 6 ns per site, and was not
built. I suspected that the hypervisor disabled speculative store bypass, because copying a
dictionary value took 2 to 4 ns; the same loop alone takes 0.7 ns.

New batches have [format 2](site-chunk-2.md).
