# H77: Retired coordinators exhaust a client's descriptors

Status: fixed.

- **Found by** a model, from a lead on H52's fix.
- **Symptom.** With 200 retired addresses and `ulimit -n 64`, `view` and `freeze create` failed after 30 s. With 1,024 they succeeded.
- **Cause.** Each probe kept its socket for 4 s, so none was free when a live coordinator's turn came.
- **Fix.** A request's probes take at most an eighth of the hard limit. A further one ends the oldest, once that has had 250 ms.
- **Test.** `test_retired_coordinators_fit_descriptor_limit`.
- **Cost.** At a limit of 64, each retired address takes 31 ms instead of 10.

**Regression tests.**

- `tests/fault/test_retired_hosts.py::test_retired_coordinators_fit_descriptor_limit`
