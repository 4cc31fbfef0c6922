# Lead: a store from 0.1.0 has a lower AN at a long deletion

Status: reproduced; the cause is inferred.

- **Found by** the model that tested the operator's procedures. Another model repeated it once, with the same 61 batches in both stores.
- **Symptom.** `count --unlisted reference` of chr1:100 `<DEL>`, END=900, in each of 6 queries:

  | Store | AC | AN | AF | Assumed | Missing | Unlisted |
  |---|---|---|---|---|---|---|
  | Upgraded | 1 | 220 | Undefined | 109 | 0 | 2,650 |
  | New | 1 | 224 | Undefined | 111 | 3 | 2,645 |

- **Probable cause.** The allele has over 200 bases. A batch of 0.1.0 that defines END or SVLEN may have a structural record anywhere
  in its remainder, so [its samples stay unlisted](../../docs/reference/matrix.md#structural-variants). The counts fit that rule: 5 more samples are
  unlisted, and the total and the carriers are equal.
- **Not checked.** Which batches have those 5 samples.
