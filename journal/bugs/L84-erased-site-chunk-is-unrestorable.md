# L84: One withdrawal after the backup made a lost site chunk unrestorable in place

Status: fixed.

- **Found by** a model that reviewed the documented limits.
- **Symptom.** `restore --damaged-only` exited with 1, and the only remedy was a restore of everything to a new cluster.
- **Cause.** It wrote only chunks with the digest that the catalog records, and an erasure had rewritten the site chunk.
- **Fix.** The command restripes such a batch, with the backup's version in place of each lost chunk. Tiles are erased first, so no withdrawn cell returns. The new stripes have the backup's erasure counts, so grants hide the former INFO values until maintenance has erased them again.
- **Rejected.** Repeating the site chunk's erasure in the client: its bytes depend on the number of withdrawals at each earlier erasure, which nothing records. A new version of only the lost stripe: a running scan's grant would cover it, without a redaction.
- **Cost.** The whole batch is rewritten, and needs space for a second copy meanwhile. That needs every lost chunk of the batch from the backup. `BeginRestripeRequest` and `CommitRestripeRequest` each have a new field; an earlier coordinator refuses the commit.

**Regression tests.**

- `tests/cluster/test_damage.py::test_site_chunks_that_were_erased_after_the_backup_are_restored`
