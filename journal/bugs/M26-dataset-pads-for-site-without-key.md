# M26: A dataset pads PL to billions of values for a site without PL

Status: fixed.

- **Found by** a model that tested the clients, as an `OutOfMemoryError` for 12 TB.
- **Symptom.** One sample had PL at a biallelic site, and only a tetraploid GT at a site with 1,000 alleles. `read()` gave `call_PL` 3 values
  per cell, and the dataset 4,294,967,295. Computing its two cells was stopped at 27 GB.
- **Cause.** `index_rows` bounds a Number=G vector by the greatest allele count and ploidy of all rows.
- **Fix.** If that bound exceeds 65,536 values, it reads the key's cells and takes their width, as `read()` does.
- **Rejected.** Measuring every width would read all of PL at each opening, so a lower bound remains as documented padding. A bound from only the
  records that have the key would depend on withdrawn cells, and miss merged rows.
- **Test.** `test_site_without_a_key_does_not_inflate_it` in `tests/python/test_dataset_shapes.py`, seen to fail without the fix.
- **Cost.** Opening a dataset with over 361 diploid alleles in a row reads its Number=G keys once.
