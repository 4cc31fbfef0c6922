# M22: Millions of regions exceed the memory limit

Status: fixed.

- **Found by** the model that tested the part `consumers`.
- **Symptom.** `-R` with 1,000,000 intervals took 142 to 189 MiB at 128M.
- **Cause.** The file was kept as protobuf messages, and each copy of the request copied the ranges.
- **Fix.** The parser streams them, copies share them, and the least limit counts 80 bytes for each. One such query fell from 143 to 69 MiB.
- **Test.** `test_many_regions_fit_limit`.

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_many_regions_fit_limit`
