# H164: after an upgrade, one lost stripe failed the queries across batches on its whole contig

Status: fixed.

- **Found by** a model that tested upgrades.
- **Symptom.** A stored batch had lost a tile or a site chunk beyond its parity. `count` of a distant region succeeded before the upgrade, and afterwards failed
  with the lost region's error.
- **Cause.** Until the leader has stored what an earlier manifest lacks, a query infers it from the batch's records on its whole contigs: the ploidies, the widths of GT
  ([W157](W157-high-ploidy-gives-wrong-allele-number.md)) and the reference blocks. The leader's own scan fails at the same stripe, so that lasted.
- **Fix.** `run_batch_probe` finds the readable site groups, and repeats the probe on them. The leader stores no such result, so restored chunks count again.
  The query still fails where the readable records are no evidence: if the contig has none, if a selected sample has no call in them, or if only lost
  records could be blocks. It also fails while over 3 machines of such a stripe are merely down, since an outage must change no answer.
- **No remainder.** Those failures are of queries that need the lost records: a sample whose only call is lost and haploid would otherwise count as diploid.
  The same query succeeds without that sample, or with `--unlisted missing`.
- **Options.** Counting each lost record against a sample's 90% agreement gives exactly the undamaged ploidy, but fails once a tenth of the contig is lost, and has no
  counterpart for the widths.
- **Cost.** Beside a loss, such a query reads the contig up to three times; not timed. A sample whose calls of another ploidy are all lost gets the ploidy of its readable calls.

**Regression tests.**

- `tests/cluster/test_stored_damage.py::test_lost_stripe_fails_only_its_regions`
- `tests/cluster/test_stored_damage.py::test_sample_with_only_lost_calls_gets_no_guessed_ploidy`
