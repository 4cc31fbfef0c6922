# H105: restoring an omitted batch stopped a serving catalog

Status: fixed. No release had it.

- **Found by** a model that tested the [restoration of omitted batches](../stripe-origins.md).
- **Symptom.** A finished part of another batch had too few chunks. `recover-catalog` fenced the serving catalog and then stopped at that part, so every query failed until `--allow-incomplete`.
- **Cause.** The check before the fence repeated only some of the recovery's conditions.
- **Fix.** That of [L61](L61-restoration-drops-finished-parts.md).
- **Test.** `test_restoration_fences_no_catalog_that_it_cannot_replace`.
