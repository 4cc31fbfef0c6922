# D66: A split dataset fails on a biallelic record's long vector

Status: fixed.

- **Found by** a model that compared datasets with `read()`.
- **Symptom.** With `split_alleles`, a chunk raised `ConflictError` if a biallelic record had a longer vector than two alleles imply.
  `bcftools norm -m-` leaves such an AD if it has `Number=.`.
- **Cause.** The opening ignored the stored widths for split rows, but a biallelic record's cells are returned unchanged.
- **Fix.** It includes the stored widths of the biallelic records. After a withdrawal it takes those of the remaining cells.
- **Rejected.** The widths of all records: any multiallelic record would pad a split AD or PL.
- **Test.** `test_split_vector_of_unknown_number`.
- **Cost.** The opening of a split dataset visits each biallelic site's FORMAT keys. It reads nothing more.

**Regression tests.**

- `tests/python/test_dataset_equals_read.py::test_split_vector_of_unknown_number`
