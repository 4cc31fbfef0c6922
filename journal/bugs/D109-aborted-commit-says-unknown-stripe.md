# D109: a commit that lost to an abort said only "unknown stripe"

Status: fixed.

- **Found by** the promise check.
- **Symptom.** `ingest --commit` beside `--abort` failed, rightly, but named no cause.
- **Cause.** After another batch's commit, it reads the sites of its parts, whose stripes the abort had deleted.
- **Fix.** It already asks for the attempt after a failure, and now reports that answer too.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_aborted_commits.py::test_commit_names_the_abort_at_each_step`
