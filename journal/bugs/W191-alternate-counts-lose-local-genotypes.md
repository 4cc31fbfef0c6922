# W191: alternate counts lose local genotypes

Status: fixed.

- **Found by** a model that tested the connectors.
- **Symptom.** With `returns_alternate_counts`, every sample was missing in a record with only LGT, if its batch also defines GT.
- **Cause.** Only a batch that defines no GT was refused.
- **Fix.** The scan fails at such a record, and names it.
- **Cost.** None.
- **Rejected.** Refusing every batch that defines LGT would break the scans of batches whose records all have GT.

Tests:

- `tests/cluster/test_cpp_api_scans.py::test_alternate_counts_refuse_a_record_with_local_genotypes`
