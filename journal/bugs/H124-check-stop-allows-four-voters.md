# H124: `check-stop` allows 4 voters while there are 8

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** During a voter's replacement, `check-stop` allowed 4 voters. Their stop left 3 of 7.
- **Cause.** It required 4 remaining voters also between the promotion and the removal, when the quorum is 5.
- **Fix.** `check-stop` and `rack_margin` require a majority of the present voters. 5 of 8 are still 4 of 7 after any removal.

**Regression tests.**

- `RecordSetStatus.EightVotersNeedFive`
