# D57: during a pending erasure, a split dataset failed on a triploid PL

Status: fixed.

- **Found by** a model, on real processes.
- **Symptom.** `open_dataset(split_alleles=True)` raised "cannot remap FORMAT/PL" for a triploid call, while another selected batch
  with PL awaited an erasure. `read()` of the same query succeeded.
- **Cause.** `index_rows` reads the fields whose stored width may reveal a withdrawn sample. It read PL without GT, and the remapping
  then accepts only haploid and diploid vectors.
- **Fix.** That scan also reads GT if the rows are split or merged and the view has GT.
- **Test.** `test_polyploid_dataset_opens`.
- **Cost.** Opening such a dataset reads GT in addition to those fields.

**Regression tests.**

- `tests/python/test_dataset_before_erasure.py::test_polyploid_dataset_opens`
