# W72: A withdrawal undoes the fix of W68 for an earlier batch

- **Found by** the model that tested the part `values`.
- **How it shows.** After one withdrawal, AF on another contig went from 0.005 to 0.5.
- **Cause.** The correction of the stored flag needs INFO keys such as RU, which a withdrawal hid.
- **Fix.** They describe the locus and depend on no sample, so they stay, as RUS does. A batch from which an earlier
  `--keep-info` has erased them must be ingested again.
- **Privacy.** RU, REPID, TRID, MOTIF, MOTIFS, PERIOD, REFLEN and CNVLEN say no more than the site list, which remains after a withdrawal.
- **Test.** The regression test below, on a store of 727122b.

**Regression tests.**

- `tests/cluster/test_format_2_batches.py::test_withdrawal_keeps_repeat_locus`
