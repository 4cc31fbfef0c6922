# W67: A region omits a merged row whose REF overlaps it

**Found by** a model that tested the later fixes, in 5 seeds of its metamorphic checks.

**Cause.** A row with `<NON_REF>` can get the longer REF of a record that does not join it, but rows were selected only by the
spans of their stored records.

**Fix.** The row's own span selects it too. The longer record overlaps the region, so its context has the row's records.

**Test.** `test_region_selects_a_merged_row_by_its_extended_reference`.

**What failed.** Cutting REF back to the row's records differed from `bcftools merge`, which the rows are promised to equal.
