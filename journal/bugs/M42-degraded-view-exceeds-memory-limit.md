# M42: a degraded `view` exceeds a limit of 64M

Status: fixed.

- **Found by** a model that tested the part `known`.
- **Symptom.** With 3 machines down, `view -Ou` of 30,000 samples took 81 to 91 MiB at 64M, and a masked PGEN up to 90.
- **Cause.** The exemption for 64M was tested without the allowance for failed machines.
- **Fix.** One estimate decides both. That was not enough: VCF of 20,000 samples, just within the exemption, still took 81 MiB, because the stages
  also took the memory that the threads need to decode sample-major chunks. Up to 32 MiB are now set aside for that, and it took 65 MiB.
- **Cost.** Smaller buffers under low limits. A query of about 20,000 to 30,000 samples with 5 fields now refuses 64M.

**Regression test,** with `grow_samples`:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
