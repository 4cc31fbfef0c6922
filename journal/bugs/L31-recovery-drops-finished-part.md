# L31: a recovery dropped a finished part without `--allow-incomplete`

**Found by** a model that checked a record of requests under faults.

**Symptom.** etcd was lost, one disk was empty, and 3 machines started late or were hidden from the recovering voter. The recovery
exited with 0 and a warning. With all machines back, the part was gone, and another recovery found the catalog current.

**Cause.** `recover_parts` made a warning of a stripe with too few chunks, where that of a batch stops the recovery.
`restore_annotation` did the same for missing content.

**Fix.** Both are losses, which need `--allow-incomplete`. The accepted loss is stored in `absent_sequences`, so that it stops no
later recovery. If no part of a batch is restored, the plan's event is listed instead of the parts', which may then still return.

**Tests.** The regression test below, also with `--late`; `test_lost_part_needs_consent_once_and_a_lost_batch_keeps_its_withdrawn_names`.
`test_part_that_a_recovery_left_out_stays_out` demanded the former behavior. It now requires the refusal first, and then makes
its former assertions with the option. The annotation's case has no test of its own; it shares `omit_event` with the batches.

**Cost.** A part that is really lost needs the option once, also if a recovery of an earlier release had already dropped it.

**Regression tests.**

- `tests/fault/test_recovery_durability.py::test_finished_part_is_restored`
