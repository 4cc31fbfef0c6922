# D59: An output overwrites the list that the command reads from stdin

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** `view -S - -o o.pgen < o.psam` replaced `o.psam`, although `-S o.psam` is refused.
- **Cause.** `check_output_path` skipped the path `-`.
- **Fix.** It compares the output with `/dev/stdin` for `-S -`, `-R -` and `--groups -`. The source of a pipe cannot be known.
- **Test.** `test_output_keeps_a_list_that_is_read_from_stdin` in `tests/cluster/test_command_line.py`, seen to fail without the fix.
- **Cost.** None.
