# L1: Empty arguments of Python's methods erased data

- **Found by** the model that tested the part `clients`.
- **How it showed.** `withdraw([], batch="b")` erased the batch, `withdraw([], keep_info="none")` the hidden keys of every
  batch, and `keep_info=""` all hidden keys. `export` overwrote its own `samples_file`, and `freeze=""` listed all batches.
- **Cause.** The checks were in `src/cli`, and client.py turned an empty value into an absent one.
- **Fix.** `Withdrawal` has optional members, and `withdraw_data` refuses an empty one for every interface. Erasing all hidden
  keys is a separate member, which only the word `none` sets. `check_output_path` moved to `src/query`, and the listings pass
  through `resolve_selection`.
- **Review.** A second model found that `confirm="no"` erased; it is now refused. It also noted that
  `withdraw $UNSET --keep-info CSQ --yes` decides for every pending batch. That stays: the program receives the documented
  command for that decision, and `"$UNSET"` in quotes is refused.
- **Tests.** The regression tests below, and `tests/python/test_destructive_calls.py`.
- **Cost.** `keep_info=[]`, which the docstring offered, is now an error: a computed list that happens to be empty must not
  erase every key. `test_ingest_freeze_genes_and_withdraw` passes `"none"` instead.

A model that tested the fix found that `ingest(position_fields="")` still stored a batch without any position-major
field. `complete_options` now refuses an empty list (`tests/python/test_ingest_arguments.py`).

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_arguments_are_checked`
- `tests/python/test_command_line_parity.py::test_empty_sample_list_withdraws_nothing`
