# W22: `view -G` and LGT batches lose AC, AN and AF after a withdrawal

**Found by** the model that tested the part access.

**How it showed.** After the erasure, `view -G`, `view --fields DP` and any `view` of an LGT batch had INFO `.`.

**Cause.** A batch with a withdrawn sample never counted as wholly selected, so the keys needed GT. The erasure looked only
for GT, and removed the keys from records with LGT.

**Fix.** A view of all remaining samples without GT returns the stored values, which the
[recounter](W7-cpp-api-returns-withdrawn-counts.md) supplies until the erasure. Both count LGT. Keys that an earlier
erasure has removed from an LGT batch are not restored; `count` and `--split-alleles` compute them.

**Test.** `tests/cluster/test_withdrawn_counts.py`.

**Cost.** Seconds for 2,000 samples and 30,000 generated sites, with 2 threads on a heavily loaded host. The runs of a column
were consecutive, and the output bytes were equal.

| Query | Before the erasure | After it |
|---|---|---|
| `view -H -G` | 0.18, 0.16, 0.14 | 0.06, 0.09, 0.09 |
| `view -Ou --fields DP` | 0.54, 0.53, 0.54 | 0.35, 0.30, 0.31 |

`test_withdrawn_sample_is_not_in_stored_counts` demanded that `--fields DP` has none of these keys before the erasure. It now demands
the values that bcftools computes for the remaining samples.

The model that reviewed the fix found the keys absent where the header defines GT and the records have LGT. The recount now takes either.

**Regression tests.**

- `tests/cluster/test_withdrawn_allele_counts.py::test_all_queries_keep_allele_counts`
