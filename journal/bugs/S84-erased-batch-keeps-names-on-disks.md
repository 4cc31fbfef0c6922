# S84: erased batch keeps names on disks

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** It also stays in the commit records when the erasure is complete (the rest of S59).
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Script, entry:** `erased_batch_keeps_names_on_disks.py`; C18
- **Result:** With `is_complete`, a withdrawn batch's sample name is in 7 commit records and in etcd's log (WDR7)
- **Runs:** 2 of 2
- **Right behavior:** Remove the manifest from the records

**Test,** which runs `tests/reproducers/known/erased_batch_keeps_names_on_disks.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
