# W88: `count` and `view` print different digits of one AF

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** For 7/71, `count` printed 0.0985915 and `view --split-alleles` 0.0985916, although docs/reference/count.md promises the same values.
- **Cause.** `count` rounded the double. `view`, like htslib, rounds it to a Float first, and rounds ties up.
- **Fix.** `count` uses the function of `view`. Changing `view` instead would make its text differ from its BCF.
- **Test.** `test_count_prints_the_frequency_of_view` in `tests/cluster/test_float_text.py`, seen to fail without the fix.
- **Changed tests.** `masked_cohort.py` and `test_respelled_batches.py` expected the rounded double. They still compare exact text, now that
  of `format_frequency`.
- **Cost.** The sixth digit of some AF values of `count` changes by 1.
