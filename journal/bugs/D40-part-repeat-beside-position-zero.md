# D40: The repeat of an earlier BCF part from POS 1 is refused beside POS 0

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** An identical repeat of a part that 727122b stored failed with "other contigs, keys or phases".
- **Cause.** A `RegionSet` extends a range from POS 1 to POS 0, so the checksum took in another part's record.
- **Fix.** The checksum uses the files' exact ranges.
- **Tests.** `test_part_repeat_beside_position_zero_is_accepted`, seen to fail without the fix.

**Regression tests.**

- `tests/cluster/test_format_2_batches.py::test_part_repeat_beside_position_zero_is_accepted`
