# D24: `listed_keys` is not read again after a failed read

- **Found by** the model that tested the part `procedures`.
- **How it shows.** A file whose `chown` followed its copy by 3 s was ignored until it was touched.
- **Cause.** Its modification time was stored before the read.
- **Fix.** A failed read is repeated at each check, and logged once for each modification time.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_host_keys.py::test_unreadable_key_list_is_reloaded`
