# M36: The least limit omits the fields that predict the selected ones

Status: fixed.

- **Found by** a model that followed up the peak of 696 MiB at 600M in [packed-pgen.md](../packed-pgen.md).
- **Symptom.** For 500,000 samples, a split PGEN with `--min-gq 25` accepted 497M and took 679 MiB. `view --fields GQ` accepted 386M and
  took 528 MiB. Both are 1.37 times the limit.
- **Cause.** The estimate counted the selected fields. GQ is decoded from PL, AD and GT, so the scan holds their compressed units too.
- **Fix.** It counts those. At the new least limits, with 16 threads, in MiB:

| Query | Least limit | Peak | With 3 of 24 machines down |
|---|---|---|---|
| Split PGEN | 386 | 364 | 400 |
| … `--min-gq 25` | 841 | 689 | 826 |
| … `--min-gq 20 --min-dp 10` | 1,012 | 425 | 550 |
| `--fields GQ` | 841 | 616 | 750 |
| `--fields DP` | 669 | 595 | 683 |

- **Test.** `test_least_limit_includes_predictor_fields` in `tests/cluster/test_view_memory.py`.
- **Cost.** Lower limits are refused, also where a sparse chunk would have served the mask: it may be missing.
