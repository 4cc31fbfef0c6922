# D70: one long deletion fails a whole `--max-af` query

Status: fixed.

- **Symptom.** One batch lists a deletion of over 200 bases. Another, with `--unlisted reference`, has no record in its span.
  The row has no AF, so `--max-af` fails there. Large cohorts have many such rows.
- **Cause.** A row's context ends after `kMaxContextLength` bases, so the other batch may have an unexamined record in the remainder.
- **Fix.** Where rule 3 or 5 needs records beyond the context, the resolver has a `SpanProbe` scan the batch's calls in the
  span, under the query's token. It evaluates them block by block, so memory does not grow with the span.
- **Options.** A longer context holds all fields of all rows in the span: about 15 GB for 2,000 sites of 500,000 samples. A probe
  during planning must first list the long alleles, which reads the sites of every query twice.
- **Cost.** One plan and one scan per such allele and batch that lacks it, in sequence within a block. The audit log has
  each of those plans, with the whole batch as its selection. Their reads are not in the query's statistics.
- **Limits.** AF can still be undefined for a symbolic allele of over 10,000 bases, since a lookup inside an inversion could
  otherwise read most of a contig. The same holds beside FORMAT/LEN under rule 2 and in the row's own batch. The rule for a spelled
  deletion is that of a short one, so a carrier of any variant inside it is missing, and a very long one has a low AN.
- **A failure.** The first version freed a batch's calls when the row's next batch was resolved, so `view` had right counts and
  arbitrary cells. No test with two batches showed it. The random cohort's test now compares the cells of two queries.
- **Tests.** `test_long_deletion_that_a_batch_lacks_has_a_frequency` and the next two.
- **Changed tests.** `test_long_allele_beside_blocks` and `test_carrier_of_an_allele_far_inside_a_long_one_is_not_assumed` expected
  an undefined AF, and now the exact counts. `test_frequencies_equal_those_of_the_joint_call` now allows one only with FORMAT/LEN.
