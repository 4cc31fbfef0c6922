# D37: An inexact SVLEN that decides no span refuses a batch

Status: fixed.

- **Found by** a model that tested the interfaces.
- **How it showed.** `<INS>` with `END=101;SVLEN=>1200` was refused, which 727122b had accepted.
- **Cause.** The fix of W29 checked every SVLEN.
- **Fix.** `check_sv_length` refuses it only where it may decide an end. Otherwise its value is part of a symbolic allele's
  identity, so `>1200` and `>5000` stay two alleles.
- **Tests.** `test_inexact_length_is_accepted`, seen to fail without the fix.
  `test_inexact_length_is_refused_only_where_it_decides_an_end` covers the refusal and the identity.

**Regression tests.**

- `tests/cluster/test_input_values.py::test_inexact_length_is_accepted`
