# W186: the QC example passes a sample with 80% missing calls

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** It printed nothing for a metric in which over half of the earlier samples were equal.
- **Cause.** A spread of 0 made every deviation NaN.
- **Fix.** The spread is at least one call, one singleton, or 0.1 in depth. Without variants or other batches it stops, and it names a metric that it
  cannot compare.
- **Cost.** None.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_check_batch_finds_an_outlier_among_equal_samples`
