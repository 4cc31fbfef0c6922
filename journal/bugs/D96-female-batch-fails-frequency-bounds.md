# D96: a batch of females removes every AF on chrY

Status: fixed.

- **Found by** a model that reviewed the fix of W109.
- **Symptom.** Beside a batch without a record on chrY, no allele there has an AF, and the guide's bounds are refused. No release
  had this.
- **Cause.** Every sample of such a batch counted as an omitted diploid one.
- **Fix.** Only the samples that have chrY count, and a batch without any omits nothing.
- **Cost.** A batch of males without calls on chrX and chrY is taken to lack chrY too.

Tests:

- `tests/cluster/test_frequency_bias.py::test_batch_without_chromosome_y_omits_no_allele_there`
