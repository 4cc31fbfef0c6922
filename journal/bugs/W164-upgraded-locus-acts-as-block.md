# W164: a repeat locus in a batch of 0.1.0 acts as a block

Status: fixed.

- **Found by** a model that tested upgrades.
- **Symptom.** A deletion that crosses the locus's end has AF 0.5 for 0.005.
- **Cause.** `BatchRules::is_reference_block()` recognized a locus only by the manifest's flag, although the query had just probed
  the records for it.
- **Fix.** It uses the probed flag too.
- **Cost.** None.

Tests:

- `tests/cluster/test_stored_declarations.py::test_locus_and_fixed_site_list_of_the_first_release`
