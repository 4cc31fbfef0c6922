# W120: contig `23` or a RefSeq name is accepted beside `X`

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** One variant had two rows with the AFs 0.125 and 0.75.
- **Cause.** Seven functions each knew other spellings.
- **Fix.** `model/contig_name.h` knows all of them. An ingest is refused for a second name of a chromosome, also within one batch.
- **Stored batches and `XY`.** The first fix left a chromosome that an earlier release had let split, and pseudoautosomal records on `X` beside those on `XY`.
  `find_split_chromosome()` finds both from the manifests' spans, whose ends are real positions. An ingest is refused, and so is a query of both batches on those contigs.
- **Review.** A model found that `23` was accepted beside `X` if its own header declared `X` without records, which made it an autosome. A length of a known assembly now decides for
  the code, and without one such a header is refused as ambiguous.
- **Second review.** A batch with records on `XY` was taken to have no pseudoautosomal ones on `X`. That now holds only where the borders are unknown. It also found H157.
  A number beside records on a letter in its own batch stays an autosome by the documented rule, if no length decides.
- **Rejected.** Reading the two contigs as one: every scan, shard and index addresses records by their contig. Taking a number without a length for a code always: that would
  bring back W127 for a header without lengths.
- **Cost.** A whole-store query of such batches fails until one is replaced. Where X has no known length, a record within 400 kb of PAR1 or 1.8 Mb of PAR2 counts as pseudoautosomal.
- **Restores.** The checks of `XY` and of mixed codes did not run in a restore. They now compare a restored batch with those that were never in one store with it.
- **Third review.** A model found `25` accepted beside X of its own batch in a human store, because the header was judged alone. A known length in the store now makes every such number a code.
- **Merges.** Those checks did not run in a merge of histories either, which joined `X` with `XY`, and `23` with `Y`. Nor did a restore see such a pair as a batch and its replacement, so it served the earlier one.
  Both now call `compare_contig_names()`, a merge with the store's other batches as evidence. As for any conflict, it leaves the returning batch out only with `--allow-incomplete`.

Tests:

- `tests/cluster/test_contig_identity.py::test_merge_of_histories_splits_no_chromosome`
- `tests/cluster/test_contig_identity.py::test_restore_prefers_the_replacement_with_another_contig_name`
- `tests/cluster/test_contig_identity.py::test_no_name_splits_a_chromosome`
- `tests/cluster/test_contig_identity.py::test_pseudoautosomal_variant_has_one_row`
- `tests/cluster/test_contig_identity.py::test_code_is_refused_beside_a_declared_letter`
- `tests/cluster/test_contig_identity.py::test_declared_letter_does_not_change_a_code`
- `tests/cluster/test_stored_declarations.py::test_stored_bases_without_reads_and_split_chromosomes`
- `tests/cluster/test_contig_identity.py::test_pseudoautosomal_record_on_x_counts_beside_its_own_xy`
- `tests/cluster/test_contig_identity.py::test_restore_splits_no_chromosome`
- `tests/cluster/test_contig_identity.py::test_code_beside_a_letter_is_refused_in_a_human_store`
