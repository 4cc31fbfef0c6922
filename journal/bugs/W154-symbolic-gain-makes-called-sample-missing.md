# W154: two `<DUP>` with different ENDs each get twice their AF

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs.
- **Symptom.** Each of two batches has one carrier, and both rows have AF 0.5 for 0.25.
- **Cause.** A carrier of what may be the same event is missing, and AF stayed defined.
- **Fix.** Those samples are omitted as in [W111](W111-common-snp-inflates-frequency-of-deletion.md), so AF is undefined.
- **Cost.** A bound of AF inside the range fails.

Tests:

- `tests/cluster/test_frequency_bias.py::test_two_estimates_of_a_duplication_have_no_frequency`
