# D108: a refused `user add` left its output directory

Status: fixed.

- **Found by** a model that ran 400 servers.
- **Symptom.** After a refusal, the directory that the command had created stayed, empty.
- **Cause.** Only the key was removed.
- **Fix.** So are the directory and its parents, if the command created them; the first fix left the parents. After a timeout both stay: the user may exist, and only the same key makes a second run succeed.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_command_line.py::test_refused_user_leaves_no_new_directory`
