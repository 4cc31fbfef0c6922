# S82: An old grant returned an INFO key that was hidden again

Status: fixed.

- **Found by** a model that tested the part `access`.
- **Symptom.** A grant from between `withdraw --keep-info NOTE A` and its erasure, sent with `is_grant_renewed`, read NOTE after `withdraw B`, or after a
  later decision had erased the key.
- **Cause.** The node took masked counts to mean that every key was hidden, and compared only the numbers of withdrawn samples.
- **Fix.** A grant says whether it leaves an optional key visible, and how many keys were erased. Such a grant reads no site chunk, and no parity over one,
  once either number has changed.
- **Cost.** Two new fields in a grant, and one in the access list. A scan whose grant is refused fetches a new one.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_renewed_grant_returns_no_key_that_is_hidden_again`
