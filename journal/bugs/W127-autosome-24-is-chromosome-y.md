# W127: another species' autosome `24` is read as chrY

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** For cattle, `score` halved its terms, and samples with few calls left a defined AF.
- **Cause.** 23 and 24 were always PLINK's codes.
- **Fix.** The other contigs of the header decide. The zones that an earlier release recorded for such an autosome are ignored.
- **Remainder, found by a second model and fixed.** With exactly 24 autosomes, as in medaka, no number or length of 23 to 26 showed the species. The lengths
  of 1 to 22 now do. And each header was judged alone, so a batch that declared only `24` lost its samples with few calls in a store of 29 autosomes.
  A scan now adds the store's numbered contigs to such a batch's manifest.
- **Headers that show no species.** One of 1 to 24 without lengths, or with lengths that PLINK could have written, was read as PLINK's. Nothing in such a file tells.
  Unless a length or `##reference` confirms the codes, what depends on `24` and `26` is now refused or undefined: a score, a missing fraction of only some
  samples, and an AF that leaves out the samples without calls. That holds for stored batches too. Refusing the ingest would not, and would refuse PLINK's own files.
- **Cost of that.** A human panel from PLINK with short lengths and no `##reference` cannot score its chrY until it is ingested with one.
- **Cost.** PLINK's header for a human panel is misread if each of its 22 autosomes has its last variant between 5 and 100 Mb. So is the code 23 of
  another species with exactly 22 autosomes.
- **The recipe,** found by a third model. `catalog_score.sh` imputed the missing calls of such autosomes as haploid, and took 23, 25 and X for one contig. It now asks `score`
  for the ploidy of a numbered contig, and prefers the store's contig of that very name.
- **Weak lengths,** suspected by two further models. A human header from PLINK was read as another species' if all its lengths were a placeholder such as 100 Mb, or if its `25` ended
  between 3 and 150 Mb, as with the X-transposed region of an array. `score` then doubled chrY despite `##reference=GRCh37`. Equal lengths now count as unknown, and a `25` counts
  only below 80 Mb and if no other length is human. Where the contigs still contradict the named assembly, the ingest is refused, and so is a score of stored batches.
- **Cost of that.** Another species with 25 or 26 autosomes and placeholder lengths is ambiguous, like one without lengths.
- **Stored contradictions.** Nothing tells which statement is false, so no call is assumed on such a contig, and a row that a batch lacks has no AF.

Tests:

- `tests/cluster/test_contig_identity.py::test_weak_lengths_make_no_autosome`
- `tests/cluster/test_contig_identity.py::test_autosome_24_of_a_human_assembly_is_refused`
- `tests/python/test_analysis_recipes.py::test_catalog_score_imputes_the_autosomes_of_another_species`
- `tests/cluster/test_contig_identity.py::test_autosome_of_another_species_is_no_sex_chromosome`
- `tests/cluster/test_contig_identity.py::test_lengths_show_a_species_with_24_autosomes`
- `tests/cluster/test_contig_identity.py::test_other_batch_shows_that_24_is_an_autosome`
- `tests/cluster/test_contig_identity.py::test_number_that_may_be_an_autosome_gives_no_score`
