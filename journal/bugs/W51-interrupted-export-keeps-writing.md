# W51: An interrupted PGEN export kept writing, and corrupted its repeat

- **Found by** the model that tested the part `connectors`.
- **How it showed.** After Ctrl-C in the last step of `export("out.pgen")`, the same call succeeded with 6.6 of 10.7 MB wrong.
- **Cause.** `PgenFile::finish_file` ignored the stop, and the binding abandoned its thread after 2 s. Both threads then moved
  records in one file.
- **Fix.** `finish_file` stops between blocks of 1 MiB. An interrupted export to a file, in any format, raises only once its
  writer has returned. One to a pipe or a device still waits 2 s, because its reader may never read.
- **Test.** The regression test below.
- **Cost.** Ctrl-C waits for a write to a file system that hangs.

**Regression tests.**

- `tests/python/test_process_events.py::test_interrupted_pgen_export_spares_its_repeat`
