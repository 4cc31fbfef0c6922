# H147: After some hundred freezes, `backup create` and `admin restripe` failed for good

Status: fixed.

- **Found by** a model that tested the operator's tools at 59e34c3b.
- **Symptom.** "frame too large" with 330 freezes of a store with 5,000 contigs. Freezes cannot be deleted.
- **Cause.** One response had every freeze with its site density of up to 256 KiB.
- **Fix.** `create` fetches the freezes in pages of 4 MiB, and the other commands fetch none.
- **Cost.** `ExportCatalogRequest` has two new fields. An earlier coordinator ignores them, and answers as before.

**Regression tests.**

- `tests/cluster/test_backup_freezes.py::test_freezes_are_exported_in_pages`
