# W165: `--unlisted missing` counts the untested alleles of a 0.1.0 batch as reference

Status: fixed.

- **Found by** a model that tested upgrades.
- **Symptom.** An array that tested `A>G` is `0/0` for `A>T`: AN is 200 for 2.
- **Cause.** Only a stored declaration made a batch a fixed site list, and 0.1.0 stored none.
- **Fix.** For such a batch, the query's `--unlisted missing` is the declaration.
- **Cost.** Under that option, a sequenced batch of 0.1.0 derives nothing from its variant records either.

Tests:

- `tests/cluster/test_stored_declarations.py::test_locus_and_fixed_site_list_of_the_first_release`
