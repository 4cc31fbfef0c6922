# D102: a single breakend in `--variants` is in no batch

Status: fixed.

- **Found by** a model that tried the leads on lists.
- **Symptom.** `1:500:C:.C` was refused.
- **Cause.** It was read as an ID.
- **Fix.** Bases with a dot before or after them are an ALT allele.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_single_breakend_is_an_allele`
