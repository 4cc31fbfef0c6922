# S58: a withdrawal reveals the sample's private variants

Status: open.

- **Symptom.** A batch of variant sites lists a site only if it has a carrier. After a withdrawal, and after its erasure, the rows
  with AC=0 are therefore the variants that only the withdrawn samples carried. Every reader gets them.
- **Cause.** An erasure removes cells, and keeps the site list.
- **Right behavior.** Unless the batch has a fixed site list (`--unlisted missing`), an allele that only withdrawn samples carried
  forms no row. The other samples' cells stay stored, and serve the rows that another batch lists.
- **Why it is still open.** A reading of the code found these points, which a fix must decide first. Nothing was built.
  - Nodes serve no cell of a withdrawn sample, and an erasure destroys them. So a query cannot tell "only withdrawn samples carried
    it" from "nobody carried it". Either every allele without a carrier leaves the batch, also one that had AC=0 in the input, or the
    withdrawal must mark the alleles before it is acknowledged.
  - A hidden record still serves a row that another batch lists. Its stored GQ, or a `./.` where `0/0` would be assumed, then shows
    that the batch listed the allele. Not serving it would turn a remaining sample's `./.` into `0/0`.
  - In a multiallelic record, hiding one ALT also drops the remaining samples' AD and PL elements, and a `*` in a later record still
    shows a private deletion. An export would no longer hold all of their data.
  - `view -G`, `--variants` and `--dry-run` read only site chunks. They need the counts of all remaining samples until the erasure, and
    a stored mark after it, which earlier erasures lack. Readers fetch site pages whole, so the nodes must filter those too.
  - A further withdrawal would remove rows under a running query or dataset of other samples, which must then fail.
- **Test.** `test_private_allele_of_a_withdrawn_sample_forms_no_row`, which is expected to fail.
