# W84: `count` of one batch takes a translocation's END for its end

Status: fixed.

- **Found by** a model that tested the fix of W80.
- **How it showed.** Inside a LEN block of the carrier, `count` had AF=0.5, and `--split-alleles` 0.25.
- **Cause.** A scan of one batch did not read CHR2.
- **Fix.** It reads the allele keys whenever it derives cells.
- **Test.** `test_count_ignores_partner_position`, seen to fail without the fix.

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_count_ignores_partner_position`
