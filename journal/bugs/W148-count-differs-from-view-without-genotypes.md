# W148: `count` and `view` disagree for a batch without GT

Status: fixed.

- **Found by** a model that tested derived cells.
- **Symptom.** Inside a `<DEL>` that has only DS, `view` assumes `0/0` and `count` does not, so the frequency probe drops rows.
  MEAN_DP of such a batch is `.`.
- **Cause.** The counters skip a batch without genotypes, whereas `view` evaluated its derivation and found no carrier.
- **Fix.** The resolver, which all queries share, makes a batch missing if a record without genotypes has an overlapping allele.
  `NodeSummer` sums DP without GT.
- **Cost.** None.

Tests:

- `tests/cluster/test_frequency_bias.py::test_record_without_genotypes_shows_no_reference_call`
