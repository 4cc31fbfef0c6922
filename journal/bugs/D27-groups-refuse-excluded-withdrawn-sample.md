# D27: `--groups` refuses an excluded, withdrawn sample

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** `count --groups FILE -s ^X` failed once X was withdrawn, unlike `count -s ^X`.
- **Cause.** The grouped selection had its own check of the excluded names.
- **Fix.** It asks the coordinator for the check that every other exclusion gets.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_groups_accept_excluded_withdrawn_sample`
