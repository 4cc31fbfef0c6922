# D74: a long symbolic allele fails a whole `--max-af` query

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs.
- **Symptom.** A `<DEL>` of 20,000 bases has no AF if another batch has a structural record inside it, or over 4,096 of them
  anywhere on the contig.
- **Cause.** Symbolic alleles of over 10,000 bases were not examined.
- **Fix.** They are. Under rule 5 the query reads the sites of the span, and then the calls of only the records that may be the
  same event. The one case that stays unexamined, a FORMAT/LEN block beside a record at the position, has the range of
  [W109](W109-allele-outside-callable-has-inflated-frequency.md), so a bound can decide it.
- **Cost.** A lookup inside a very long allele reads the sites of its span in each batch that may have a structural record there,
  and the calls too in a batch whose blocks reach it.

Tests:

- `tests/cluster/test_frequency_bias.py::test_long_symbolic_allele_is_examined`
