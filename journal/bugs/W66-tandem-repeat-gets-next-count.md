# W66: A `<CNV:TR>` gets the next allele's repeat values

**Found by** a model that tested the later fixes. With `<DEL>,<CNV:TR>,<CNV:TR>`, RUC=10,40 and no RN, the carrier of 10 units was in the row of 40.

**Cause.** Without RN, `find_repeat_range` took one element for every ALT allele.

**Fix.** It takes one per `<CNV:TR>`, unless a list is longer than that, and so padded for the other alleles.

**Tests.** `test_tandem_repeat_keeps_its_own_count` and `test_tandem_repeats_without_rn_may_follow_another_allele`.

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_tandem_repeat_keeps_its_own_count`
