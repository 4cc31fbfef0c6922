# D16: The order of names after "Excludes:" followed heap addresses

- **Found by** a run of `make test` on another machine, where `test_command_reference_is_current` failed in 200 of 200
  comparisons while the other 809 tests passed.
- **Cause.** CLI11 keeps an option's `needs` and `excludes` in a `std::set<Option*>`, and prints them in that order.
- **Fix.** `HelpFormatter` prints both lists sorted by name. Sorting them in `tools/command_reference.py` would have left
  `--help` itself unstable.
- **Test.** `test_help_sorts_excluded_options`, which fails on 727122b for both commands.
- **Cost.** None.
