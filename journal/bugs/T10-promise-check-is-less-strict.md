# T10: the promise check was less strict than that of 0.2.0

Status: fixed.

- **Found by** a model that compared the checker with its history.
- **Symptom.** `make check-promises` failed with seed 90417, and the checker accepted five kinds of answer that it had refused.

| Exemption | Cause | Fix |
|---|---|---|
| An error could name any row with an undefined AF | The system: the block that failed first ended the scan | A refusal of a row waits for the blocks before it. The checker requires the first row |
| A mask's error could name any overlapping record without the field | The checker | The model must need a call of that record |
| 7 machines never had one down until its repair | The checker dropped the fault with its `wait` | The fault is back. The chunks must be rebuilt, and `wait` must fail, since 3 more losses would stop the catalog |
| chrY's ploidy, and the order of `calls` | The system | Earlier fixes had removed both exemptions |
| A round beside a drain stops only what `check-stop` allows | [H133](H133-commit-waits-without-enough-machines.md) | The record must show an open ingest from before the drain. A final fault always stops 3 machines beside a drained one and an earlier part. Only that part's commit may be refused, within 90 s |

With seed 90417 the checker also took a correct refusal of a PGEN for a violation, because an unrelated warning named `--absent-mask-field`.
The same warning could make its self-test alter the wrong read, and then fail.

The model also required a mask's refusal from `calls` for a record that only makes samples non-carriers of another row. Without a bound, `calls` does not use it.

| Run | Result |
|---|---|
| Seed 90417, 14 machines, 3,206 reads | No violation. With 3 stopped beside a drained one, the commit was refused after 6 s and succeeded later. The self-test passed on that record once corrected |
| Seed 7, 7 machines, 200 s | Two machines were down until their repair. One violation, which was that error of the model |

- **Cost.** A refused query first finishes, and writes, the blocks before the refused one. Other errors still end it at once.

**Regression tests.**

- `tests/cluster/test_allele_frequency.py::test_refusal_names_the_first_row_with_an_undefined_frequency`
- `tests/docs/test_suite_strictness.py::test_promise_check_has_the_same_faults_on_seven_machines`
