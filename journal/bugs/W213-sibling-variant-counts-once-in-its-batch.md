# W213: `score` counts two variants once in the batch where one is the other's sibling

Status: fixed.

- **Found by** a model that tested the fixes of W139 and W206.
- **Symptom.** With `rs1 A>G` in one batch, `rs2 A>T` in another, and weights of `rs1 A` and `rs2 T`, ALLELE_CT was 4 in the first batch and 2 in the second.
- **Cause.** In the second batch one row counts both variants, and its count was assigned.
- **Fix.** The count of a variant that a sibling's row carries is added to the row's own.
- **Cost.** None.

Tests:

- `tests/cluster/test_reference_weights.py::test_sibling_with_a_weight_of_its_own_counts_in_every_batch`
