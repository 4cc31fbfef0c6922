# W125: `--gene` omits records on `XY`

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** `calls --gene SHOX` was empty after PLINK's `--split-x`.
- **Cause.** A gene's interval was mapped to one contig.
- **Fix.** It is mapped to every contig that may have records of its chromosome.
- **Cost.** None.

Tests:

- `tests/cluster/test_contig_identity.py::test_gene_includes_the_pseudoautosomal_contig`
