# M44: split rows of neighboring indels exceed the limit

Status: fixed.

- **Found by** a model that reviewed the fixes of M37 to M42. The bug is older.
- **Symptom.** `view --split-alleles` of 60 adjacent insertions, with 8 ALT alleles and PL for 20,000 samples, took 145 MiB at 64M. Three batches with such records took 186 MiB
  without splitting, and one of them with `--all-sites` 109. With long INFO and no cells, it was 138.
- **Cause.** A block holds its context, which is the indels of the preceding 200 bases and, with several batches, the records after an indel. The least limit did not count
  that, and no manifest shows the density or the width of records. In a batch with a withdrawal, each running block also made its own narrowed copy of the context: 313 MiB.
- **Fix.** With a limit of its own, a scan with context first reads its site columns. `measure_context()` finds the largest context before and after any position from the records' shapes, with the
  functions that define the context. That is a term of the least limit, and is subtracted before the stages share the rest. A block narrows no vector of a record that is only
  context, and its reservation includes its copy of the context's site columns.
- **Correction.** The first version raised the least limit of 60,000 generated samples from 128M, where they took 90 MiB, to 143M, and failed M2's test. The bytes per sample were measured on such records, with their
  context, so only the part beyond a fifth of that term is added.
- **Second correction.** A site counted with the mean size of its block, which depends on the limit, so M30's test saw the named limit refused. Each site is now measured.
- **Remainder,** which another model found, and fixed. A query without cells and INFO was not measured, although IDs and alleles are context too: 60 adjacent IDs of 800 kB took 122 MiB at 64M.
  Every scan with context is now measured, so `count`, `calls` and `score` with an explicit limit also read their sites twice.
- **Rejected, without a build.** Keeping only the fields of calls in the context: the later records would be decoded twice, their compressed bytes would remain, and GT alone still grows with
  the samples and the density, so the count is needed anyway. Refusing at the block that exceeds the limit: that fails after part of the output.
- **Cost.** With an explicit limit, such a scan reads its site columns twice, and returns its first row after the first pass. That was not timed. More limits are refused. The later records count twice,
  for their compressed or staged cells, and a PGEN's packed calls count as unpacked. As for every term, the default limit is not checked.

**Regression test,** with `grow_context`, `grow_context_of_batches`, `grow_narrowed_context`, `grow_context_info` and `grow_context_ids`, healthy and with 3 machines down:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
