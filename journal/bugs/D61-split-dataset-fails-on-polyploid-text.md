# D61: A split or merged dataset fails on a polyploid's vector of strings

Status: fixed.

- **Found by** a model that compared datasets with `read()`.
- **Symptom.** `open_dataset(split_alleles=True)` raised `ConflictError` ("value_count=10, expected 6") for a triploid's String key of
  Number=G. So did `merge_alleles`, and `split_alleles` for Number=LG.
- **Cause.** The opening scan measures vectors of strings in their cells. It left out GT, and so remapped them as haploid or diploid.
- **Fix.** It reads GT if the dataset has GT and remaps a vector of strings with a value per genotype, local or not.
- **Rejected.** Reading GT beside every vector of strings would slow openings that need no ploidy.
- **Tests.** `test_split_polyploid_text`, and `test_string_vectors_of_a_triploid_match_read` in
  `tests/python/test_dataset_shapes.py`, seen to fail without the fix.
- **Cost.** Only such a dataset reads GT once more, at its opening.

**Regression tests.**

- `tests/python/test_dataset_equals_read.py::test_split_polyploid_text`
