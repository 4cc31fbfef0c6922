# W202: pgen doubles haploid autosomal call

Status: open.

- **Found by** a model that tested the part `connectors`.
- **Symptom.** A haploid call on an autosome is homozygous in a PGEN, so plink2's frequency differs from that of `count`.
- **Fix.** None has been tried yet.

**Test,** which runs `tests/reproducers/connectors/pgen_doubles_haploid_autosomal_call.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
