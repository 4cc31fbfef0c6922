# W151: haploid hail block counts twice

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** Hail's haploid blocks count twice (the rest of W95).
- **Fix.** [A patch](../experiments/absent-mask-field-and-haploid-blocks.patch) that takes the ploidy of a block from LGT was written, but never built or run. A refusal at ingest would also refuse the public Hail file.

## The report

Its causes come from reading the code.

- **Script, entry:** `haploid_hail_block_counts_twice.py`; C13, W95
- **Trigger and result:** GT=`0/0` beside LGT=`0` or `./.`: AN 9 instead of 4, without a warning. The delivery guide does describe it
- **Runs:** 2 of 2
- **Cause; right behavior:** GT outranks LGT unchecked. Refuse or warn at ingest if their ploidy or missingness differs

**Test,** which runs `tests/reproducers/known/haploid_hail_block_counts_twice.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
