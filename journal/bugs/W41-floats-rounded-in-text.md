# W41: Text output rounds stored Floats to six digits

**Found by** a model that tested part `answers`. QUAL 1234567 returned as `1.23457e+06`.

**Cause.** `write_float` reproduced the text of htslib.

**Fix.** It keeps six digits where they read back, and otherwise writes the shortest text that does, both as a float and through a
double. VCF, `.pvar` and `calls` share it. A computed AF is no stored value and stays as it was: six digits in text, as in `count` and
bcftools, and the nearest Float in BCF and arrays. That includes the AF of a batch after a withdrawal.

**Tests.** `test_vcf_floats_are_exact`, `tests/cluster/test_float_text.py` and
`tests/unit/view/value_text_test.cc`.

**Replaced tests.** Many tests took bcftools' six digits as the truth. `read_bcftools_records` now restores each Float from
bcftools' BCF, and the comparison stays one of exact text. The recorded output of 0.1.0 has six digits of the generator's AF, so that
comparison rounds AF. Three ingest tests compare with the file that they ingest instead of one with other digits.

**Cost.** A Float that needs more digits takes `std::to_chars`, and up to three more characters.

**What failed.** The first attempt rounded the value of a computed AF, which made `view` differ from Python's `count`. Rounding it
there too would have lost precision in BCF and arrays, where nothing was wrong.

**Measured.** In 3 alternating runs on a busy machine, with 2,000 samples and 60,000 sites per batch, `view -G` took 47, 43 and 35 ms at 6c3eb6f,
and 38, 67 and 47 ms at 6669ce3. An earlier series had 55, 58 and 46 ms against 74, 89 and 92 ms.

**Regression tests.**

- `tests/cluster/test_input_values.py::test_text_values_are_exact_or_refused`
- `tests/cluster/test_output_values.py::test_vcf_floats_are_exact`
