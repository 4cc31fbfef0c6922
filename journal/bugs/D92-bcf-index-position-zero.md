# D92: `-W` on BCF fails at POS 0

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** Two records at POS 0 failed the export, with a message about the limit of TBI.
- **Cause.** Only the start of a VCF record was clamped to zero.
- **Fix.** That of a BCF record is too.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_export_edge_cases.py::test_index_of_bcf_accepts_position_zero`
