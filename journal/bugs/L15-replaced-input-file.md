# L15: A file that is replaced during an ingest is read with the former header

**Found by** a model that tested part `ingest`. chr2 was stored as chr3, and DP as GQ.

**Cause.** Later files are closed after their header is merged, and opened again in their turn. Only the samples
were compared then. Nothing noticed a file that was overwritten while it was open either.

**Fix.** The reopened file must have the size, the modification time and the header lines of the first reading.
`RawInput` compares the size and the time again at the end of every regular file, tables included.

**Tests.** `test_replaced_bcf_is_not_read_with_old_header`;
`RefusesAFileThatChangesAfterItsHeaderWasRead`.

**Cost and options.** A `touch` of an unread input fails the ingest. Keeping all files open would limit a batch to
the number of descriptors. The change time is not used, because a rename over an open file changes it, although that
file is still read whole.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_replaced_bcf_is_not_read_with_old_header`
