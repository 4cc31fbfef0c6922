# W159: `--max-missing-fraction` drops all of chrY

Status: fixed.

- **Found by** a model that followed the guide as a geneticist. A model that tested the first fix found its remainder.
- **Symptom.** With over 10% females, the guide's GWAS export has no chrY row. After the first fix, a female's stray call offset a male's missing one.
- **Cause.** The fraction was that of all samples. Then only its denominator was that of the samples with chrY.
- **Fix.** On chrY both terms are those of the samples with a known ploidy there or haploid calls on chrX. `view` counts their cells. The other
  commands count the rows of chrY once more, with those samples as a group. If no selected sample has chrY, all count. `tests/promises` now counts by sample too.
- **Cost.** With that option, the rows of chrY take a task on each tile, even where counts chunks exist.

Tests:

- `tests/cluster/test_frequency_bias.py::test_missing_fraction_of_chromosome_y_is_that_of_its_samples`
- `tests/cluster/test_row_filters.py::test_stray_call_on_chromosome_y_hides_no_missing_call`
