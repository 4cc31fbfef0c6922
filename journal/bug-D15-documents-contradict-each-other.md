# D15: The documents contradict each other

Status: open.

- **Found by** a model that read the project's documents.
- **How it shows.** At 727122b they disagreed on 15 points: failures under overload; `--layout sample` from parity; when the
  margin is 4; cells after a withdrawal; what changes a freeze; uses of the wall clock; node memory; default memory limits;
  the order of `calls -s`; the largest cell; which earlier data opens; unlisted admin keys; the package version; 7 or 4
  commit records; and the default of `--samples-per-tile`.
- **Cause,** from reading the code. Each fact is stated in several places.
- **Fix.** None has been tried.
- **Test.** The script of D15 in `tests/regression`, which is expected to fail. It covers the three points that concern the
  help text.
