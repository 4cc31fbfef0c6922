# D4: `open_dataset` cannot be computed in four cases that `read` handles

**Found by** the model that tested the part clients.

**How it showed.** `ConflictError` on an unchanged store: for LAD or a triploid PL with `split_alleles`, for AC with Number=., and for
a key whose array is renamed because of another key.

**Cause.** A chunk read each key without those that its remapping or its name depends on, and computed keys had no extent.

**Fix.** A vector field of split or merged rows is read with GT and the local alleles, and a renamed key with the other keys of its
kind. AC and AF get a value per ALT allele. The tester's further case, a Number=G vector of the wrong length, was not run.

**Test.** The regression test of D4. **Cost.** Such chunks read more fields.
