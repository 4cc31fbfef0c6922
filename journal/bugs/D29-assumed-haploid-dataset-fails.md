# D29: A dataset with assumed haploid cells fails without a change

- **Found by** the model that tested the part `values`.
- **How it shows.** After an unselected withdrawal, a chrX chunk of males raised `ConflictError`, and a new dataset was
  identical.
- **Cause.** The fix of D21 failed on any derived cell, although an assumed one has its sample's ploidy and not its row's.
- **Fix.** A derived GT counts like a stored one if all of its ploidies are known.
- **Test.** The regression test below.

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_assumed_haploid_dataset_is_readable`
