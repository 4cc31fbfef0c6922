# D2: `--freeze --gene` fails once a later batch declares another contig

**Found by** the model that tested the part access.

**How it showed.** `--gene SHOX` failed with `unknown contig "chrY"`.

**Cause.** Genes, and contig names in regions, were resolved in the whole store, and then checked against the freeze.

**Fix.** Both requests name the freeze.

**Test.** The regression test below. **Cost.** None.

**Regression tests.**

- `tests/cluster/test_freeze_stability.py::test_freeze_query_succeeds_after_later_batch`
