# S61: a mask reveals a FORMAT key that a withdrawal removed

Status: fixed.

- **Symptom.** Of `GT:GQ 0/1:50 0/1:.`, the first sample is withdrawn, and `view` shows `GT 0/1`. `--min-gq` masked that call, but
  failed on a record that never had GQ. So a reader learned that the record had the key, though not its value. That needs a record in
  which a remaining sample has a call, and none has a value.
- **Cause.** [W96](W96-mask-drops-records-without-field.md) counted a removed key as present, so that a withdrawal changed no answer.
- **No fix keeps every answer.** That record and `GT 0/1 0/1` have different answers before the withdrawal, and must have the same
  one after it. So one of the two changes.

  | Option | Effect |
  |---|---|
  | A removed key is absent (chosen) | The answers are those of the batch's export. A freeze's query can fail after a withdrawal, and `keep` stops masking the call. `--absent-mask-field mask` gives the former answer |
  | In a batch with a withdrawal, an absent key is present | W96 again: calls of records that never had GQ are dropped with exit code 0 |
  | A missing value equals an absent key in every batch | Every `0/1:.` fails the default query, or W96 again |

- **Fix.** Tiles keep the field, and nodes do not read the site chunk for a task. So the scan of the sites, which precedes every task,
  records the removed fields in `RemovedFields`, with one bit per site. It takes them from the erasure's marks, or until then from Usage
  tasks, now also for the mask's fields that it does not read. `TaskExecutor` adds the bits to each task, and `flag_masked_samples`
  skips these fields. A list of site indexes was written first, but 64 tasks of 65,536 sites could have reached the limit of a request.
- **Derived chunks** are built from tiles alone, and have these calls as masked. So counts chunks and sparse chunks are not read for a
  site group with a removed field, which was not timed. A PGEN export packs such a slab again with the record's other rule, and
  until the erasure decodes whole cells. Doing the latter always failed `test_withdrawal_and_lost_chunks_change_no_answer`.
  `--absent-mask-field mask`, and a batch without a withdrawal, take the former paths.
- **Datasets.** A masked dataset keeps the FORMAT keys of its snapshot, as one with vector fields does. Otherwise a later withdrawal
  would change its answer between two chunks.
- **Tests.** `tests/cluster/test_withdrawn_mask_fields.py` compares all interfaces with a batch that never had the sample, before and
  after the erasure. `test_mask_does_not_reveal_the_field_of_a_withdrawn_sample` replaces
  `test_withdrawal_of_the_only_value_changes_no_other_call`, which required the leak. The tests fail if the handling is disabled in any one
  of counts chunks, sparse calls, packed GT, evidence from two site groups, or the probe for RGQ. In one manual run, backups from before
  and after the erasure gave the same answers once restored and erased.
- **Independent check.** A second model compared 1,200 random masked queries of the CLI and Python with a cluster that never had the
  samples: with an erasure pending, after it, and with 3 machines down. Each of the 6 stores had a freeze, two successive withdrawals from
  two batches, and END or LEN blocks; 94cd9eca had ingested 3 of them and erased the first withdrawal. All 3,600 outcomes were equal,
  including the 136 refused queries, whose errors name `--absent-mask-field`. The replaced test's answers, AC=0 and AN=0 for all samples and
  for one, before and after the erasure, are still required under `--absent-mask-field mask`.
