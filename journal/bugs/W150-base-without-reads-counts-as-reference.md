# W150: a base without reads counts as reference

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs. It is the rest of W92.
- **Symptom.** In an all-sites VCF, `ALT=.` with `0/0` and DP=0 gave AN=6 instead of 2.
- **Cause.** Only the header decided whether a batch's depths were read, and an all-sites VCF has the header of a joint call.
- **Fix.** In every batch, no cell is derived from a call with a depth of 0 in a record without an ALT allele. The rule depends on the record alone.
  The manifest's `record_kinds` only says whether a query must read the depths; without it, the query does.
- **Failed first.** `view --fields GT` read the depths only if the header defined END, as all literal test batches do. A real joint call showed that `count` then disagreed.
- **Changed test.** `test_joint_call_in_batches` now expects 27 such cells of Hail's joint call to be missing. A call without reads says nothing about the genotype, so that is no bias.
- **Rejected.** Masking every record of such a batch: one `ALT=.` record, as `bcftools view -a` leaves them, would change a joint call's AN everywhere. Reading DP
  for every batch: it is much larger than GT. A probe of the query's regions: a long allele reads records beyond them, so its cells would depend on the regions.
- **Cost.** A new field in the manifest, the parts and the count request, and a catalog key for each stored batch. After an upgrade, queries across
  batches read DP until the maintenance leader has read each batch's sites once. That was not timed.
- **Merged rows,** found by a model that tested the fix. `--merge-alleles` joined the `ALT=.` record to another batch's variant, and counted its stored call:
  AF was 0.125, where `count` has 0.167. REF is now missing in a call without reads if its record lacks an allele of the row, unlike in bcftools. If that record
  has an allele of its own, whose split row counts the call, AF is undefined.

Tests:

- `tests/cluster/test_derived_calls.py::test_all_sites_record_without_reads_gives_missing_cells`
- `tests/cluster/test_stored_declarations.py::test_stored_bases_without_reads_and_split_chromosomes`
- `tests/cluster/test_derived_calls.py::test_merged_row_counts_no_base_without_reads`
