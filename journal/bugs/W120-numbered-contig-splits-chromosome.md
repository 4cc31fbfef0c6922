# W120: contig `23` or a RefSeq name is accepted beside `X`

Status: open. New batches are refused, except for the pseudoautosomal case below.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** One variant had two rows with the AFs 0.125 and 0.75.
- **Cause.** Seven functions each knew other spellings.
- **Fix.** `model/contig_name.h` knows all of them. An ingest is refused for a second name of a chromosome, also within one batch.
- **Remainder.** A chromosome that an earlier release let split stays two contigs. `--gene` selects both, but its frequencies are right only
  after one batch is replaced. Pseudoautosomal records on `X` in one batch and on `XY` in another are still accepted: both names occur in
  one valid batch, so only the positions could tell.

Tests:

- `tests/cluster/test_contig_identity.py::test_no_name_splits_a_chromosome`
- `tests/cluster/test_contig_identity.py::test_pseudoautosomal_variant_has_one_row`
