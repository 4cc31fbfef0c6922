# D56: `view` fails for a contig that is declared with `id=`

Status: fixed.

- **Found by** the model that compared the header parser with htslib's for S37.
- **Symptom.** A batch with `##contig=<id=c9,Length=500>` was saved, but `view` failed with "no batch header defines contig_index=2".
- **Cause.** htslib reads these two attributes of a contig in any letter case, and `HeaderLine` did not.
- **Fix.** It does now, so stored batches need no new ingest.
- **Test.** `test_contig_id_in_lower_case_is_readable`, seen to fail without the fix.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_contig_id_in_lower_case_is_readable`
