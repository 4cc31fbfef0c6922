# M39: the lists and the plan are not counted

Status: fixed.

- **Found by** a model that tested the part `stress`.
- **Symptom.** Peaks are in MiB, one run each.

  | Input | Before | After, at the named limit |
  |---|---|---|
  | 6 batches with 1,000,000 callable ranges | 237 at 64M | 237 at 295M |
  | `view` under a header of 300,000 contigs | 236 at 64M | 250 at 348M |
  | PGEN of 200,000 of 400,000 samples, from a .fam file | 121 at the named 86M | 118 at 157M |
  | 1,000,000 listed insertions of 200 bases, beside those batches | 710 at 160M | 796 at 1,235M |

- **Cause.** The estimate had no term for them. The stages also divided the whole limit, although the plan had already taken a part of it.
- **Fix.** `measure_plan()` sums the real sizes of the lists, names, contigs, descriptions and header lines, each times the number of its copies.
  `apply_memory_limit()` adds that to the least limit, and leaves the stages and the consumer only the remainder. Large descriptions are parsed
  one at a time, since each thread would otherwise hold one.
- **Rejected.** Measuring the process's resident set after planning: a repeated query could refuse the limit that it had named, and a library
  cannot tell its own memory from its host's.
- **Cost.** Lower limits are refused. The default limit never is.

**Regression test,** with `grow_callable_ranges`, `grow_contigs`, `grow_header_keys`, `grow_sample_list` and `grow_variant_entries`:

- `tests/cluster/test_least_limit.py::test_least_limit_is_kept`
