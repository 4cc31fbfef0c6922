# W80: A translocation's END on CHR2 is taken for the end of its allele

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** With `<TRA>` at 100 and `CHR2=chr2;END=90000`, its carrier was missing at an unlisted site at 5000,
  and a batch that was callable up to 60000 was missing in its row. AF was defined in both.
- **Cause.** Absent cells used the record's span.
- **Fix.** `has_partner_end` limits such a record to its REF in `AbsenceResolver`. That also corrects stored batches.
- **Tests.** `test_partner_position_is_no_allele_end`, seen to fail without the fix.
- **Not changed.** Regions still find the record up to END, as documented.

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_partner_position_is_no_allele_end`
