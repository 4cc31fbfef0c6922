# W179: `--set-id` misreads tags, and `scan_batches()` ignores it

Status: fixed.

- **Found by** two models, which tested answers and the clients.
- **Symptom.** At POS 100, `%POS0` gave `1000`, and `%ALT{0}` gave `G,T{0}`. `scan_batches(set_id=)` returned the stored IDs.
- **Cause.** A tag was matched by its prefix, and `open_batch_scan` set no format.
- **Fix.** A letter, a digit or `{` directly after a tag is refused. `scan_batches()` applies the format.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_export_edge_cases.py::test_set_id_refuses_other_tags_of_bcftools`
- `tests/python/test_single_snapshot.py::test_scan_batches_sets_ids`
