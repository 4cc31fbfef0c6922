# M8: `recover-catalog` takes 9 KB for each chunk of a batch

- **Found by** the model that tested the part `stress`.
- **How it shows.** 5.7 GB at half of the consortium's chunk count.
- **Cause.** The recovery held the parsed descriptors of all of an attempt's chunks, and each repeats its whole stripe. A
  node also sent them in one response.
- **Fix.** It asks for 256 stripes at a time, and keeps only each stripe's serialized record. A node names its next stripe, so gaps
  among the indexes cost no request. Uncommitted parts and the comparison of two histories use the same function.
- **Test.** The regression test below. With 70,591 chunks, the peak fell from 660 MiB to 121 MiB (one run each).
- **Cost.** One round of node calls for every 256 stripes, instead of one for each batch.

**Regression tests.**

- `tests/cluster/test_server_memory.py::test_recovery_of_large_batch_fits_memory`
