# W20: A contig line without a length hides the lengths of later files

**Found by** a model that tested part `ingest`. A GRCh38 store acknowledged a chrX file of GRCh37, and PAR1 cells
were missing.

**Cause.** `merge_record` returned without adopting a length when the earlier line had none.

**Fix.** The contig and its header line take the first length that any file or part gives. A part may then have
counted its ploidies without the length of chrX. Its zones are cut at the borders of all known assemblies, so the
commit adds them up by the zones of the final length.

**Tests.** `test_contig_length_of_later_file_is_checked`; `ContigTakesItsLengthFromAnyFile`;
`test_ploidy_follows_a_length_that_only_a_later_part_gives`.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_contig_length_of_later_file_is_checked`
