# S58: a withdrawal reveals the sample's private variants

Status: open.

- **Symptom.** A batch of variant sites lists a site only if it has a carrier. After a withdrawal, and after its erasure, the rows
  with AC=0 are therefore the variants that only the withdrawn samples carried. Every reader gets them.
- **Cause.** An erasure removes cells, and keeps the site list.
- **Right behavior.** Unless the batch has a fixed site list (`--unlisted missing`), an allele that only withdrawn samples carried
  forms no row. The other samples' cells stay stored, and serve the rows that another batch lists.
- **Test.** `test_private_allele_of_a_withdrawn_sample_forms_no_row`, which is expected to fail.
