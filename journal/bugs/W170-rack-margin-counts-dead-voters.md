# W170: `rack_margin` counts voters whose coordinators are dead

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** With 4 of 7 healthy voters, `status` promised 3 more rack losses. One stopped every query.
- **Cause.** A voter counted as live if a node of its machine was.
- **Fix.** The margin leaves out the voters that the supervisor counts as unhealthy, as `check-stop` does.

**Regression tests.**

- `tests/fault/test_rack_capacity.py::test_rack_margin_counts_no_voter_with_a_dead_coordinator`
