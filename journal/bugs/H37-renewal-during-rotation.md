# H37: `user renew` or `user add` during a root rotation gave files that could not scan

- **Found by** a model that tested the part `access`.
- **Symptom.** With 2 of 7 hosts updated, `view` failed with "certificate verify failed".
- **Cause.** The user's `ca.crt` got only the serving coordinator's current root, which the other hosts' certificates do
  not lead to.
- **Fix.** A coordinator with former roots asks all servers for their current one, and adds those that are still in use.
  Once all hosts have their files, a renewal writes the new root alone, as before.
- **Test.** `test_renewal_during_rotation_can_scan`.
- **Cost.** Until `--finish`, each of these commands calls every server, and waits up to 1 s for a silent one.
- **Options.** Always writing all roots would leave clients trusting a root that was replaced because it was exposed.
  Not built.
- **Review.** Another model found two bugs. The first version asked the servers inside the transaction, so with one silent node
  34 of 60 concurrent renewals failed (`test_renewal_succeeds_beside_silent_node`). Callers now share one round
  before their queue. A second renewal through a host without its new files kept the new certificate and wrote only the former
  root (`test_second_renewal_keeps_new_root`). That host now signs under its own root, which `user list` then shows.

**Regression tests.**

- `tests/cluster/test_certificate_renewal.py::test_renewal_during_rotation_can_scan`
- `tests/cluster/test_certificate_renewal.py::test_second_renewal_keeps_new_root`
- `tests/cluster/test_certificate_renewal.py::test_renewal_succeeds_beside_silent_node`
