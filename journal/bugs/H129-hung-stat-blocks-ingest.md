# H129: hung stat blocks ingest

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** One machine whose `stat` hangs blocks an ingest.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Script, entry:** `hung_stat_blocks_ingest.py`; H104
- **Trigger and result:** `stat` and `statvfs` hang on 1 of 10 machines. An ingest prints nothing and has not ended after 90 s, although `status` lists the machine as down. Beside a paused machine it takes 14 s. With only `statvfs` hung on an empty store, it succeeded
- **Runs:** 3 of 3
- **Cause; right behavior:** The disk watchdog does not time these calls (`get_available_bytes`, `check_path`), so a write stays open; inferred. Time them too

**Test,** which runs `tests/reproducers/known/hung_stat_blocks_ingest.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
