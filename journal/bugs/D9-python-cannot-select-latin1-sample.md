# D9: Python cannot select or withdraw a sample with a Latin-1 name

- **Found by** the model that tested the part `clients`.
- **How it shows.** `read` and `withdraw` raise `TypeError`, and `calls` raises `ArrowInvalid`.
- **Cause.** Results are decoded with `surrogateescape`, but arguments pass through nanobind's strict
  conversion.
- **Fix.** One conversion of `std::string`, with `surrogateescape` in both directions, replaces nanobind's, so it also covers
  paths, groups and regions. Arrow and xarray cannot hold such text, so `calls`, `scan_counts` and `open_dataset` raise
  `InvalidArgumentError`, which names the column. The first test expected a dataset to work, but pandas 3 converts its names
  to Arrow strings.
- **Test.** The regression test below, and `tests/python/test_text_encoding.py`.

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_latin1_sample_can_be_selected`
