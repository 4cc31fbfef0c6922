# H128: slow write errors fail an ingest

Status: fixed.

- **Found by** a model that tested the part `storage`.
- **Symptom.** Each write to the 8 disks of one machine failed after 7 s. An ingest tried one disk after another, and exited with 1 after 40 s beside 8 healthy machines.
- **Cause.** Only a retryable error excluded the whole machine, and the deadline was renewed only for each new machine.
- **Fix.** A write that fails after over 500 ms excludes its machine too, whatever the error. The deadline is also renewed for a fourth machine, at which a whole rack is excluded.
- **Cost.** One such failure keeps the ingest off the machine's healthy disks for 60 s, unless a stripe needs them.
- **Remainder,** found by a later model. The same fault failed every `withdraw` and `freeze create`, since a record's copies also tried one disk after another. Once a record has its
  quorum, it now skips a machine that has failed in a slow round, and the leader's audit adds the copy later. Each event still waits for one such failure: a withdrawal took 7.4 s.

**Regression tests.**

- `tests/fault/test_degraded_disks.py::test_ingest_tries_one_disk_of_a_machine_whose_writes_fail_slowly`
- `tests/fault/test_degraded_disks.py::test_commands_succeed_beside_a_machine_whose_writes_fail_slowly`
