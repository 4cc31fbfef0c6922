# W199: an ordinary comment becomes the header of a variant list

Status: fixed.

- **Found** by a model that reviewed the fix that caused it. No release has it.
- **Symptom.** `# Lead SNP` selected column 2, `# Height SNP weights` was refused, and so was a VCF record that had been commented out.
- **Cause.** The fixes of W130 and W132 asked only whether some cell of the row was a variant.
- **Fix.** A comment with only an ID column is a header if that column has an ID, and the first column has none. A contig that begins with
  `#` marks a comment.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_weights_as_users_save_them`
- `tests/cluster/test_variant_meaning.py::test_lists_as_users_save_them`
