# D15: The documents contradict each other

- **Found by** a model that read the project's documents.
- **How it shows.** At 727122b they disagreed on 15 points: failures under overload; `--layout sample` from parity; when the
  margin is 4; cells after a withdrawal; what changes a freeze; uses of the wall clock; node memory; default memory limits;
  the order of `calls -s`; the largest cell; which earlier data opens; unlisted admin keys; the package version; 7 or 4
  commit records; and the default of `--samples-per-tile`.
- **Cause.** Each fact is stated in several places.
- **Fix.** The help text and the pages now state what the programs do. The version is D14's, and a later data directory is
  refused by its format. Failures under overload were H30 and H40, which are fixed.
- **Limits.**
  - A host of 0.1.0 accepts unlisted, root-signed keys until its first `listed_keys`, as docs/internals/format/access.md of 727122b already
    stated. 0.1.0 kept no list, so such a host cannot know the keys; refusing them would lock out all servers and `admin`.
  - Certificates and end dates are calendar times, so they need the wall clock. docs/reference/guarantees.md lists each of its uses.
  - The limit of 256 MiB for a cell is the tile format's, as docs/internals/format/tile-chunk.md of 727122b stated.
  - A span that an earlier release did not store is not guessed, and the programs of 0.1.0 cannot be changed; docs/internals/format.md has both.
  - A freeze cannot keep an answer that an upgrade corrects.
- **Test.** The regression test below. It covers the three points that concern the help text.

**Regression tests.**

- `tests/cluster/test_command_contracts.py::test_help_agrees_with_manual`
