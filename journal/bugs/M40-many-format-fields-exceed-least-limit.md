# M40: the least limit stops at 5 FORMAT fields

Status: fixed.

- **Found by** a model that tested the part `stress`.
- **Symptom.** `view` of 16 fields of 40,000 samples took 131 MiB at 64M.
- **Cause.** The estimate counted at most 5 fields, whatever their width. Nearly all of the peak was the compressed units.
- **Fix.** It takes the units' size from the stored size of the selected tiles, and a row's from the header. That applies where it exceeds the
  figure for the usual fields. `calls` counts its rows likewise. At a limit of 458M, the `view` took 227 MiB, or 260 with 3 of 9 machines down.
- **Rejected.** Counting every defined field with the usual figure: GATK's headers define about twice as many fields as a record has.
  Counting whole units for a few sites: the nodes decode those, and a lookup that took 42 MiB would have needed 215M.
- **Cost.** The plan has no size per field, so a selection with a field of variable width counts the stored size of all fields.

**Regression test,** with `grow_fields`:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
