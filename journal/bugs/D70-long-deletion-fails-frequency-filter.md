# D70: one long deletion fails a whole `--max-af` query

Status: open.

- **Symptom.** One batch lists a deletion of over 200 bases. Another, with `--unlisted reference`, has no record in its span.
  The row has no AF, so `--max-af` fails there. Large cohorts have many such rows.
- **Cause.** A row's context ends after `kMaxContextLength` bases, so the other batch may have an unexamined record in the remainder.
- **Right behavior.** The plan examines the allele's whole span, so its AF is defined.
- **Test.** `test_long_deletion_that_a_batch_lacks_has_a_frequency`, which is expected to fail.
