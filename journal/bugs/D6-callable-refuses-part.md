# D6: `--callable` makes a chrM part impossible

**Found by** a model that tested part `ingest`. The part was refused with an exome's BED file, and without it.

**Cause.** Each part required the regions to name one of its own contigs.

**Fix.** The commit makes that check for the whole batch. A part is refused only if the regions spell its contigs
differently, so that the usual mistake still shows at once.

**Tests.** `test_callable_regions_apply_to_part`;
`test_callable_regions_must_name_a_contig_of_some_part`.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_callable_regions_apply_to_part`
