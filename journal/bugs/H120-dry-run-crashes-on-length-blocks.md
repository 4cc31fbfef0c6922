# H120: `--dry-run` crashes on a batch with FORMAT/LEN

Status: fixed.

- **Found by** a model that tested access.
- **Symptom.** `view --dry-run` and `estimate()` ended with SIGSEGV for one batch with LEN in a variant record.
- **Cause.** The estimate always builds matrix rows, which need the structural INFO column. A `view` of one batch with INFO does not request it.
- **Fix.** The estimate requests that column and the alleles.

**Regression test.**

- `tests/cluster/test_withdrawal_side_channels.py::test_dry_run_of_length_blocks`
