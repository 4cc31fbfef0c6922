# M44: split rows of neighboring indels exceed the limit

Status: open.

- **Found by** a model that reviewed the fixes of M37 to M42. The bug is older.
- **Symptom.** `view --split-alleles` of 40 adjacent insertions, with 8 ALT alleles and PL for 20,000 samples, took 106 to 109 MiB at 64M.
  The same records took 41 MiB when 1,000 bases apart.
- **Cause,** inferred from the sizes. A block keeps all fields of every record in the indels' context of 200 bases. Neither the stages' shares nor
  the least limit count them, and the plan has no size for a field of variable width that compresses well.
- **Fix.** None has been tried yet. The context could keep only the fields from which calls are derived.

**Test,** with `grow_context`, which is expected to fail:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
