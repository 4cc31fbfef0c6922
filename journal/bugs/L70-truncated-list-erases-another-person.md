# L70: a list that is cut from `T12` to `T1` erases T1

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** `withdraw --yes -S` erased T1 if no stored batch had T12. This was the remainder of L60.
- **Cause.** An unterminated name was compared only with the names of committed batches.
- **Fix.** With `--yes`, every unterminated last line is refused. Without it, the operator sees each name.
- **Cost.** A script must end its list with a newline.

Tests:

- `tests/cluster/test_withdrawal_lists.py::test_unterminated_list_withdraws_nobody`
