# H80: Nodes keep the voters' time of their start

Status: fixed.

- **Found by** the model that tested the part `operators`.
- **How it shows.** A cluster starts with clocks that are 2 days ahead. After their correction, nodes refuse a user whose access ends in a day.
- **Cause.** A node asked the voters for their time only while its access lease was not renewed.
- **Fix.** It also asks every 10 s while their time is ahead of its own.
- **Test.** `test_nodes_follow_corrected_clock`, which fails on 4bd8e9a.

**Regression tests.**

- `tests/fault/test_clock_faults.py::test_nodes_follow_corrected_clock`
