# H82: a voter that reached no other voter refused a recovery

Status: fixed.

- **Found by** a model that tested the fix of [H64](H64-partitioned-voter-refuses-recovery.md).
- **Symptom.** All 10 machines ran, and the client's first voter reached only the 3 standbys. `recover-catalog` failed and advised
  `--allow-incomplete`. With that option it replaced a current catalog.
- **Cause.** It took a voter's silence for "reaches no more nodes". With the option, it compared only after it had fenced the catalog.
- **Fix.** Up to 10 other coordinators, standbys too, relay the question to the silent voters. With the option, a coordinator that lacks more than
  3 machines also compares before the fence.
- **Options.** The standbys' own counts say nothing, because they get no heartbeats while the nodes reach a voter. For that reason, requiring 4 answers
  above 0 would turn the refusal after a real loss of 4 voters into a timeout.
- **Test.** `test_recovery_beside_voter_without_peers`, also with `--current --allow-incomplete`.
- **Cost.** While a voter is silent, a refusal or a step with `--allow-incomplete` takes one more round of requests, of at most 30 s.

**Regression tests.**

- `tests/fault/test_recovery_availability.py::test_recovery_beside_voter_without_peers`
