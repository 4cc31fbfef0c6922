# D4: `open_dataset` cannot be computed in four cases that `read` handles

**Found by** the model that tested the part clients.

**How it showed.** `ConflictError` on an unchanged store: for LAD or a triploid PL with `split_alleles`, for AC with Number=., and for
a key whose array is renamed because of another key.

**Cause.** A chunk read each key without those that its remapping or its name depends on, and computed keys had no extent.

**Fix.** A vector field of split or merged rows is read with GT and the local alleles, and a renamed key with the keys that can affect its
name. AC and AF get a value per ALT allele. The tester's further case, a Number=G vector of the wrong length, was not run.

**Test.** The regression tests below. **Cost.** Such chunks read more fields.

**Further cases,** found by the model that tested headers. Two are fixed: split LGT was read without
its local alleles, and a renamed key was read with all other keys, even those that a withdrawal had hidden. Two more gave other values than `read`:

- Where the header defines LGT but no GT, a chunk named GT, which converts LGT and computes AC and AF for every record. It now names
  GT only if the dataset has it, and otherwise reads all fields for those arrays.
- Where one batch has DS without GT, a missing call was diploid only if the query returned DS. The stored FORMAT now decides.

`test_dataset_equals_read_whatever_gives_the_calls` compares the two in 90 queries.

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_kept_renamed_key_is_readable`
- `tests/python/test_dataset_equals_read.py::test_dataset_succeeds_where_read_does`
- `tests/python/test_dataset_equals_read.py::test_local_genotype_counts`
- `tests/python/test_dataset_equals_read.py::test_split_local_genotypes`
- `tests/python/test_dataset_equals_read.py::test_ploidy_beside_dosages`
