# D84: `score -r` fails for weights with IDs

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** Scoring by chromosome reported the IDs of the other chromosomes as missing.
- **Cause.** IDs were searched only inside the regions.
- **Fix.** An ID is missing only if no site has it.
- **Cost.** As for W141. Other commands search all sites only if an ID is not inside the regions.

Tests:

- `tests/cluster/test_variant_meaning.py::test_shards_and_regions_add_up`
