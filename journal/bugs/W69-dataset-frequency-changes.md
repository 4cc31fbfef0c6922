# W69: A dataset's AF changes after an unselected withdrawal

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** After the withdrawal of a batch's only male, AF on chrY went from 1 to NaN without an error.
- **Cause.** The assumption of reference needs a sample of known ploidy in the batch, and a withdrawal removes its sample's
  ploidy.
- **Fix.** The pinned snapshot has the ranges in which each batch has such a sample. A chunk of a contig on which they have
  changed raises `ConflictError`. Keeping the withdrawn sample's ploidy would have revealed its sex.
- **Test.** The regression test below.

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_frequency_is_stable`
