# H68: Voters with replaced keys were removed when they missed a restart

- **Found by** a model that reviewed the fix of S18.
- **Symptom.** 3 hosts with replaced keys were late at a restart, and the catalog shrank to 4 voters. 2 machines that were down then stopped it.
- **Cause.** A member that had sent no probe was judged by its machine's name, which stays revoked for good.
- **Fix.** The name counts only while the machine has no unrevoked replacement key. A member that has sent a probe is still judged by that probe's key.
- **Test.** `test_voters_with_replaced_keys_remain`.
- **Cost.** A silent member whose keys are replaced before its removal is treated as any other failed voter by a coordinator that it has not probed.

**Regression tests.**

- `tests/fault/test_revoked_voters.py::test_voters_with_replaced_keys_remain`
