# H65: `ingest --commit` failed if a dead machine's repair took over 120 s

- **Found by** a model that tested the part `record`.
- **Symptom.** With slow disks and one of 7 machines killed, the commit exited with 1 after 120 s.
- **Cause.** A commit waits for the repair of its primaries, under a timeout that did not depend on the repair. The end of a part and
  of a whole ingest had the same fault: their timeout grows with the ingest's duration only.
- **Fix.** All three use `call_until_repaired`. After each timeout it reads the cluster's status, and waits again if a chunk has been
  repaired since, or if chunks are missing and transfers run without a new failure.
- **Tests.** The regression test below, whose commit now succeeds after 492 s; `RepairMonitorTest`. That is close to the harness's limit of 600 s per command,
  so the project's copy of the script has 40 samples instead of 100. Its commit took 220 s.
- **Cost.** The totals cover all batches, so a commit that cannot succeed fails only when the other repairs have ended, or one timeout later.
  Without any coordinator it fails 15 s later than before.
- **Not built.** No timeout: a part that has lost 4 machines would wait forever. A timeout by the batch's size: it would need the disks' speed.

**Regression tests.**

- `tests/fault/test_commit_availability.py::test_commit_outlasts_long_repair`
