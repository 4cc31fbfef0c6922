# M9: `freeze list` takes a coordinator to 5 GB

- **Found by** the model that tested the part `stress`.
- **How it shows.** With 3,366 contigs, 1,825 freezes and 5 overlapping listings.
- **Cause.** `list_freezes` built and cached every freeze's batch set, with three copies of its contigs, for each index
  version. Scans of many freezes filled the same cache, and each index version also parsed and kept every site density.
- **Fix.** The listing builds no batch set. Batch sets with equal contigs share one list. Site densities stay serialized,
  and successive indexes share them.
- **Tests.** The regression test below, in which the peak is now 52 MiB, and `PlanningTest.FreezesShareEqualContigListsAndKeepNoParsedDensity`.
- **Cost.** A request for a freeze's site density parses it.

**Regression tests.**

- `tests/cluster/test_server_memory.py::test_freeze_list_fits_coordinator_memory`
