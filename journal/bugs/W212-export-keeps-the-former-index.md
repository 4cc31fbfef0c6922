# W212: an export keeps the index of the file that it replaces

Status: fixed.

- **Found by** a model that followed a lead of the clients' tester.
- **Symptom.** After `view -W -r chr1 -o FILE` and `view -o FILE`, `bcftools view -r chr2 FILE` returned no record, and exited with 0.
- **Cause.** Only an export with `-W` removed the former index.
- **Fix.** Every compressed export to a path does.
- **Cost.** None.

Tests:

- `tests/cluster/test_export_edge_cases.py::test_export_leaves_no_index_of_the_former_file`
