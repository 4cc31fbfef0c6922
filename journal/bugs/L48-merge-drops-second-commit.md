# L48: a merge dropped a part with other content without a report

Status: fixed.

- **Found by** two models that reviewed the fixes of the merge. The second report had the ID L49.
- **Symptom.** Two histories finished one part of an ingest with different calls, and committed. The recovery exited with 0 with one of them,
  and warned only about an internal key.
- **Cause.** A part that both had written fell under the rule for any other key.
- **Fix.** Different content digests are a loss, which names the part and needs `--allow-incomplete`.
- **Limit.** Once that loss is accepted, maintenance deletes the other content's chunks.
- **Test.** `test_merge_keeps_second_commit_of_attempt`.

**Regression tests.**

- `tests/fault/test_merged_parts.py::test_merge_keeps_second_commit_of_attempt`
