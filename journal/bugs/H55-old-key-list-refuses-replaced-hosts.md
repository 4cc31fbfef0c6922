# H55: one voter with an old `listed_keys` made clients refuse healthy hosts

- **Found by** a model that tested the operator's procedures.
- **Symptom.** After the keys of 6 hosts had been replaced while the seventh was down, `view` failed with 6 healthy machines.
- **Cause.** That voter learnt the revoked names from others, but replacement keys only from its own file, and passed the names
  to clients. It came with the fix of S2.
- **Fix.** The voters' access reports include their replacement keys. A server takes them only while its access list is confirmed,
  so a revoked host cannot name its own. It gives clients the revoked names only after a majority has reported in that way.
  Revoked fingerprints are always given.
- **Test.** `test_scans_survive_old_key_list_on_one_voter`.
- **Cost.** Until then, usually for a second or two after the catalog serves, a coordinator asks the voters every second, and
  its clients accept a revoked machine's server key that was in no list. Servers refuse it throughout.

**Regression tests.**

- `tests/cluster/test_host_keys.py::test_scans_survive_old_key_list_on_one_voter`
