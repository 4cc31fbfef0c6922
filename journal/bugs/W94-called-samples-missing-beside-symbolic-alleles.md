# W94: Called samples are missing beside symbolic alleles

Status: fixed.

- **Found by** a model that split 1000 Genomes into five batches.
- **Symptom.** AN was 3,878 at 22:16050688, where the joint call has 5,008, because the carriers of `<CN2>` to `<CN4>` were
  missing. At a repeat locus, called samples were missing for the alleles that only another batch lists.
- **Cause.** Every symbolic allele overlapped the sites inside it, and any two of them could be one event.
- **Fix.** `matrix/allele_relation.cc`. A gain or an inversion overlaps only what may be the same event. A loss, a gain and an
  inversion are different events, and so are different counts with one span. A record of the row's locus serves rule 2
  whatever else overlaps it.
- **Options.** Treating all alleles with one span as different would make a carrier of `<DEL>` reference for another caller's
  `<CN0>`. Such carriers stay missing, and so do those of a `<DUP>` with another END.
- **Second model.** It tried Python and Dask, and loci in fixed site lists (see W93).
- **Cost.** Measured as for W92, on those five batches: `count` takes 0.05–0.09 s before and 0.07–0.09 s after, and `view`
  0.08–0.12 s and 0.08–0.10 s. AN is now 4,996.
- **Test.** `test_only_alleles_that_may_remove_bases_stop_the_assumption` and the next two in
  `tests/cluster/test_derived_calls.py`, seen to fail without the fix.
