# W223: a distant spelling gave each sample of a batch the first one's call

Status: fixed.

- **Found by** a model that tested the fix of [W152](W152-shifted-indel-carrier-is-reference.md), with random repeats. No release had it.
- **Symptom.** In the row of a deletion of over 200 bases, beside a batch with a distant spelling of it, a no-call and a carrier of an overlapping allele were `0/0`.
  If the first sample was missing, so was the whole batch, with a defined AF of 0.5 for 0.125.
- **Cause.** Such a row's calls are already final when the distant carriers are removed. `derive_calls()` reused a result for each sample of the same ploidy, which is
  right only for complete assumed calls.
- **Fix.** It reuses a result only for an equal assumed call.

Tests:

- `tests/cluster/test_allele_spellings.py::test_distant_spelling_keeps_each_call_of_a_long_row`
