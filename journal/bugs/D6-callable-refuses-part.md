# D6: `--callable` makes a chrM part impossible

**Found by** a model that tested part `ingest`. The part was refused with an exome's BED file, and without it.

**Cause.** Each part required the regions to name one of its own contigs.

**Fix.** The commit makes that check for the whole batch. A part is refused only if the regions spell its contigs
differently, so that the usual mistake still shows at once.

**Tests.** `tests/regression/ingest/callable_refuses_part.py`;
`test_callable_regions_must_name_a_contig_of_some_part`.
