# S76: `withdraw -S -` exits with 0 for half of a list whose producer failed

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** A producer died after 2 of 4 lines, and two listed samples stayed readable.
- **Cause.** Only `ingest` refused a pipe.
- **Fix.** With `--yes`, `withdraw` refuses a pipe by the same check, `is_stream_path()`. Stdin may still be a file.
- **Cost.** A script must write the list to a file first.

Tests:

- `tests/cluster/test_withdrawal_lists.py::test_pipe_withdraws_nobody`
