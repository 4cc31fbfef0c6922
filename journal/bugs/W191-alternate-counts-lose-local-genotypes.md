# W191: alternate counts lose local genotypes

Status: open.

- **Found by** a model that tested the part `connectors`.
- **Symptom.** The C++ API's alternate counts are missing for a record with LGT, if its batch also defines GT.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** CPP3, MAT20 (LGT counts where GT is absent). Script: `alternate_counts_lose_local_genotypes.py` (needs `c++`).
- **Trigger:** a batch whose header defines both GT and LGT, and a record with only LGT, as when reference blocks have GT and variant records LGT.
- **Result:** the scan succeeds, and all samples are missing (`-9 -9 -9`) where `view --fields GT` has `0/0 0/2 1/1`. A batch that defines only LGT is refused, and `scan_batches()` refuses both kinds.
- **Cause:** `select_fields` (src/query/plan/scan_client.cc) refuses only a batch with LGT and without GT; a record without GT is then filled with -9.
- **Right:** convert LGT, or refuse every batch that defines it.

**Test,** which runs `tests/reproducers/connectors/alternate_counts_lose_local_genotypes.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
