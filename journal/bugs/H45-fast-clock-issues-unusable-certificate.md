# H45: One coordinator with a fast clock made `user renew` lock the user out

- **Found by** a model that tested the part `administration`.
- **Symptom.** The command replaced a working certificate by one that was not valid for 23 days.
- **Cause.** The certificate's dates came from one clock.
- **Fix.** A coordinator whose clock is over an hour from the voters' median (see S24) signs nothing, so `user add` and
  `user renew` go to another one.
- **Test.** `test_fast_clock_issues_usable_certificate`.
- **Limit.** `cluster renew` works without the cluster, and uses its own host's clock.
- **Cost.** None beyond that of S24.

**Regression tests.**

- `tests/fault/test_clock_faults.py::test_fast_clock_issues_usable_certificate`
