# The cost of the fixes since 727122b

`bench/command_speed.py` ran four times for each commit, alternately, on an idle 32-core AMD EPYC machine: 24 local machines
on a RAM disk, and 4 batches of 512 samples and 400,000 sites. A query's figure is the median of 15 commands. Each query's
records had the same digest in all 8 runs.

| Each run | 727122b | 1d0c5e0 | Ratio of the medians |
|---|---|---|---|
| Ingest, s | 8.02, 6.28, 6.61, 5.96 | 6.16, 6.87, 6.71, 6.80 | 1.05 |
| Gene, ms | 49.9, 52.6, 53.2, 50.3 | 50.2, 54.7, 51.5, 52.9 | 1.01 |
| Genome, ms | 39.1, 38.7, 41.4, 36.6 | 39.1, 40.7, 41.8, 42.2 | 1.06 |
| Lookup, ms | 32.7, 34.0, 33.0, 30.4 | 30.7, 32.5, 35.0, 34.0 | 1.01 |

All ranges overlap. The queries are short, have one user, and read new batches without withdrawals. So this says nothing of
uneven traffic, real disks, or the correction of earlier batches, whose costs are in the files of W13, W26 and W29.

## Most fixes

The same benchmark, three times for each commit, alternately:

| Each run | 727122b | ab40ec9 | Ratio of the medians |
|---|---|---|---|
| Ingest, s | 8.77, 6.64, 6.34 | 7.16, 6.74, 7.00 | 1.05 |
| Gene, ms | 56.8, 50.8, 50.5 | 52.2, 52.1, 51.1 | 1.03 |
| Genome, ms | 42.7, 39.2, 39.4 | 45.4, 44.8, 44.7 | 1.14 |
| Lookup, ms | 32.5, 32.2, 31.9 | 34.3, 34.7, 30.8 | 1.07 |

Only the genome's ranges do not overlap. Each commit's digests were the same in its three runs, but those of the gene and the genome
differ between the commits. In a generated batch of 512 samples and 3,705 records, only 3,281 AF values and 2 QUAL values differed,
such as 105370 against 105369.8: 727122b rounded floats ([W41](bugs/W41-floats-rounded-in-text.md)). The benchmark's own records were not compared.

## All fixes

| Each run | 727122b | ed5b519 | Ratio of the medians |
|---|---|---|---|
| Ingest, s | 10.92, 8.84, 8.11 | 9.16, 8.83, 8.54 | 1.00 |
| Gene, ms | 69.7, 70.3, 70.5 | 66.9, 70.5, 68.4 | 0.97 |
| Genome, ms | 55.3, 56.5, 53.0 | 54.8, 56.2, 55.7 | 1.01 |
| Lookup, ms | 46.0, 48.1, 40.9 | 42.4, 44.2, 44.0 | 0.96 |

All ranges overlap, and the digests behave as above. The host was busier: 727122b itself took about 1.4 times as long as before. So this does not
refute the genome's 1.14.
