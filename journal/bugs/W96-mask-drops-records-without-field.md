# W96: a mask removes every call of a batch or record that lacks its field

Status: fixed.

- **Symptom.** `calls --min-gq 20` omitted all carriers of a batch without GQ, with exit code 0. GATK's monomorphic records,
  which have RGQ, lost their reference calls, so AF was too high.
- **Cause.** An absent field counted as a missing value.
- **Fix.** Each minimum has three fields (`kMaskRules`). A record with none of them fails the query if a selected sample has a
  call in it, unless `--absent-mask-field` decides. Nodes know no positions, so they skip the rule, and the client raises the
  error from the site's FORMAT and the returned tally.
- **Options.** Failing on every such record would refuse the `GT ./.` records that callers write for no coverage. The sum of AD
  is not used for DP, because it omits uninformative reads. A key that a withdrawal removed from a record counts as present;
  otherwise a withdrawal would make a freeze's query fail, and nodes and clients would disagree under `keep`. So a mask can
  show that a withdrawn sample had some value there, which the stored FORMAT shows too.
- **Cost.** Where GQ has a position-major copy and a defined RGQ has none, the sites are read once more to find out whether RGQ
  is used. That case was not timed. On 15 million masked calls and a saturated machine, three alternating runs took
  these milliseconds of CPU, against 94cd9eca's: `count` 139, 148, 143 (176, 160, 141), with its nodes; the client of `view -Ou`
  226, 201, 312 (167, 211, 221).
- **Test.** `tests/cluster/test_absent_mask_fields.py`.
- **A second model** tried masks in the CLI, Python and Dask. If no batch defined the field, the error had no position; that check is
  gone, so the first record with a call raises it. Shard digests covered `--absent-mask-field` but not the masks, `--unlisted`, `-f` or
  `--max-af`, and now do. Since [S61](S61-mask-reveals-withdrawn-format-key.md), a removed key counts as absent.
