# W110: a callable contig without a record is unlisted

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** Ten panel batches are callable on chr13, where only one has a variant. Its AF is ten times too high.
- **Cause.** `ReferenceAssumption` discarded the callable ranges of a contig without records.
- **Fix.** It keeps them, so the samples are reference there, with the default ploidy. Without `--callable`, and on chrX outside
  the PARs, chrY and chrM, nothing shows that the contig was called or in which ploidy. Those samples are omitted as in
  [W109](W109-allele-outside-callable-has-inflated-frequency.md).
- **Cost.** A BED file that names contigs which the batch did not deliver now declares them as reference.

Tests:

- `tests/cluster/test_frequency_bias.py::test_callable_contig_without_records_is_reference`
