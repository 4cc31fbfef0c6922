# W174: the index of VCF has a long record as one base

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** With `-W`, a region query inside a record whose span comes from SVLEN or FORMAT/LEN omitted it.
- **Cause.** `IndexBuilder` took the end from REF and INFO/END in the text.
- **Fix.** The formatter passes each row's span, and the index has the greater end.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_export_edge_cases.py::test_index_of_vcf_covers_a_span_without_end`
