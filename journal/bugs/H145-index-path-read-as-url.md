# H145: `-W` takes a path with a colon for a URL

Status: fixed.

- **Found by** a model that compared the formats with their specifications.
- **Symptom.** `-o chr1:1-500.bcf` loaded htslib's plugins, `data:1.bcf` failed after the export, and `mem:1.bcf` crashed.
- **Cause.** `hts_idx_save_as()` reads a leading word and colon as a scheme.
- **Fix.** A relative path gets the prefix `./`.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_export_edge_cases.py::test_index_path_with_a_colon_is_a_file`
