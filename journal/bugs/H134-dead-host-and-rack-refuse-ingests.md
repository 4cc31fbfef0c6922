# H134: a repaired dead host and a rack refuse every ingest

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** One host was dead and repaired, and then a rack failed. Every ingest was refused beside 22 healthy hosts.
- **Cause.** k counted the dead host until it was drained, so the stripe had no spare for the rack.
- **Fix.** The width of an ingest or a restripe counts no machine that is down and holds no chunk. `check-stop` uses the same width.
- **Rejected.** Counting only the live machines. Each restart of a rack would leave narrower stripes, with more parity, for good. A machine that is down and still has chunks uses one of the 3 spares, which exist for that.
- **Cost.** Below 23 machines, or on 7 racks, a batch that is ingested beside such a machine has more parity. That includes the first batch of an empty cluster with a machine down.

**Regression tests.**

- `tests/fault/test_rack_capacity.py::test_ingest_continues_without_a_repaired_machine_and_a_rack`
