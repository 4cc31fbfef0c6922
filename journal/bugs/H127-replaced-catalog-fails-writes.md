# H127: replaced voters made the new catalog refuse writes

Status: fixed.

- **Found by** a model that tested the catalog under faults.
- **Symptom.** Withdrawals failed at random with "request_id=... has expired".
- **Cause.** A replaced voter answered `GetRevisionRequest` with its own epoch, and refused requests of the new one for good.
- **Fix.** The request log checks the epoch lease before it returns a revision or a final error.
- **Cost.** None while the lease is valid.

**Regression tests.**

- `tests/fault/test_replaced_catalogs.py::test_replaced_voters_answer_nothing`
