# T5: two tests were changed without a change to the product

**Found by** a model that read the history. Each change was compared with the former test, and run on a build without its guard.

| | `test_format_2_is_read_repaired_and_recovered` (7f1ef4a) | `test_result_beyond_the_available_memory_is_refused` (eead5c3) |
|---|---|---|
| Change | With 3 machines down, `--layout=auto` replaced `position` | One malloc arena, and 250 MiB instead of 400 for `count` |
| Why it was right | The position-major layout has no parity, so that scan depended on a second repair | With 400 MiB the result fits, unless arenas take the address space |
| What it lost | No scan had to read the rebuilt position-major chunks before the recovery | No case ran with the default arenas, as users do |
| Fix | All commands run as stored after the repair, before the 3 machines are killed | A new test requires a `MemoryError` and a usable client with the default arenas |
| Removed guard | The assessment asks for no repair, and counts no missing chunk | `ResultSizeCheck::check_size` accepts everything |
| Result | It failed: `wait` had not returned at a limit of 70 s, against 18 s for the whole test. The later scans were not reached | Both cases failed. The new test passed, since it also accepts a failed allocation |
