# L61: restoring an omitted batch dropped the finished parts of its name

Status: fixed. No release had it.

- **Found by** a model that tested the [restoration of omitted batches](../stripe-origins.md).
- **Symptom.** An ingest in parts had reused an omitted batch's name, for other samples. `recover-catalog` on the serving catalog left those parts out, and exited with 0.
- **Cause.** A returning batch takes its name back ([L38](L38-parts-named-as-lost-batch.md)), and the check before the fence read only committed batches.
- **Fix.** That check is now the whole recovery, with its writes discarded. If the result lacks a committed batch or an ingest with finished parts, the command changes nothing and names it.
- **Options,** not built. Renaming the returning batch would keep both, but the parts usually have its samples, and could then not be committed.
- **Tests.** `test_restoration_drops_no_finished_part` and `test_restoration_drops_no_part_that_finishes_after_its_dry_run`.
- **Cost.** The check also reads the trailers of uncommitted parts.
- **A race remained,** found by reading: a first part could finish between that check and the fence. The command now stops the catalog in etcd first,
  in a transaction that fails after any further event. If another ingest has gained content, the check is repeated.
