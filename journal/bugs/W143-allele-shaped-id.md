# W143: a stored ID such as `1:100:A:G` selects the variant at that position instead

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** After a liftover, `score` used another record than plink2.
- **Cause.** A text that parsed as an allele was not searched as an ID.
- **Fix.** It is searched as both. The ID applies if no batch has the allele, and the entry is refused if the two readings differ.
- **Cost.** Such a list makes the nodes search the IDs of all sites, so its time grows with the store. A table with `chrom`, `pos`, `ref`
  and `alt` reads only its positions.
- **Rejected.** Searching the ID only for a missing allele leaves the wrong answer where both exist.

Tests:

- `tests/cluster/test_variant_meaning.py::test_id_with_the_form_of_an_allele`
