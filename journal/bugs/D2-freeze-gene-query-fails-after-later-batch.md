# D2: `--freeze --gene` fails once a later batch declares another contig

**Found by** the model that tested the part access.

**How it showed.** `--gene SHOX` failed with `unknown contig "chrY"`.

**Cause.** Genes, and contig names in regions, were resolved in the whole store, and then checked against the freeze.

**Fix.** Both requests name the freeze.

**Test.** The regression test of D2. **Cost.** None.
