# D93: a freeze name with a leading `<` gives a malformed header line

Status: fixed.

- **Found by** a model that tested access.
- **Symptom.** htslib read `##fidelis_freeze=<draft` as a structured line, and printed an error. PLINK 2 refused a `.psam` file whose sample name had a control character.
- **Cause.** The header replaced only control characters, and PGEN refused only spaces.
- **Fix.** A leading `<` is written as `%3C`, and PGEN refuses such a sample name.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_export_edge_cases.py::test_freeze_name_stays_text_in_the_header`
- `tests/cluster/test_export_edge_cases.py::test_pgen_refuses_a_sample_name_with_a_control_character`
