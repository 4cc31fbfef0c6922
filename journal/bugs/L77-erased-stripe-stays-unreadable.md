# L77: an erased stripe stayed unreadable after its machines had returned

Status: fixed.

- **Found by** a model that tested the write path.
- **Symptom.** A forced recovery lacked the rewritten tile and the parity of a stripe. After their return, a second recovery changed
  nothing.
- **Cause.** The first recovery restored version 0 from the other tiles' trailers. Maintenance adopts only the recorded version, and a
  second recovery looked only at omitted batches.
- **Fix.** `recover-catalog` also reads the trailers of each batch with a stripe that has too few located chunks. It replaces the catalog if
  they give a readable record that maintenance could not reach.
- **Cost.** On a current catalog, the command parses every stripe record. Replacing the catalog ends the running ingests.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_erased_stripe_returns`
