# W224: a renamed key gave missing values under its former name

Status: fixed.

- **Found by** a model that tested the third fix of [S77](S77-header-keeps-withdrawn-name.md), which caused it. No release has it.
- **Symptom.** A withdrawal renamed a key in one batch, while another kept it. An open dataset, and a later `--fields` or `--info` with that name, omitted the first batch's values without an error.
- **Cause.** A batch with the renamed key looked like one that never had it.
- **Fix.** As for `-f` (W221), a batch with a renamed key refuses a name that it does not define, unless the list has all of its new IDs of that kind, or the name is one that is never renamed.
  A dataset's plan lists the renamed keys of its opening, and a chunk fails with a conflict for a later one.
- **Cost.** That also refuses a key that only other batches ever defined.

**Regression tests.** With the fix reverted, both the dataset's half and the commands' half fail.

- `tests/python/test_renamed_keys.py::test_former_name_of_a_key_is_refused`
