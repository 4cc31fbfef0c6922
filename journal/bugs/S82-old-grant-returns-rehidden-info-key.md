# S82: An old grant returned an INFO key that was hidden again

Status: fixed.

- **Found by** a model that tested the part `access`.
- **Symptom.** A grant from between `withdraw --keep-info NOTE A` and its erasure, sent with `is_grant_renewed`, read NOTE after `withdraw B`, or after a
  later decision had erased the key.
- **Cause.** The node took masked counts to mean that every key was hidden, and compared only the numbers of withdrawn samples.
- **Fix.** A grant says whether it leaves an optional key visible, and how many keys were erased. Once either number has changed, such a grant reads no page of a site chunk
  or of parity over one, and runs no task that returns those keys ([H159](H159-kept-info-series-stalls-scan.md)).
- **Cost.** Two new fields in a grant, and one in the access list. A scan whose grant is refused fetches a new one.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_renewed_grant_returns_no_key_that_is_hidden_again`
