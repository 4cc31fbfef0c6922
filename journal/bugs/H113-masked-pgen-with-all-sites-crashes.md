# H113: a masked PGEN export with the sites of an unselected batch crashed

Status: fixed.

- **Found by** the [promise check](../promise-check.md), seed 22, in one of 3,101 reads. It then crashed in 200 of 200 repetitions.
- **Symptom.** `view -o FILE.pgen` ended with SIGSEGV under `--min-gq` or `--min-dp`, if `--all-sites` or a variant list added a batch without a selected sample.
- **Cause.** Such a batch reads no field. Without a mask that disabled the packing of GT in the scan; with one, the scan looked for its GT column.
- **Fix.** Such a batch disables that packing under a mask too.
- **Test.** `test_masked_pgen_has_the_sites_of_an_unselected_batch`.
