# W173: a shard's digest ignores the selection and the options

Status: fixed.

- **Found by** a model that reviewed the design.
- **Symptom.** Shards with different `--batch`, or tables with different `--unlisted`, masks or filters, had equal digests, so the documented check passed.
- **Cause.** The batch names were never added, and `count`, `calls` and `score` printed the digest of a copy of the request that lacked the options.
- **Fix.** Every output takes the digest from `MatrixPlan::shard`. It also covers the batches, the samples, the groups, `--non-reference`, the row form and `--set-id`.
- **Cost.** A query with one of these options has another digest than in earlier releases.
- **Second report.** A model that tested the fix found that the digest of a list omitted its patterns' flags, and so which allele has the effect. It now has them.

**Regression tests.**

- `tests/cluster/test_shard_digest.py::test_digest_changes_with_each_option`
- `tests/python/test_single_snapshot.py::test_digest_of_a_table_changes_with_its_options`
- `tests/cluster/test_reference_weights.py::test_shard_digest_covers_the_effect_allele`
