# D15: The documents contradict each other

- **Found by** a model that read the project's documents.
- **How it shows.** At 727122b they disagreed on 15 points: failures under overload; `--layout sample` from parity; when the
  margin is 4; cells after a withdrawal; what changes a freeze; uses of the wall clock; node memory; default memory limits;
  the order of `calls -s`; the largest cell; which earlier data opens; unlisted admin keys; the package version; 7 or 4
  commit records; and the default of `--samples-per-tile`.
- **Cause.** Each fact is stated in several places.
- **Fix.** The help text and the pages now state what the programs do. The version is D14's, and a later data directory is
  refused by its format. Failures under overload are the open bugs H30 and H40. The promise of listed keys was not extended
  to a host of 0.1.0 before its first `listed_keys`, since its servers would then refuse each other; docs/security.md names
  that exception.
- **Test.** The script of D15 in `tests/regression`. It covers the three points that concern the help text.
