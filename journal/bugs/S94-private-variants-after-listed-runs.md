# S94: private variants keep their rows after the last listed run of an earlier batch

Status: open. It needs a batch of a version before 0.4.0, without `--unlisted`, that has over 262,144 runs of records without a carrier.

- **Found by** a model that tested the fix of [S58](S58-withdrawal-reveals-private-variants.md).
- **Symptom.** Of 35,000 private variants that alternated with records without a carrier, 18,616 kept their rows, and `withdraw` gave no warning.
- **Cause.** Such a batch has no carrier marks, so its first withdrawal lists the records without a carrier in the `BatchRecord`. The list had at most 32,768 runs, and
  its last run then covered the rest of the batch, whatever its declaration.
- **Fixed so far.** The list has up to 262,144 runs, and the lists of one command about 8 million. The later records follow the rule of an absent list, with a warning: under `--unlisted reference`
  none without a remaining carrier forms a row, so nothing leaks. Without a declaration they all keep their rows, which is what remains.
- **Review.** A model found that the batches after a command's 8 million runs got a list of one run, and leaked for good. Such a command is now refused before it withdraws anything. The
  tester's script checked that with 44 batches, and `tests/unit/operations/carrierless_lists_test.cc` does with generated lists.
- **Options.**

  | Option | Why not |
  |---|---|
  | Hide the later records of an undeclared batch too | So many records without a carrier suggest a fixed site list, whose other samples would lose their monomorphic sites for good |
  | A compressed bitmap | By its entropy it is only 2 to 4 times as small at densities of 5 to 50%, so a limit remains. Not built |
  | No limit | Each event of the batch has two copies of the list, within etcd's request limit, and a failed request would prevent the withdrawal |
  | Write the marks into the site chunks before the withdrawal | This would end it, but the withdrawal would wait for a rewrite of the batch. Not built |

- **Cost.** A full list has 512 KiB or more, in the batch's record, its events and the description that each client loads.

**Regression tests.**

- `tests/cluster/test_carrierless_runs.py::test_private_variants_between_many_runs_form_no_row`
- `tests/cluster/test_carrierless_runs.py::test_private_variants_after_the_last_listed_run_form_no_row`
