# M1: `count` with 1,024 groups takes a node to over 4 GB

- **Found by** the model that tested the part `answers`.
- **How it shows.** A node takes over twice its documented memory.
- **Cause.** `choose_group_row_count` sized tasks by the client's limit alone, and a node accepted any size.
- **Fix.** `GroupTallyLimit` bounds a task's tallies by its groups, alleles, carriers and derivations. The client divides its
  queries by it, and a node refuses a task that exceeds it.
- **Tests.** The regression test below, in which a node now peaks at 202 MB, and `test_node_bounds_the_group_tallies_of_multiallelic_sites`
  in `tests/python/test_memory_limit.py`. No test sends a task that the node refuses.
- **Cost.** With 1,024 groups in a tile, a task has 341 biallelic sites instead of up to 16,384. Up to 21 groups change nothing.

**Regression tests.**

- `tests/cluster/test_server_memory.py::test_count_groups_fit_node_memory`
